package io.rowshard.segment.format;

import static io.rowshard.runtime.Disk.BLOCK_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.io.BaseEncoding;
import com.google.common.io.Resources;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.rowshard.protocol.proto.FinalRecord;
import io.rowshard.protocol.proto.ReadSegmentRequest;
import io.rowshard.protocol.proto.RecordFilter;
import io.rowshard.runtime.Disk;
import io.rowshard.segment.LogRecords;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.Simulation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.ByteRange;
import net.jqwik.api.constraints.IntRange;

/** The stored fixtures were written by an independent encoder. */
class FormatTest {
  private static final ReplicaName LOG = ReplicaName.parse("0000001000000002-0123456789abcdef.log");
  private static final ReplicaName RUN = ReplicaName.parse("0000001000000003-0000000000000002.run");

  /** The third group is compressed. */
  private static final List<Integer> PAYLOAD_BYTES = List.of(25, 5020, 33, 24);

  private static final List<String> BODIES =
      List.of("first", "x".repeat(5000), "y".repeat(300), "last");
  private static final UnpooledByteBufAllocator ALLOCATOR =
      new UnpooledByteBufAllocator(/* preferDirect= */ false, /* disableLeakDetector= */ true);

  @Example
  void readsTheLogFixture() throws IOException {
    SegmentContent content = parseLog(loadFixture(LOG), LOG);

    assertThat(content.getFirstLsn()).isEqualTo(5);
    assertThat(listBodies(content)).isEqualTo(BODIES);
  }

  @Example
  void findsNoGroupOfAnotherSegmentOrSalt() throws IOException {
    for (ReplicaName name :
        List.of(
            new ReplicaName(LOG.fileId() + 1, LOG.tag(), LOG.kind()),
            new ReplicaName(LOG.fileId(), LOG.tag() + 1, LOG.kind()))) {
      assertThat(listBodies(parseLog(loadFixture(LOG), name))).isEmpty();
    }
  }

  @Property(seed = "1")
  void readsOnlyAnIntactPrefixOfADamagedLog(
      @ForAll @IntRange(max = 5 * BLOCK_BYTES - 1) int damagedOffset,
      @ForAll @ByteRange(min = 1) byte mask,
      @ForAll @IntRange(max = 5 * BLOCK_BYTES) int length)
      throws IOException {
    byte[] file = loadFixture(LOG);
    file[damagedOffset] ^= mask;
    int intactCount = 0;
    for (int start = 0; intactCount < BODIES.size(); intactCount++) {
      int payloadBytes = PAYLOAD_BYTES.get(intactCount);
      int end = start + GroupFormat.HEADER_BYTES + payloadBytes;
      if (length < end || (damagedOffset >= start && damagedOffset < end)) {
        break;
      }
      start += GroupFormat.getFrameBytes(payloadBytes);
    }

    assertThat(listBodies(parseLog(Arrays.copyOf(file, length), LOG)))
        .isEqualTo(BODIES.subList(0, intactCount));
  }

  @Example
  void refusesALogOfAnotherVersion() {
    ReplicaName oldLog = ReplicaName.parse("0000001000000001-0123456789abcdef.log");

    assertThat(catchThrowable(() -> parseLog(loadFixture(oldLog), oldLog)))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("has format version 1, expected 2");
  }

  @Property(seed = "1")
  void decodesAMalformedPayloadToWholeRecordsOrRejectsIt(
      @ForAll @IntRange(max = 33) int offset,
      @ForAll byte mask,
      @ForAll @IntRange(max = 33) int length)
      throws IOException {
    byte[] file = loadFixture(LOG);
    int start = 3 * BLOCK_BYTES + GroupFormat.HEADER_BYTES;
    file[start + offset] ^= mask;
    ByteBuf bytes = Unpooled.wrappedBuffer(file, start, length);

    ByteBuf records =
        new GroupPayload(bytes, GroupPayload.computeChecksum(bytes))
            .decode(Unpooled::buffer, GroupPayload.MAX_RECORD_BYTES);

    assertThat(records == null || GroupFormat.holdsWholeRecords(records)).isTrue();
  }

  @Example
  void writesTheRunFixture() throws IOException {
    ByteBuffer blocks = ByteBuffer.allocate(2 * BLOCK_BYTES);
    for (int i = 0; i < 5000; i++) {
      blocks.put(i < RunFormat.CONTENT_BYTES ? i : i + RunFormat.TRAILER_BYTES, (byte) (i % 251));
    }

    new RunFormat(RUN.fileId()).writeTrailers(blocks, 0);

    assertThat(blocks.array()).isEqualTo(loadFixture(RUN));
  }

  @Example
  void rejectsRunBlocksOfAnotherFileOrPosition() throws IOException {
    ByteBuffer blocks = ByteBuffer.wrap(loadFixture(RUN));

    assertThat(new RunFormat(RUN.fileId()).findInvalidBlock(blocks, 0)).isEqualTo(-1);
    assertThat(new RunFormat(RUN.fileId()).findInvalidBlock(blocks, 1)).isEqualTo(1);
    assertThat(new RunFormat(RUN.fileId() + 1).findInvalidBlock(blocks, 0)).isZero();
  }

