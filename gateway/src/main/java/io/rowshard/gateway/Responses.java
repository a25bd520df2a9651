package io.rowshard.gateway;

import com.google.common.collect.Iterators;
import java.util.Iterator;

/**
 * The responses of one read.
 *
 * @param iterator may block
 * @param closer ends the client's work for the read, and may run more than once
 */
record Responses<R>(Iterator<R> iterator, Runnable closer) {
  static <R> Responses<R> of(R response) {
    return new Responses<>(Iterators.singletonIterator(response), () -> {});
  }
}
