package io.rowshard.storage;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.protocol.proto.ChangePage;
import io.rowshard.protocol.proto.ChangeSpan;
import io.rowshard.protocol.proto.ChangeStream;
import io.rowshard.protocol.proto.RangeManifest;
import io.rowshard.protocol.proto.Replication;
import io.rowshard.protocol.proto.SourceProgress;
import io.rowshard.protocol.proto.SourceProgress.CopyPoint;
import io.rowshard.protocol.proto.SourceSpan;
import io.rowshard.protocol.proto.VerifyStandbyResponse;
import io.rowshard.protocol.stream.Positions;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.storage.RangeStore.Result;
import io.rowshard.storage.StandbySink.Page.Status;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.lifecycle.BeforeTry;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies one store to another in pages of a few bytes, while both change their runs. */
class StandbyPageTest {
  private static final int ROW_COUNT = 6;

  private StoreFixture primary;
  private StoreFixture standby;

  @BeforeEach
  @BeforeTry
  void createStores() {
    primary = createFixture();
    standby = createFixture();
    primary.table =
        primary.table.toBuilder()
            .setChangeStream(
                ChangeStream.newBuilder()
                    .setStreamId(1)
                    .setStartPosition(1)
                    .setRetentionMillis(Long.MAX_VALUE / 4))
            .build();
    primary.engine.getPositions().advanceTick(3, /* termId= */ 0);
    standby.table =
        standby.table.toBuilder()
            .setReplication(Replication.newBuilder().setReplicationId(1))
            .build();
  }

  private static StoreFixture createFixture() {
    return new StoreFixture(1, StoreFixture.createSmallConfig(1 << 10).build());
  }

  /** The standby's own clocks bound no event time, because the primary's may be ahead. */
  @ParameterizedTest
  @ValueSource(longs = {-60_000, 0, 1_000, 60_000})
  void statePageBoundsTheEventTimeOfAnUnflushedKey(long leadMillis) {
    long eventTimeMillis = primary.process.getWallClockMillis() + leadMillis;
    primary.apply(
        TestMutation.increment("row", "cents", 7).withIdempotencyKey("key", eventTimeMillis));

    var page =
        requireNonNull(primary.store.getChanges())
            .readState(
                ChangeSpan.getDefaultInstance(),
                SourceProgress.CopyPoint.getDefaultInstance(),
                /* byteLimit= */ 1);

    assertThat(primary.simulation.await(page).getMaxEventTimeMillis()).isEqualTo(eventTimeMillis);
  }

