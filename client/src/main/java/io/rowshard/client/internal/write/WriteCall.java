package io.rowshard.client.internal.write;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.google.common.collect.Comparators;
import io.netty.buffer.ByteBuf;
import io.rowshard.client.internal.ClientContext;
import io.rowshard.client.internal.routing.ClusterClock;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.client.MutationView;
import io.rowshard.protocol.client.WriteRequest;
import io.rowshard.protocol.rpc.Codec;
import io.rowshard.protocol.rpc.DeferrableRequest;
import io.rowshard.protocol.rpc.Method;
import io.rowshard.runtime.DeliveryBatcher;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.UUID;

/** One write request: a prefix of each of its ranges' queues, encoded straight into the frame. */
final class WriteCall implements DeferrableRequest {
  /** {@link Methods#WRITE} with this class as its request. */
  static final Method<WriteCall, ByteBuf> METHOD =
      new Method<>(
          Methods.WRITE.id(),
          Methods.WRITE.name(),
          Methods.WRITE.requiredRole(),
          new Encoder(),
          Methods.WRITE.responseCodec());

  final ServerQueue server;
  final long sendNanos;
  final List<RangeQueue> ranges = new ArrayList<>(2);

  /** The first {@link RangeQueue#sentCount} writes of each range, in the order of the ranges. */
  final List<PendingWrite> writes = new ArrayList<>(2);

  int sizeBytes = WriteRequest.HEADER_BYTES;

  /** The part of {@link #sizeBytes} that lists the sequences of unknown writes. */
  private int unknownListBytes;

  /** How long the server may delay this request; 0 if a caller waits for it. */
  int maxDelayMicros;

  private final UUID session;

  WriteCall(UUID session, ServerQueue server, long sendNanos) {
    this.session = session;
    this.server = server;
    this.sendNanos = sendNanos;
  }

  /** A larger request might wait for the socket, and a server does not defer it either. */
  @Override
  public long getMaxResponseDelayNanos() {
    return sizeBytes > DeliveryBatcher.MAX_FRAME_BYTES
        ? 0
        : MICROSECONDS.toNanos(maxDelayMicros) / WriteRequest.COMPLETION_SHARE_DIVISOR;
  }

  /** Returns the size that limits apply to. Lists of unknown writes must not displace the rows. */
  int getChargedBytes() {
    return sizeBytes - unknownListBytes;
  }

  boolean hasCapacity(long limitBytes) {
    return getChargedBytes() < limitBytes && writes.size() < Limits.MAX_REQUEST_MUTATION_COUNT;
  }

  /** Adds the oldest writes of {@code queue}: at least one, and more up to {@code limitBytes}. */
  void addPrefix(RangeQueue queue, long limitBytes, ClientContext context, ClusterClock clock) {
    ranges.add(queue);
    queue.sentCount = 0;
    queue.sentFirstEpoch = queue.rangeEpoch;
    int listBytes = queue.getUnknownWrites().size() * Long.BYTES;
    unknownListBytes += listBytes;
    sizeBytes += WriteRequest.BATCH_HEADER_BYTES + listBytes;
    // A range that refused everything may do so again, so one row probes it.
    Allowance allowance = server.findAllowance(queue);
    long rangeLimitBytes = queue.isRefusing && allowance == null ? 0 : limitBytes;
    long predecessorMillis = 0;
    long queueTimeNanos = 0;
    int retriedCount = 0;
    PendingWrite write = queue.getHead();
    while (write != null && (queue.sentCount == 0 || hasCapacity(rangeLimitBytes))) {
      long expiryNanos = write.getExpiryNanos(context.deliveryTimeoutNanos());
      long ageNanos = sendNanos - write.enqueueNanos;
      if (write.attemptCount == 0) {
        queueTimeNanos += ageNanos;
      } else {
        retriedCount++;
      }
      // An attempt that a server may have applied, or still may, fixes the deadline.
      if (write.unansweredCount == 0
          && (clock.hasPassed(write.deadlineMillis) || write.deadlineMillis < predecessorMillis)) {
        write.deadlineMillis =
            clock.assignDeadline(
                expiryNanos,
                write.enqueueNanos + context.deliveryTimeoutNanos(),
                predecessorMillis);
      }
      // The fixed deadlines of two ranges that have merged may be out of order.
      predecessorMillis = Math.max(predecessorMillis, write.deadlineMillis);
      if (write.unansweredCount == 0) {
        write.firstEpoch =
            write.resolveTarget == null ? queue.rangeEpoch : write.resolveTarget.firstEpoch;
      }
      queue.sentFirstEpoch =
          Comparators.min(queue.sentFirstEpoch, requireNonNull(write.firstEpoch));
      if (write.callerExpiryNanos != PendingWrite.NO_EXPIRY) {
        write.callerDeadlineMillis = clock.convertExpiry(expiryNanos);
      }
      writes.add(write);
      queue.sentCount++;
      int rowBytes = write.getEncoding().length + (write.hasGuard() ? MutationView.GUARD_BYTES : 0);
      sizeBytes += rowBytes;
      if (allowance != null) {
        allowance.chargeRow(rowBytes);
        rangeLimitBytes = allowance.isExhausted() ? 0 : rangeLimitBytes;
      }
      write.attemptCount++;
      write.unansweredCount++;
      write = write.nextInRange;
    }
    if (write != null || retriedCount > 0) {
      maxDelayMicros = 0; // The rest of the backlog waits for this reply, or the rows are late.
    }
    context.counters().queueTimeNanos.addAndGet(queueTimeNanos);
    if (retriedCount > 0) {
      context.counters().retriedRowCount.addAndGet(retriedCount);
    }
  }

  private static final class Encoder implements Codec<WriteCall> {
    @Override
    public int estimateSize(WriteCall call) {
      return call.sizeBytes;
    }

    @Override
    public void encode(WriteCall call, ByteBuf target) {
      WriteRequest.writeHeader(
          target,
          call.maxDelayMicros,
          call.session.getMostSignificantBits(),
          call.session.getLeastSignificantBits());
      int writeIndex = 0;
      for (RangeQueue queue : call.ranges) {
        Collection<UnknownWrite> unknownWrites = queue.getUnknownWrites();
        WriteRequest.writeBatchHeader(
            target, queue.rangeEpoch, queue.sentFirstEpoch, unknownWrites.size(), queue.sentCount);
        for (UnknownWrite unknown : unknownWrites) {
          target.writeLong(unknown.sequence);
        }
        for (int i = 0; i < queue.sentCount; i++) {
          PendingWrite write = call.writes.get(writeIndex++);
          int offset = target.writerIndex();
          target
              .writeBytes(write.getEncoding())
              .setLong(offset + MutationView.SEQUENCE_OFFSET, write.sequence)
              .setLong(offset + MutationView.DEADLINE_OFFSET, write.deadlineMillis);
          if (write.hasGuard()) {
            MutationView.appendGuard(
                target, offset, write.callerDeadlineMillis, write.tableVersion);
          }
        }
      }
    }

    @Override
    public WriteCall decode(ByteBuf source) throws IOException {
      throw new IOException("a client does not receive write requests");
    }
  }
}
