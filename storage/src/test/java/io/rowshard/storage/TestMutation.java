package io.rowshard.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.primitives.Longs;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.client.CellCursor;
import io.rowshard.protocol.client.MutationType;
import io.rowshard.protocol.client.MutationView;
import io.rowshard.protocol.client.WriteBatch;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** A mutation whose byte strings are Latin-1 text, which sorts as unsigned bytes do. */
record TestMutation(
    MutationType type, String rowKey, SortedMap<String, String> cells, String idempotencyKey) {
  private static TestMutation of(MutationType type, String rowKey, String column, String value) {
    return new TestMutation(type, rowKey, new TreeMap<>(Map.of(column, value)), "");
  }

  static TestMutation put(String rowKey, String column, String value) {
    return of(MutationType.PUT, rowKey, column, value);
  }

  static TestMutation increment(String rowKey, String column, long delta) {
    return of(MutationType.INCREMENT, rowKey, column, encodeLong(delta));
  }

  static TestMutation append(String rowKey, String column, String suffix) {
    return of(MutationType.APPEND, rowKey, column, suffix);
  }

  static TestMutation deleteRow(String rowKey) {
    return new TestMutation(MutationType.DELETE, rowKey, new TreeMap<>(), "");
  }

  TestMutation withIdempotencyKey(String key) {
    return new TestMutation(type, rowKey, cells, key);
  }

  MutationView encode() {
    ByteBuf block = Unpooled.buffer();
    cells.forEach(
        (name, value) ->
            CellCursor.writeHeader(block, name.length(), value.length())
                .writeBytes(toBytes(name))
                .writeBytes(toBytes(value)));
    ByteBuf buffer = Unpooled.buffer();
    MutationView.writePrefix(
        buffer, type, 1, 0, toBytes(rowKey), toBytes(idempotencyKey), block.readableBytes());
    return new MutationView().wrap(buffer.writeBytes(block), 0);
  }

  static WriteBatch createBatch(List<MutationView> mutations) {
    ByteBuf batch =
        Unpooled.buffer().writeLong(1).writeInt(1).writeInt(0).writeInt(mutations.size());
    mutations.forEach(mutation -> batch.writeBytes(mutation.getBuffer(), 0, mutation.getLength()));
    return new WriteBatch(batch);
  }

  static byte[] toBytes(String text) {
    return text.getBytes(ISO_8859_1);
  }

  static String toText(byte[] bytes) {
    return new String(bytes, ISO_8859_1);
  }

  static String encodeLong(long value) {
    return toText(Longs.toByteArray(value));
  }

  static long decodeLong(String value) {
    return Longs.fromByteArray(toBytes(value));
  }
}