  @Property(seed = "1")
  void findsAnyDamagedByteOfARun(
      @ForAll @IntRange(max = 2 * BLOCK_BYTES - 1) int offset,
      @ForAll @ByteRange(min = 1) byte mask)
      throws IOException {
    byte[] file = loadFixture(RUN);
    file[offset] ^= mask;

    assertThat(new RunFormat(RUN.fileId()).findInvalidBlock(ByteBuffer.wrap(file), 0))
        .isEqualTo(offset / BLOCK_BYTES);
  }

  @Property(seed = "1")
  void decodesADamagedPageToWholeRecordsOrRejectsIt(
      @ForAll boolean acceptsParts,
      @ForAll @IntRange(max = 43) int offset,
      @ForAll byte mask,
      @ForAll @IntRange(max = 44) int length)
      throws IOException {
    ReadSegmentRequest request =
        ReadSegmentRequest.newBuilder()
            .setFirstLsn(5)
            .setLastLsn(8)
            .addFilters(RecordFilter.newBuilder().setRangeId(7).setEpoch(3).setFlushedLsn(7))
            .setAcceptsParts(acceptsParts)
            .build();
    byte[] page =
        ByteBufUtil.getBytes(
            new SegmentScan(UnpooledByteBufAllocator.DEFAULT)
                .encodePages(parseLog(loadFixture(LOG), LOG), List.of(request))
                .get(0));
    page[offset % page.length] ^= mask;
    ByteBuf damaged = Unpooled.wrappedBuffer(page, 0, Math.min(length, page.length));
    List<ReplayPage> pages = new ArrayList<>();

    Throwable failure = catchThrowable(() -> pages.add(ReplayPage.decode(damaged, 5, 8)));

    if (failure != null) {
      assertThat(failure).isInstanceOf(IOException.class);
    }
    for (ReplayPage decoded : pages) {
      assertThat(decoded.lastLsn()).isBetween(5L, 8L);
      assertThat(
              decoded.recordsByRangeId().get(7).skipBytes(LogRecords.HEADER_BYTES).toString(UTF_8))
          .isEqualTo("last");
    }
  }

  @Example
  void readsAndWritesTheFinalRecordFixture() throws IOException {
    byte[] fixture = BaseEncoding.base16().decode("525346025135B492000000080A06080910051808");
    List<FinalRecord> records =
        List.of(FinalRecord.newBuilder().setFileId(9).setFirstLsn(5).setLastLsn(8).build());
    SimulatedMachine machine = new Simulation(1).addMachine("host");
    Disk disk = machine.startProcess().getDisk();

    FinalRecordFile.writeRecords(disk, records);

    assertThat(machine.getDisk().readFile("final-records")).isEqualTo(fixture);
    assertThat(FinalRecordFile.readRecords(disk)).isEqualTo(records);
  }

  @Example
  void finalRecordsOfVersion1SurviveTheAllocationAndAreOverwrittenWithoutFreeSpace()
      throws IOException {
    FinalRecord record = FinalRecord.newBuilder().setFileId(9).setFirstLsn(5).setLastLsn(8).build();
    SimulatedMachine machine = new Simulation(1).addMachine("host");
    Disk disk = machine.startProcess().getDisk();
    try (Disk.File file = disk.create("final-records", Disk.Mode.BUFFERED)) {
      file.write(
          0, ByteBuffer.wrap(BaseEncoding.base16().decode("525346014E0E41D20A06080910051808")));
    }

    FinalRecordFile.allocateFile(disk, FinalRecordFile.readRecords(disk));
    assertThat(FinalRecordFile.readRecords(disk)).containsExactly(record);

    machine.getDisk().setCapacityBytes(machine.getDisk().getUsedBytes());
    for (int recordCount : new int[] {2_000, 1, 0}) {
      List<FinalRecord> records = Collections.nCopies(recordCount, record);
      FinalRecordFile.writeRecords(disk, records);
      assertThat(FinalRecordFile.readRecords(disk)).isEqualTo(records);
    }
  }

  @Example
  void ignoresOtherFileNames() {
    assertThat(LOG.toString()).isEqualTo("0000001000000002-0123456789abcdef.log");
    assertThat(List.of("identity", "identity.tmp", LOG + ".bak", "1-2.log"))
        .allMatch(name -> ReplicaName.parse(name) == null);
  }

  private static byte[] loadFixture(ReplicaName name) throws IOException {
    return Resources.toByteArray(Resources.getResource(FormatTest.class, name.toString()));
  }

  private static SegmentContent parseLog(byte[] bytes, ReplicaName name) throws IOException {
    Disk disk = new Simulation(1).addMachine("host").startProcess().getDisk();
    try (Disk.File file = disk.create("log", Disk.Mode.BUFFERED)) {
      file.write(0, ByteBuffer.wrap(bytes));
      return SegmentContent.read(file, name, new AlignedBufferPool(disk), ALLOCATOR);
    }
  }

  private static List<String> listBodies(SegmentContent content) {
    List<String> bodies = new ArrayList<>();
    for (long lsn = Math.max(1, content.getFirstLsn()); lsn <= content.getLastLsn(); lsn++) {
      ByteBuf record =
          content.getGroup(lsn).decode(Unpooled::buffer, GroupPayload.MAX_RECORD_BYTES);
      bodies.add(record.skipBytes(LogRecords.HEADER_BYTES).toString(UTF_8));
    }
    return bodies;
  }
}
