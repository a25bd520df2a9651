package io.rowshard.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.RangeManifest;
import io.rowshard.protocol.proto.RunInfo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ManifestsTest {
  private final Random random = new Random(1);

  @Test
  void randomRunsSurvivePacking() throws IOException {
    for (int round = 0; round < 2000; round++) {
      List<RunInfo> runs = createRuns(random.nextInt(12));
      RangeManifest manifest = Manifests.createManifest(runs).build();

      assertThat(Manifests.listRuns(manifest)).isEqualTo(runs);
      assertThat(Manifests.hasRuns(manifest)).isEqualTo(!runs.isEmpty());
      assertThat(Manifests.listRunFiles(manifest))
          .isEqualTo(runs.stream().map(RunInfo::getFile).toList());
    }
  }

  @Test
  void subtractionListsTheFilesThatOnlyTheFirstManifestHas() throws IOException {
    for (int round = 0; round < 2000; round++) {
      List<RunInfo> runs = createRuns(random.nextInt(12));
      Set<Long> fileIds = new HashSet<>();
      runs.removeIf(run -> !fileIds.add(run.getFile().getFileId()));
      List<RunInfo> firstRuns = runs.stream().filter(run -> random.nextBoolean()).toList();
      List<RunInfo> otherRuns = runs.stream().filter(run -> random.nextBoolean()).toList();

      assertThat(Manifests.subtractRunFiles(createManifest(firstRuns), createManifest(otherRuns)))
          .isEqualTo(
              firstRuns.stream()
                  .filter(run -> !otherRuns.contains(run))
                  .map(RunInfo::getFile)
                  .toList());
    }
  }

  @Test
  void diffTurnsTheOldFilesIntoTheNewOnesAlsoWithRepetitions() throws IOException {
    for (int round = 0; round < 2000; round++) {
      List<RunInfo> runs = createRuns(1 + random.nextInt(8));
      Set<Long> fileIds = new HashSet<>();
      runs.removeIf(run -> !fileIds.add(run.getFile().getFileId()));
      RangeManifest oldManifest =
          createManifest(
              random.ints(random.nextInt(8), 0, runs.size()).mapToObj(runs::get).toList());
      RangeManifest newManifest =
          createManifest(
              random.ints(random.nextInt(8), 0, runs.size()).mapToObj(runs::get).toList());
      Multiset<FileInfo> oldFiles = HashMultiset.create(Manifests.listRunFiles(oldManifest));
      Multiset<FileInfo> newFiles = HashMultiset.create(Manifests.listRunFiles(newManifest));

      ManifestDiff diff = ManifestDiff.compare(oldManifest, newManifest);

      assertThat(diff.addedFiles())
          .containsExactlyInAnyOrderElementsOf(Multisets.difference(newFiles, oldFiles));
      assertThat(diff.removedFiles())
          .containsExactlyInAnyOrderElementsOf(Multisets.difference(oldFiles, newFiles));
      assertThat(diff.runCount()).isEqualTo(newFiles.size());
    }
  }

  /** A new field of either message needs an encoding, or packing would drop it. */
  @Test
  void encodingCoversEveryField() {
    assertThat(RunInfo.getDescriptor().getFields()).hasSize(4);
    assertThat(FileInfo.getDescriptor().getFields()).hasSize(6);
  }

  @Test
  void damagedManifestIsRefusedOrCanBeListed() throws IOException {
    int refusedCount = 0;
    for (int round = 0; round < 2000; round++) {
      RangeManifest.Builder builder = Manifests.createManifest(createRuns(1 + random.nextInt(5)));
      RangeManifest manifest =
          random.nextBoolean()
              ? builder.setPackedFiles(changeByte(builder.getPackedFiles())).build()
              : builder.setPackedSummaries(changeByte(builder.getPackedSummaries())).build();
      try {
        Manifests.validateSummaries(
            manifest,
            ManifestDiff.compare(RangeManifest.getDefaultInstance(), manifest).runCount());
      } catch (UncheckedIOException expected) {
        refusedCount++;
        continue;
      }
      assertThat(Manifests.listRuns(manifest)).hasSameSizeAs(Manifests.listRunFiles(manifest));
    }
    assertThat(refusedCount).isPositive();
  }

  private RangeManifest createManifest(List<RunInfo> runs) {
    return random.nextInt(4) == 0
        ? RangeManifest.newBuilder().addAllUnpackedRuns(runs).build()
        : Manifests.createManifest(runs).build();
  }

  private ByteString changeByte(ByteString original) {
    byte[] bytes = original.toByteArray();
    bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
    return ByteString.copyFrom(bytes);
  }

  private List<RunInfo> createRuns(int count) throws IOException {
    List<RunInfo> runs = new ArrayList<>();
    while (runs.size() < count) {
      ByteString.Output summary = ByteString.newOutput();
      CodedOutputStream output = CodedOutputStream.newInstance(summary);
      for (int fieldCount = random.nextInt(5); fieldCount > 0; fieldCount--) {
        output.writeUInt64NoTag(chooseValue());
      }
      output.flush();
      runs.add(
          RunInfo.newBuilder()
              .setFile(createFile())
              .setSummary(summary.toByteString())
              .setContinuation(random.nextBoolean())
              .setNewestTimestampMillis(chooseValue())
              .build());
    }
    return runs;
  }

  private FileInfo.Builder createFile() {
    FileInfo.Builder file =
        FileInfo.newBuilder()
            .setFileId(chooseValue())
            .setLength(chooseValue())
            .setIncarnationHash(-random.nextInt(2));
    boolean isCoded = random.nextBoolean();
    for (int index = 0; index < 3; index++) {
      file.addServerIds(1 + 200 * random.nextInt(2));
      if (isCoded) {
        file.setCellBytes(4088)
            .addShardIds(random.nextInt(4) == 0 ? chooseValue() : file.getFileId() + index);
      }
    }
    return file;
  }

  private long chooseValue() {
    return random.nextBoolean() ? random.nextInt(2) : random.nextLong() >> random.nextInt(64);
  }
}
