package io.rowshard.testing.simulation;

import static io.rowshard.testing.history.ViolationError.checkInvariant;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableMap;
import com.google.common.io.Resources;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.rowshard.coordinator.metadata.MetadataCodec;
import io.rowshard.coordinator.metadata.MetadataKeys;
import io.rowshard.coordinator.metadata.MetadataStore.Write;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.protocol.proto.ClusterRecord;
import io.rowshard.protocol.proto.CommandHistoryRecord;
import io.rowshard.protocol.proto.LogInfo;
import io.rowshard.protocol.proto.LossReport;
import io.rowshard.protocol.proto.PrunedTableNames;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.proto.RegistrationRecord;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.proto.TableRecord;
import io.rowshard.runtime.Disk;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.testing.history.Violation.Kind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import net.jpountz.lz4.LZ4Factory;

/**
 * Verifies that a cluster at an earlier version stores only what that version's release reads. The
 * limits here are those of the releases, and must not follow the product's constants.
 */
final class PreviousFormatChecker {
  private static final int MAX_RUN_FORMAT = 4;
  private static final int MAX_LOG_FORMAT = 2;

  // See docs/internals/formats/segment.md and docs/internals/formats/server.md.
  private static final int FRAME_HEADER_BYTES = 40;
  private static final int REDO_OFFSET = 60;
  private static final int OUTCOME_KIND_OFFSET = 16;

  private static final String VERSION_1_FILE_NAME =
      "identity|final-records(\\.tmp)?|\\p{XDigit}{16}-\\p{XDigit}{16}\\.(log|free|run|partial|corrupt)";
  private static final ImmutableMap<String, Parser<? extends Message>> PARSERS_BY_KEY_PREFIX =
      ImmutableMap.of(
          MetadataKeys.CLUSTER, ClusterRecord.parser(),
          MetadataKeys.COMMAND_HISTORY, CommandHistoryRecord.parser(),
          MetadataKeys.PRUNED_TABLE_NAMES, PrunedTableNames.parser(),
          MetadataKeys.SERVER, ServerInfo.parser(),
          MetadataKeys.LOG, LogInfo.parser(),
          MetadataKeys.REGISTRATION, RegistrationRecord.parser(),
          MetadataKeys.TABLE, TableRecord.parser(),
          MetadataKeys.RANGE, RangeRecord.parser(),
          MetadataKeys.LOSS, LossReport.parser());

  /** The limits of release 0.2.0. */
  private static final PreviousFormatChecker VERSION_1 =
      new PreviousFormatChecker(
          /* clusterVersion= */ 1,
          /* maxMetadataFormat= */ 4,
          /* maxRedoFormat= */ 3,
          /* maxOutcomeKind= */ 5,
          VERSION_1_FILE_NAME);

  /** The limits of release 0.3.0. */
  private static final PreviousFormatChecker VERSION_2 =
      new PreviousFormatChecker(
          /* clusterVersion= */ 2,
          /* maxMetadataFormat= */ 5,
          /* maxRedoFormat= */ 6,
          /* maxOutcomeKind= */ 7,
          VERSION_1_FILE_NAME + "|owner-\\d+|\\p{XDigit}{16}-\\p{XDigit}{16}\\.recycled");

  private final int clusterVersion;
  private final int maxMetadataFormat;
  private final int maxRedoFormat;
  private final int maxOutcomeKind;
  private final Pattern fileName;
  private final Set<String> fieldNames = new HashSet<>();

  private PreviousFormatChecker(
      int clusterVersion,
      int maxMetadataFormat,
      int maxRedoFormat,
      int maxOutcomeKind,
      String fileNamePattern) {
    this.clusterVersion = clusterVersion;
    this.maxMetadataFormat = maxMetadataFormat;
    this.maxRedoFormat = maxRedoFormat;
    this.maxOutcomeKind = maxOutcomeKind;
    fileName = Pattern.compile(fileNamePattern);
    for (int version = 1; version <= clusterVersion; version++) {
      fieldNames.addAll(readFieldNames(version));
    }
  }

  static PreviousFormatChecker forVersion(ClusterVersion version) {
    return switch (version) {
      case V1 -> VERSION_1;
      case V2 -> VERSION_2;
      case V3 -> throw new IllegalArgumentException("version=V3 is the latest");
    };
  }

