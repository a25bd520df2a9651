package io.rowshard.coordinator.clock;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.coordinator.clock.ClockVote.Interval;
import io.rowshard.coordinator.clock.ClockVote.Role;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.Empty;
import io.rowshard.protocol.proto.ReadClockResponse;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.runtime.EventLoop;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Samples the clocks of one server or coordinator. */
final class ClockSource {
  private static final long SAMPLE_INTERVAL_NANOS = SECONDS.toNanos(2);
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(1);

  /** A sample outlives one failed call. */
  private static final long MAX_SAMPLE_AGE_NANOS = 2 * SAMPLE_INTERVAL_NANOS + TIMEOUT_NANOS;

  /** The node read its clocks between {@code startNanos} and {@code endNanos}. */
  private record Sample(ReadClockResponse response, long startNanos, long endNanos) {
    Interval extrapolateReading(long readingMillis, long nowNanos) {
      return new Interval(
          readingMillis + NANOSECONDS.toMillis(nowNanos - endNanos),
          readingMillis + NANOSECONDS.toMillis(nowNanos - startNanos) + 1);
    }
  }

  private final EventLoop loop;
  private final RpcChannel channel;
  private final Role role;
  private final String displayAddress;
  private String machine;
  private @Nullable Sample sample;
  private long nextSampleNanos;
  private boolean hasCompletedCall;

  /** {@code machine} stands for the node's machine until the node names it. */
  ClockSource(
      EventLoop loop, RpcChannel channel, Role role, String displayAddress, String machine) {
    this.loop = loop;
    this.channel = channel;
    this.role = role;
    this.displayAddress = displayAddress;
    this.machine = machine;
    nextSampleNanos = loop.getMonotonicNanos();
  }

  Role getRole() {
    return role;
  }

  String getDisplayAddress() {
    return displayAddress;
  }

  String getMachine() {
    return machine;
  }

  boolean isSampleDue(long nowNanos) {
    return nowNanos >= nextSampleNanos;
  }

  /** Makes the next sample due at {@code nowNanos}. */
  void expediteSample(long nowNanos) {
    nextSampleNanos = nowNanos;
  }

  /** Returns whether the latest sample was requested at or after {@code timeNanos}. */
  boolean hasSampleSince(long timeNanos) {
    return sample != null && sample.startNanos >= timeNanos;
  }

  /** Returns whether any call has succeeded or failed. */
  boolean hasCompletedCall() {
    return hasCompletedCall;
  }

  void requestSample() {
    long startNanos = loop.getMonotonicNanos();
    nextSampleNanos = startNanos + SAMPLE_INTERVAL_NANOS;
    loop.observe(
        channel.call(Methods.READ_CLOCK, Empty.getDefaultInstance(), TIMEOUT_NANOS),
        response -> {
          hasCompletedCall = true;
          machine = response.getMachine();
          sample = new Sample(response, startNanos, loop.getMonotonicNanos());
        },
        failure -> hasCompletedCall = true); // The previous sample expires.
  }

  /**
   * Returns what the node's wall clock shows at {@code nowNanos}, or null without a recent sample.
   */
  @Nullable Interval findWallClock(long nowNanos) {
    Sample recent = findRecentSample(nowNanos);
    return recent == null
        ? null
        : recent.extrapolateReading(recent.response.getWallClockMillis(), nowNanos);
  }

  /** Returns the time in {@code field}, which the node has learned earlier, or null. */
  @Nullable Interval findLearnedTime(ToLongFunction<ReadClockResponse> field, long nowNanos) {
    Sample recent = findRecentSample(nowNanos);
    return recent == null || field.applyAsLong(recent.response) == 0
        ? null
        : recent.extrapolateReading(field.applyAsLong(recent.response), nowNanos);
  }

  private @Nullable Sample findRecentSample(long nowNanos) {
    return sample != null && nowNanos - sample.startNanos <= MAX_SAMPLE_AGE_NANOS ? sample : null;
  }

  void close() {
    channel.disconnect();
  }
}
