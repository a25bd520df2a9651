package org.apache.hadoop.hbase.client;

import java.io.Closeable;
import java.util.concurrent.CompletableFuture;

/** Declares HBase 2.2's interface for the compiler. The jar excludes it. */
interface AsyncRegistry extends Closeable {
  CompletableFuture<String> getClusterId();
}