  private static List<String> readFieldNames(int version) {
    String name = "version-" + version + "-fields.txt";
    try {
      return Resources.readLines(Resources.getResource(PreviousFormatChecker.class, name), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void verifyWrite(Write write) {
    String key = write.key();
    ByteString value = write.value();
    Parser<? extends Message> parser = PARSERS_BY_KEY_PREFIX.get(key.replaceFirst("\\d+$", ""));
    checkKnown(parser != null, "the metadata key " + key);
    if (parser == null || value == null) {
      return;
    }
    Message record = MetadataCodec.decode(parser, value);
    verifyFields(record);
    if (record instanceof ClusterRecord cluster) {
      checkFormat("the metadata", cluster.getFormatVersion(), maxMetadataFormat);
    } else if (record instanceof RangeRecord range) {
      Manifests.listRuns(range.getManifest())
          .forEach(
              run -> checkFormat("a run of " + key, run.getSummary().byteAt(0), MAX_RUN_FORMAT));
    }
  }

  private void verifyFields(Message message) {
    message
        .getAllFields()
        .forEach(
            (field, value) -> {
              checkKnown(
                  fieldNames.contains(field.getFullName()),
                  "the field %s, which version-%d-fields.txt lacks,"
                      .formatted(field.getFullName(), clusterVersion));
              for (Object element : value instanceof List<?> list ? list : List.of(value)) {
                if (element instanceof Message nested) {
                  verifyFields(nested);
                }
              }
            });
  }

  /** Verifies a file of a server. The manifests name the formats of runs. */
  void verifyFile(SimulatedMachine machine, String name) {
    String description = "file " + name + " on " + machine.getHost();
    checkKnown(fileName.matcher(name).matches(), description);
    if (!name.equals("identity") && !ReplicaFiles.isLogReplica(name)) {
      return;
    }
    ByteBuffer file = ByteBuffer.wrap(machine.getDisk().readFile(name));
    for (int offset = 0; offset + Disk.BLOCK_BYTES <= file.limit(); offset += Disk.BLOCK_BYTES) {
      ByteBuffer rest = file.slice(offset, file.limit() - offset);
      if (ReplicaFiles.isLogReplica(name)) {
        verifyFrame(description, rest);
      } else if (hasChecksum(rest, 4, Disk.BLOCK_BYTES - 4, rest.getInt(0))) {
        checkFormat(description, rest.getInt(4), clusterVersion);
      }
    }
  }

  /** Ignores a block that starts no intact frame. */
  private void verifyFrame(String description, ByteBuffer frame) {
    int payloadBytes = frame.getInt(28);
    if (!hasChecksum(frame, 0, 36, frame.getInt(36))
        || !hasChecksum(frame, FRAME_HEADER_BYTES, payloadBytes, frame.getInt(32))) {
      return;
    }
    checkFormat(description, frame.get(3), MAX_LOG_FORMAT);
    int recordBytes = frame.getInt(FRAME_HEADER_BYTES);
    ByteBuffer records = frame.slice(FRAME_HEADER_BYTES + 4, payloadBytes - 4);
    if (records.limit() < recordBytes) {
      ByteBuffer compressed = records;
      records = ByteBuffer.allocate(recordBytes);
      LZ4Factory.safeInstance().safeDecompressor().decompress(compressed, records);
    }
    for (int offset = 0; offset < recordBytes; offset += records.getInt(offset)) {
      int redoBytes = records.getInt(offset + REDO_OFFSET - 4);
      if (redoBytes > 0) {
        checkFormat("a redo in " + description, records.get(offset + REDO_OFFSET), maxRedoFormat);
      }
      if (REDO_OFFSET + redoBytes < records.getInt(offset)) {
        int kind = records.get(offset + REDO_OFFSET + redoBytes + OUTCOME_KIND_OFFSET) & 0x7F;
        checkKnown(kind <= maxOutcomeKind, "an outcome of kind " + kind + " in " + description);
      }
    }
  }

  static boolean hasChecksum(ByteBuffer bytes, int offset, int length, int expected) {
    if (length < 0 || length > bytes.limit() - offset) {
      return false;
    }
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.slice(offset, length));
    return (int) checksum.getValue() == expected;
  }

  private static void checkFormat(String description, int format, int maxFormat) {
    checkKnown(format <= maxFormat, "format " + format + " of " + description);
  }

  private static void checkKnown(boolean isKnown, String description) {
    checkInvariant(isKnown, Kind.EARLY_FORMAT, "%s was stored before finalization", description);
  }
}
