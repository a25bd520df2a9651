package org.apache.hadoop.hbase.client;

/** Exposes an interface that is package-private in HBase 2.2. */
public interface PublicAsyncRegistry extends AsyncRegistry {}
