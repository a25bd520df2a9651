/** The Kafka Connect sink. */
@NullMarked
package io.rowshard.kafka;

import org.jspecify.annotations.NullMarked;
