package io.rowshard.coordinator.service;

import com.google.common.base.Ascii;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.ReplicaCommand;
import io.rowshard.runtime.PeerIdentity;
import java.nio.charset.StandardCharsets;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs who requested each administrative change. A command is logged unless it is exempted here.
 */
final class AuditLog {
  private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);
  private static final int MAX_COMMAND_LENGTH = 2000;

  private AuditLog() {}

  static void recordCommand(AdminRequest request, PeerIdentity peer) {
    ReplicaCommand replicaCommand = request.getReplicaCommand();
    if (request.hasDescribeRanges()
        || request.hasListSnapshots()
        || request
            .getBackupCommand()
            .hasImportRange() // The restore's first and last steps suffice.
        || replicaCommand.hasWaitUntilReplicated()
        || replicaCommand.hasListAcceptedLosses()) {
      return;
    }
    boolean isForwarded =
        peer.role() == PeerIdentity.Role.NODE && !request.getCallerName().isEmpty();
    String caller = isForwarded ? request.getCallerName() : peer.name();
    AdminRequest.Builder command = request.toBuilder().clearCallerName().clearBaseMapVersion();
    redactFields(command);
    LOG.info(
        "Administrative command: caller=\"{}\" {}",
        TextFormat.escapeBytes(caller.getBytes(StandardCharsets.UTF_8)),
        Ascii.truncate(
            TextFormat.printer().emittingSingleLine(true).printToString(command).strip(),
            MAX_COMMAND_LENGTH,
            "..."));
  }

  /** Clears secrets, and row keys, which must not outlive their erasure in a log. */
  private static void redactFields(Message.Builder message) {
    for (FieldDescriptor field : message.getAllFields().keySet()) {
      boolean isMessage = field.getType() == FieldDescriptor.Type.MESSAGE;
      if (field.getOptions().getDebugRedact()) {
        message.clearField(field);
      } else if (isMessage && !field.isRepeated()) {
        redactFields(message.getFieldBuilder(field));
      } else if (isMessage || field.getType() == FieldDescriptor.Type.BYTES) {
        message.clearField(field);
      }
    }
  }
}
