package io.rowshard.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.rowshard.protocol.proto.BackupManifest;
import io.rowshard.protocol.proto.ClusterRecord;
import io.rowshard.protocol.proto.CommandHistoryRecord;
import io.rowshard.protocol.proto.FinalRecordList;
import io.rowshard.protocol.proto.LogInfo;
import io.rowshard.protocol.proto.LossReport;
import io.rowshard.protocol.proto.PrunedTableNames;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.proto.RegistrationRecord;
import io.rowshard.protocol.proto.RunClaim;
import io.rowshard.protocol.proto.RunFooter;
import io.rowshard.protocol.proto.RunSample;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.proto.TableRecord;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** A new number or type for a stored protobuf field would silently reset its stored values. */
final class StoredFieldsTest {
  private static final List<Descriptor> STORED_MESSAGES =
      List.of(
          BackupManifest.getDescriptor(),
          ClusterRecord.getDescriptor(),
          CommandHistoryRecord.getDescriptor(),
          FinalRecordList.getDescriptor(),
          LogInfo.getDescriptor(),
          LossReport.getDescriptor(),
          PrunedTableNames.getDescriptor(),
          RangeRecord.getDescriptor(),
          RegistrationRecord.getDescriptor(),
          RunClaim.getDescriptor(),
          RunFooter.getDescriptor(),
          RunSample.getDescriptor(),
          ServerInfo.getDescriptor(),
          TableRecord.getDescriptor());

  @Test
  void storedFieldsKeepTheirNumbersAndTypes() throws IOException {
    Set<String> declarations = new TreeSet<>();
    STORED_MESSAGES.forEach(message -> collectDeclarations(message, declarations));

    assertThat(declarations)
        .as("add each new field to stored-fields.txt, and never change a number or type in it")
        .containsExactlyInAnyOrderElementsOf(
            Resources.readLines(Resources.getResource("stored-fields.txt"), UTF_8));
  }

  /** Adds a line for each field and enum value that {@code message} can contain. */
  private static void collectDeclarations(Descriptor message, Set<String> declarations) {
    for (FieldDescriptor field : message.getFields()) {
      String type =
          switch (field.getType()) {
            case MESSAGE -> field.getMessageType().getName();
            case ENUM -> field.getEnumType().getName();
            default -> field.getType().name();
          };
      String label = field.isRepeated() ? "repeated " : field.hasPresence() ? "optional " : "";
      boolean isNew =
          declarations.add(
              "%s = %s %s%s".formatted(field.getFullName(), field.getNumber(), label, type));
      if (isNew && field.getType() == FieldDescriptor.Type.MESSAGE) {
        collectDeclarations(field.getMessageType(), declarations);
      } else if (field.getType() == FieldDescriptor.Type.ENUM) {
        field
            .getEnumType()
            .getValues()
            .forEach(value -> declarations.add(value.getFullName() + " = " + value.getNumber()));
      }
    }
  }
}