  @Property(tries = 60, seed = "1", shrinking = ShrinkingMode.OFF)
  void standbyEqualsThePrimaryAfterCopiesRestartsAndReplays(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    List<TestMutation> keyedWrites = new ArrayList<>();
    for (int step = 0; step < 300; step++) {
      switch (random.nextInt(30)) {
        case 0 -> primary.flush();
        case 1 -> flushStandby();
        case 2 -> replayStandby();
        case 3 -> {
          if (random.nextInt(4) == 0) {
            getSink().restartCopy(getSpan());
          }
        }
        case 4, 5, 6, 7, 8, 9, 10, 11, 12 -> applyPage(readPage(1 + random.nextInt(400)));
        default -> {
          TestMutation mutation = createMutation(random, step, keyedWrites);
          assertThat(primary.apply(mutation)).isInstanceOf(Result.Applied.class);
        }
      }
    }
    catchUp();
    primary.showsTimestamps = true;
    standby.showsTimestamps = true;

    assertThat(standby.scanAll()).isEqualTo(primary.scanAll());
    VerifyStandbyResponse comparison = compareStores(1 + random.nextInt(400));
    assertThat(comparison.getDifferenceCount()).isZero();
    assertThat(comparison.getIdempotencyKeyCount()).isEqualTo(keyedWrites.size());
    assertThat(keyedWrites).isNotEmpty().allMatch(this::isDuplicateOnStandby);
    standby.closeAndAssertNoLeak();
    primary.closeAndAssertNoLeak();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 60, 10_000})
  void comparisonFindsEachKindOfDifference(int byteLimit) throws IOException {
    long timeMillis = SimulatedMachine.START_EPOCH_MILLIS;
    for (String row : List.of("equal", "extra", "missing", "timestamp", "value")) {
      for (int column = 0; column < 5; column++) {
        primary.apply(TestMutation.put(row, "c" + column, timeMillis, "value"));
      }
    }
    catchUp();
    standby.apply(TestMutation.put("extra", "c2+", timeMillis, "value"));
    standby.apply(TestMutation.put("extra row", "c", timeMillis, "value"));
    standby.apply(TestMutation.deleteRow("missing"));
    standby.apply(TestMutation.put("timestamp", "c4", timeMillis + 1, "value"));
    standby.apply(TestMutation.put("value", "c0", timeMillis, "other"));
    primary.apply(TestMutation.increment("key", "count", 1).withIdempotencyKey("event"));
    primary.apply(TestMutation.deleteRow("key"));
    applyPage(readPage(byteLimit + 1_000).toBuilder().clearChanges().build());

    VerifyStandbyResponse comparison = compareStores(byteLimit);
    assertThat(comparison.getDifferingRowKeysList())
        .map(ByteString::toStringUtf8)
        .containsOnly("extra", "extra row", "missing", "timestamp", "value", "key");
    assertThat(comparison.getDifferenceCount()).isEqualTo(10);
    assertThat(comparison.getCellCount()).isEqualTo(25);
  }

  @Test
  void comparisonNeedsThePositionOfItsPage() throws IOException {
    catchUp();
    primary.apply(TestMutation.put("row", "c", "unreplicated"));

    assertThat(
            getSink()
                .compareState(
                    ByteString.EMPTY,
                    ByteString.EMPTY,
                    CopyPoint.getDefaultInstance(),
                    readPage(100),
                    100))
        .isNull();
  }

  /** Returns the sum over all pages. The standby must have caught up. */
  private VerifyStandbyResponse compareStores(int byteLimit) {
    ChangeSource source = requireNonNull(primary.store.getChanges());
    VerifyStandbyResponse.Builder sum = VerifyStandbyResponse.newBuilder();
    VerifyStandbyResponse last = VerifyStandbyResponse.getDefaultInstance();
    do {
      ChangePage page =
          ChangePage.newBuilder()
              .setPosition(source.getCurrentPosition())
              .setState(
                  primary.simulation.await(
                      source.readState(ChangeSpan.getDefaultInstance(), last.getNext(), byteLimit)))
              .build();
      last =
          standby.simulation.await(
              requireNonNull(
                  getSink()
                      .compareState(
                          ByteString.EMPTY, ByteString.EMPTY, last.getNext(), page, byteLimit)));
      sum.setCellCount(sum.getCellCount() + last.getCellCount())
          .setIdempotencyKeyCount(sum.getIdempotencyKeyCount() + last.getIdempotencyKeyCount())
          .setDifferenceCount(sum.getDifferenceCount() + last.getDifferenceCount())
          .addAllDifferingRowKeys(last.getDifferingRowKeysList());
    } while (last.hasNext());
    return sum.build();
  }

  private static TestMutation createMutation(
      Random random, int step, List<TestMutation> keyedWrites) {
    String row = "r".repeat(1 + random.nextInt(ROW_COUNT));
    String column = "c" + random.nextInt(8);
    int kind = random.nextInt(20);
    if (kind == 0) {
      return TestMutation.deleteRow(row);
    }
    if (kind < 10) {
      String value = step + "x".repeat(random.nextInt(200));
      return kind < 6
          ? TestMutation.put(row, column, value)
          : TestMutation.put(
              row, column, SimulatedMachine.START_EPOCH_MILLIS + random.nextInt(2_000), value);
    }
    TestMutation update =
        kind < 18
            ? TestMutation.append(row, column, step + ",")
            : TestMutation.increment(row, "count", step);
    keyedWrites.add(update.withIdempotencyKey("event-" + step));
    return keyedWrites.get(keyedWrites.size() - 1);
  }

  @Test
  void hashedKeyIsADuplicateBeforeAndAfterTheStandbysFlush() throws IOException {
    TestMutation increment =
        TestMutation.increment("erased", "count", 1).withIdempotencyKey("event");
    primary.apply(increment);
    primary.apply(TestMutation.deleteRow("erased"));
    primary.flush();
    primary.store.startPurge();
    primary.simulation.runUntil(
        () -> primary.store.getPurgeState() == RangeStore.PurgeState.COMPLETE);
    catchUp();

    assertThat(standby.store.hasHashedKeys()).isTrue();
    assertThat(isDuplicateOnStandby(increment)).isTrue();
    assertThat(standby.simulation.await(standby.store.findSplitKey())).isNull();
    flushStandby();
    assertThat(isDuplicateOnStandby(increment)).isTrue();
  }

  @Test
  void eachPageCopiesACellThatFarExceedsItsLimit() throws IOException {
    primary.apply(TestMutation.put("row", "first", "x".repeat(10_000)));
    primary.apply(TestMutation.put("row", "second", "y".repeat(10_000)));
    applyPage(readPage(10));
    applyPage(readPage(10));

    assertThat(standby.get("row")).isEqualTo(primary.get("row"));
  }

  /** A primary of release 0.3.0 sends no cutoff, and the standby's estimate can be ahead of it. */
  @Test
  void appendToACellThatHasExpiredOnTheStandbyStartsACopy() throws IOException {
    primary.apply(TestMutation.append("row", "list", "a"));
    catchUp();
    standby.table =
        standby.table.toBuilder()
            .setExpiredBeforeMillis(SimulatedMachine.START_EPOCH_MILLIS + 60_000)
            .build();
    standby.store.startPurge();
    primary.apply(TestMutation.append("row", "list", "b"));
    applyPage(readPage(300));

    assertThat(getSpan().getProgress().getLacksRows()).isTrue();
  }

  @Test
  void replaysStoredRecords() {
    standby.simulation.await(
        standby.store.replay(
            RunFormatTest.readResource("redo-v6.hex").stream()
                .map(Unpooled::wrappedBuffer)
                .toList()));

    assertThat(standby.get("truck-1")).isEqualTo(Map.of("fuel", "full!"));
    assertThat(
            isDuplicateOnStandby(
                TestMutation.append("truck-1", "fuel", "!").withIdempotencyKey("event")))
        .isTrue();
    assertThat(getSpan().getProgress().getPosition()).isEqualTo(Positions.getTickStart(3) + 2);
    assertThat(getSpan().getProgress().hasCopyPoint()).isFalse();
  }

  /** A malformed page may be refused, but must leave a store that can be read and flushed. */
  @Property(tries = 1500, seed = "1", shrinking = ShrinkingMode.OFF)
  void survivesMalformedPage(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    boolean damagesState = random.nextBoolean();
    if (!damagesState) {
      catchUp();
    }
    primary.apply(TestMutation.put("row", "list", "a"));
    primary.apply(TestMutation.append("row", "list", "b").withIdempotencyKey("event"));
    ChangePage.Builder page = readPage(1 << 10).toBuilder();
    byte[] bytes = (damagesState ? page.getState().getEntries() : page.getChanges()).toByteArray();
    bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
    ByteString damaged =
        ByteString.copyFrom(
            bytes, 0, bytes.length - random.nextInt(2) * random.nextInt(bytes.length));
    if (damagesState) {
      page.getStateBuilder().setEntries(damaged);
    } else {
      page.setChanges(damaged);
    }

    assertThat(catchThrowable(() -> applyPage(page.build())))
        .matches(
            thrown ->
                thrown == null
                    || thrown instanceof IOException
                    || thrown.getCause() instanceof IOException,
            "is null or an IOException");
    flushStandby();
    standby.closeAndAssertNoLeak();
  }

  private boolean isDuplicateOnStandby(TestMutation mutation) {
    return ((Result.Applied) standby.apply(mutation)).isDuplicate();
  }

  private StandbySink getSink() {
    return requireNonNull(standby.store.getStandby());
  }

  private SourceSpan getSpan() {
    return Iterables.getOnlyElement(getSink().listSpans(/* lossNumber= */ 0));
  }

  private void flushStandby() {
    standby.flush();
    standby.redoRecords.clear();
  }

  /** Opens the standby as its next owner would. */
  private void replayStandby() {
    RangeManifest.Builder manifest = Manifests.createManifest(standby.store.getRuns());
    standby.store.addManifestTimes(manifest);
    standby.store.close();
    standby.store = standby.simulation.await(standby.open(1, "", "", manifest));
    standby.simulation.await(standby.store.replay(List.copyOf(standby.redoRecords)));
  }

  private void catchUp() throws IOException {
    ChangePage page;
    do {
      page = readPage(300);
      applyPage(page);
    } while (!page.getComplete() || getSpan().getProgress().hasCopyPoint());
  }

  /** Answers as a server of the primary does. */
  private ChangePage readPage(int byteLimit) {
    ChangeSource source = requireNonNull(primary.store.getChanges());
    SourceProgress progress = getSpan().getProgress();
    ChangeSpan span =
        ChangeSpan.newBuilder()
            .setPosition(
                progress.getRestarts() ? source.getCurrentPosition() : progress.getPosition())
            .build();
    ChangeRead read = new ChangeRead(span, source.getCurrentPosition(), 8L * byteLimit);
    read.includeKeys();
    primary.simulation.await(source.readChanges(read));
    ChangePage.Builder page =
        ChangePage.newBuilder()
            .setPosition(read.getPosition())
            .setMinPosition(Math.min(read.getPosition(), source.getLastPosition()))
            .setChanges(read.getOutput())
            .setComplete(read.isComplete());
    if (read.isComplete() && progress.hasCopyPoint()) {
      page.setState(
          primary.simulation.await(source.readState(span, progress.getCopyPoint(), byteLimit)));
    }
    return page.build();
  }

  private void applyPage(ChangePage page) throws IOException {
    try (StandbySink.Page application =
        getSink()
            .startPage(
                getSpan(),
                page,
                new StandbySink.SourceTimes(
                    /* watermarkMillis= */ 1,
                    /* rowCutoffMillis= */ 0,
                    /* keyCutoffMillis= */ 0))) {
      for (Status status = Status.HAS_MORE; status != Status.FINISHED; ) {
        ByteBuf redo = Unpooled.buffer();
        status = application.applyNext(redo);
        if (redo.isReadable()) {
          standby.redoRecords.add(redo);
        }
        if (status == Status.NEEDS_LOAD) {
          standby.simulation.await(application.startLoad());
        }
      }
    }
  }
}
