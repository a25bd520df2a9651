package org.apache.hadoop.hbase.client;

/** Exposes an interface that is package-private in HBase 2.3 and 2.4. */
public interface PublicConnectionRegistry extends ConnectionRegistry {}
