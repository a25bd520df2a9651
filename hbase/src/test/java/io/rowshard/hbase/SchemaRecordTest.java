package io.rowshard.hbase;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.HexFormat;
import java.util.Map;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.util.Bytes;
import org.junit.jupiter.api.Test;

final class SchemaRecordTest {
  private static final TableName NAME = TableName.valueOf("t");

  /** Later releases must read this example. */
  private static final String VERSION_3_HEX =
      "0301"
          + "00000017504255460a0c0a0764656661756c741201741a030a0166"
          + "0000000100000001670000000000000007"
          + "0000000200000000000000070000000000000009";

  @Test
  void readsAndWritesFormatVersion3() {
    SchemaRecord record = SchemaRecord.decodeRecord(NAME, HexFormat.of().parseHex(VERSION_3_HEX));

    assertThat(record.schema().disabled()).isTrue();
    assertThat(record.schema().requireDescriptor().getColumnFamilyNames())
        .containsExactly(Bytes.toBytes("f"));
    assertThat(record.schema().deletionIdsByFamily())
        .isEqualTo(Map.of(new Bytes(Bytes.toBytes("g")), 7L));
    assertThat(record.changeIds()).containsExactly(7L, 9L);
    assertThat(SchemaRecord.decodeRecord(NAME, record.encodeRecord())).isEqualTo(record);
  }

  @Test
  void namesAnUnknownFormatVersion() {
    assertThatThrownBy(() -> SchemaRecord.decodeRecord(NAME, new byte[] {4}))
        .hasMessageContaining("format_version=4");
  }

  @Test
  void neverDeniesAChangeThatHasLeftTheHistory() throws IOException {
    Schema schema = new Schema(NAME, null, false);
    SchemaRecord base = new SchemaRecord(schema).createSuccessor(schema, 0);
    SchemaRecord current = base;
    for (long changeId = 1; changeId <= 32; changeId++) {
      assertThat(current.includesChange(base, changeId)).isFalse();
      current = current.createSuccessor(schema, changeId);
      assertThat(current.includesChange(base, 1)).isTrue();
    }
    SchemaRecord latest = current.createSuccessor(schema, 33);
    assertThatThrownBy(() -> latest.includesChange(base, 1))
        .hasMessageContaining("may have taken effect");
  }
}
