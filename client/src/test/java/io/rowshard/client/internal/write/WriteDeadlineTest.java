package io.rowshard.client.internal.write;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.OverflowPolicy;
import io.rowshard.protocol.client.MutationView;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class WriteDeadlineTest {
  private final WriteFixture fixture = new WriteFixture(OverflowPolicy.BLOCK);
  private final RangeQueue range = createRange();
  private final long expectedDeadlineMillis = sendHead(createRange()).deadlineMillis;

  @Test
  void pauseWithinAStepDoesNotExtendTheDeadline() {
    WriteCall call = new WriteCall(new UUID(0, 0), range.server, fixture.context.getNowNanos());
    fixture.simulation.runFor(ofSeconds(60));

    range.server.startCall(call, fixture.cluster.clock());

    assertThat(range.getHead().deadlineMillis).isEqualTo(expectedDeadlineMillis);
  }

  @Test
  void laterUnknownWriteDoesNotExtendTheDeadline() {
    fixture.simulation.runFor(ofSeconds(20));
    fixture.tracker.fail(sendHead(createRange()), ErrorCode.REFUSED, "scripted failure");

    assertThat(sendHead(range).deadlineMillis).isEqualTo(expectedDeadlineMillis);
  }

  @Test
  void deadlineIsNotBelowThatOfAnEarlierUnknownWriteAfterAClockBackwardStep() {
    fixture.tracker.fail(sendHead(range), ErrorCode.REFUSED, "scripted failure");
    fixture.simulation.runFor(ofSeconds(1));
    fixture.cluster.clock().addSample(expectedDeadlineMillis - 600_000, 0);

    assertThat(sendHead(createRange()).deadlineMillis).isEqualTo(expectedDeadlineMillis);
  }

  @Test
  void writesWithDescendingDeadlinesShareARequest() {
    PendingWrite successor = addWriteWithOneSecondDeadline();

    assertThat(fixture.startCall(range.server).writes).containsExactly(range.getHead(), successor);
  }

  @Test
  void predecessorDoesNotExtendTheCallersDeadline() {
    PendingWrite successor = addWriteWithOneSecondDeadline();

    ByteBuf request = Unpooled.buffer();
    WriteCall call = fixture.startCall(range.server);
    WriteCall.METHOD.requestCodec().encode(call, request);

    assertThat(request.readableBytes()).isEqualTo(call.sizeBytes);
    int sentLength = successor.getEncoding().length + MutationView.GUARD_BYTES;
    MutationView sent = new MutationView().wrap(request, request.writerIndex() - sentLength);
    assertThat(sent.findViolation()).isNull();
    assertThat(sent.getCallerDeadlineMillis()).isEqualTo(expectedDeadlineMillis - 29_000);
    assertThat(sent.getDeadlineMillis()).as("of the session").isEqualTo(expectedDeadlineMillis);
  }

  @Test
  void serverGetsTheCallersDeadline() {
    range.getHead().callerExpiryNanos = range.getHead().enqueueNanos + ofSeconds(1).toNanos();

    assertThat(sendHead(range).deadlineMillis).isEqualTo(expectedDeadlineMillis - 29_000);
  }

  @Test
  void callersDeadlineIsNotBelowThatOfAnEarlierUnknownWrite() {
    fixture.tracker.fail(sendHead(range), ErrorCode.REFUSED, "scripted failure");
    RangeQueue later = createRange();
    later.getHead().callerExpiryNanos = later.getHead().enqueueNanos + ofSeconds(1).toNanos();

    assertThat(sendHead(later).deadlineMillis).isEqualTo(expectedDeadlineMillis);
  }

  private PendingWrite addWriteWithOneSecondDeadline() {
    fixture.addRows(range, 1);
    PendingWrite write = range.getHead().nextInRange;
    write.callerExpiryNanos = write.enqueueNanos + ofSeconds(1).toNanos();
    return write;
  }

  private RangeQueue createRange() {
    return fixture.createRange(fixture.createServer(), 1);
  }

  private PendingWrite sendHead(RangeQueue source) {
    return fixture.startCall(source.server).writes.get(0);
  }
}
