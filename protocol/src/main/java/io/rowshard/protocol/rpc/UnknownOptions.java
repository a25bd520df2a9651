package io.rowshard.protocol.rpc;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.rowshard.protocol.rpc.RpcException.Code;
import java.util.List;

/**
 * Finds the fields of a request that a later release has added. Protobuf would ignore them, and an
 * ignored option, such as a filter or a condition, gives a wrong answer.
 */
final class UnknownOptions {
  /** A field from this number on is a hint, which an older receiver may ignore. */
  private static final int FIRST_HINT_NUMBER = 1000;

  private UnknownOptions() {}

  /** Fails with {@link Code#UNSUPPORTED} if {@code message} has an unknown option at any depth. */
  static void checkMessage(Message message) throws RpcException {
    if (!message.getUnknownFields().isEmpty()) {
      for (int number : message.getUnknownFields().asMap().keySet()) {
        if (number < FIRST_HINT_NUMBER) {
          throw RpcException.createUnsupported(
              "field " + number + " of " + message.getDescriptorForType().getName());
        }
      }
    }
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      if (field.getJavaType() != FieldDescriptor.JavaType.MESSAGE) {
        continue;
      }
      if (field.isRepeated()) {
        for (Object element : (List<?>) message.getField(field)) {
          checkMessage((Message) element);
        }
      } else if (message.hasField(field)) {
        checkMessage((Message) message.getField(field));
      }
    }
  }
}
