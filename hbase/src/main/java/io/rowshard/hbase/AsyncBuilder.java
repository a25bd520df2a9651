package io.rowshard.hbase;

import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * {@code AsyncTableBuilder} and {@code AsyncBufferedMutatorBuilder}, called through {@link
 * PartialImplementation}. Not thread-safe.
 */
final class AsyncBuilder {
  private final Function<TableContext, Object> factory;
  private TableContext context;

  AsyncBuilder(TableContext context, Function<TableContext, Object> factory) {
    this.context = context;
    this.factory = factory;
  }

  public Object build() {
    return factory.apply(context);
  }

  public Object setOperationTimeout(long timeout, TimeUnit unit) {
    context = context.withTimeout(unit.toMillis(timeout));
    return this;
  }

  public Object setMaxKeyValueSize(int bytes) {
    context = context.withMaxCellBytes(bytes);
    return this;
  }

  // The remaining options tune HBase's requests, and change no result.

  public Object setScanTimeout(long timeout, TimeUnit unit) {
    return this;
  }

  public Object setRpcTimeout(long timeout, TimeUnit unit) {
    return this;
  }

  public Object setReadRpcTimeout(long timeout, TimeUnit unit) {
    return this;
  }

  public Object setWriteRpcTimeout(long timeout, TimeUnit unit) {
    return this;
  }

  public Object setRetryPause(long pause, TimeUnit unit) {
    return this;
  }

  public Object setRetryPauseForCQTBE(long pause, TimeUnit unit) {
    return this;
  }

  public Object setRetryPauseForServerOverloaded(long pause, TimeUnit unit) {
    return this;
  }

  public Object setWriteBufferPeriodicFlush(long timeout, TimeUnit unit) {
    return this;
  }

  public Object setWriteBufferSize(long bytes) {
    return this;
  }

  public Object setMaxMutations(int mutationCount) {
    return this;
  }

  public Object setMaxAttempts(int attemptCount) {
    return this;
  }

  public Object setStartLogErrorsCnt(int errorCount) {
    return this;
  }

  public Object setRequestAttribute(String key, byte[] value) {
    return this;
  }

  public Object setRequestAttributes(Map<String, byte[]> attributes) {
    return this;
  }
}
