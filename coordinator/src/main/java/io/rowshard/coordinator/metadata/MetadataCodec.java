package io.rowshard.coordinator.metadata;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.rowshard.protocol.proto.ClusterRecord;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** Decodes stored records. A coordinator that cannot read its metadata must stop. */
public final class MetadataCodec {
  /** The format of cluster version 3. Only a finalization or a new cluster stores it. */
  static final int FORMAT_VERSION = 6;

  /** The format of cluster version 2. */
  static final int CLUSTER_VERSION_2_FORMAT_VERSION = 5;

  /** The format of cluster version 1, once the metadata has held a snapshot or a restored table. */
  static final int SNAPSHOT_FORMAT_VERSION = 4;

  /** The format of cluster version 1 until then. */
  static final int BASE_FORMAT_VERSION = 3;

  private MetadataCodec() {}

  /** The result's byte fields share the memory of {@code value}. */
  public static <T> T decode(Parser<T> parser, ByteString value) {
    try {
      CodedInputStream input = value.newCodedInput();
      input.enableAliasing(true);
      T record = parser.parseFrom(input);
      input.checkLastTagWas(0);
      return record;
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(
          "a metadata record of " + value.size() + " bytes is corrupt", e);
    }
  }

  /** Returns the values whose key starts with {@code prefix}, in ascending order of ID. */
  public static List<ByteString> selectValues(Map<String, ByteString> entries, String prefix) {
    // Decimal IDs sort numerically by length, then by digits.
    Comparator<String> keyOrder =
        Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());
    return entries.entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(prefix))
        .sorted(Map.Entry.comparingByKey(keyOrder))
        .map(Map.Entry::getValue)
        .toList();
  }

  static ClusterRecord decodeCluster(ByteString value) {
    ClusterRecord cluster = decode(ClusterRecord.parser(), value);
    checkState(
        cluster.getFormatVersion() >= 1 && cluster.getFormatVersion() <= FORMAT_VERSION,
        "the metadata has format_version=%s, but this release reads only versions 1 to %s",
        cluster.getFormatVersion(),
        FORMAT_VERSION);
    return cluster;
  }
}
