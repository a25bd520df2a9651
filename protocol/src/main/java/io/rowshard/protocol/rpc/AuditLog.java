package io.rowshard.protocol.rpc;

import com.google.common.base.Ascii;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import com.google.protobuf.UnknownFieldSet;
import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.ReplicaCommand;
import io.rowshard.runtime.PeerIdentity;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs who requested each administrative change. A command is logged unless it is exempted here.
 */
public final class AuditLog {
  private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);
  private static final int MAX_COMMAND_LENGTH = 2000;
  private static final int MAX_REFUSED_REQUEST_BYTES = 8 << 10;

  private AuditLog() {}

  /** Logs a command at the active coordinator. */
  public static void recordCommand(AdminRequest request, PeerIdentity peer) {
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
    logCommand(
        caller,
        formatRequest(
            request.toBuilder().clearCallerName().clearBaseMapVersion().clearCommandId()));
  }

  /** Logs a call that a node serves without the active coordinator. */
  public static <Q extends Message> void recordCall(
      Method<Q, ?> method, Q request, PeerIdentity caller) {
    logCommand(caller.name(), formatCall(method, request));
  }

  /**
   * Logs a call for which the caller lacks the role. {@code refusalCount} counts those of its
   * connection.
   */
  static void recordRefusal(
      Method<?, ?> method, ByteBuf body, PeerIdentity caller, long refusalCount) {
    logCommand(
        caller.name(),
        "refused role=%s refusal_count=%d %s"
            .formatted(caller.role(), refusalCount, formatRefusedCall(method, body)));
  }

  private static String formatRefusedCall(Method<?, ?> method, ByteBuf body) {
    try {
      return method.requiredRole() == PeerIdentity.Role.ADMIN
              && body.readableBytes() <= MAX_REFUSED_REQUEST_BYTES
              && method.requestCodec().decode(body) instanceof Message request
          ? formatCall(method, request)
          : method.name();
    } catch (IOException e) {
      return method.name() + " (malformed)";
    }
  }

  private static String formatCall(Method<?, ?> method, Message request) {
    return method.name() + " { " + formatRequest(request.toBuilder()) + " }";
  }

  private static String formatRequest(Message.Builder request) {
    redactFields(request);
    return Ascii.truncate(
        TextFormat.printer().emittingSingleLine(true).printToString(request).strip(),
        MAX_COMMAND_LENGTH,
        "...");
  }

  private static void logCommand(String callerName, String command) {
    LOG.info(
        "Administrative command: caller=\"{}\" {}",
        TextFormat.escapeBytes(callerName.getBytes(StandardCharsets.UTF_8)),
        command);
  }

  /** Clears secrets, and row keys, which must not outlive their erasure in a log. */
  private static void redactFields(Message.Builder message) {
    message.setUnknownFields(UnknownFieldSet.getDefaultInstance());
    for (FieldDescriptor field : message.getAllFields().keySet()) {
      boolean isMessage = field.getType() == FieldDescriptor.Type.MESSAGE;
      if (field.getOptions().getDebugRedact()) {
        message.clearField(field);
      } else if (isMessage && !field.isRepeated()) {
        redactFields(message.getFieldBuilder(field));
      } else if ((isMessage && !field.isMapField())
          || field.getType() == FieldDescriptor.Type.BYTES) {
        message.clearField(field);
      }
    }
  }
}
