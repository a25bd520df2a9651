package io.rowshard.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.primitives.Longs;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.client.CellCursor;
import io.rowshard.protocol.client.CompoundMutation;
import io.rowshard.protocol.client.MutationType;
import io.rowshard.protocol.client.MutationView;
import io.rowshard.protocol.client.WriteBatch;
import io.rowshard.protocol.client.WriteRequest;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A mutation whose byte strings are Latin-1 text, which sorts as unsigned bytes do. */
record TestMutation(
    MutationType type,
    String rowKey,
    SortedMap<String, String> cells,
    String idempotencyKey,
    long eventTimeMillis,
    @Nullable CompoundMutation compound) {
  /** Late enough that no timestamp is too far ahead of it. */
  private static final long DEADLINE_MILLIS = Long.MAX_VALUE / 2;

  TestMutation(
      MutationType type, String rowKey, SortedMap<String, String> cells, String idempotencyKey) {
    this(type, rowKey, cells, idempotencyKey, MutationView.NO_TIMESTAMP, null);
  }

  static TestMutation of(String rowKey, CompoundMutation compound) {
    return new TestMutation(
        MutationType.COMPOUND, rowKey, new TreeMap<>(), "", MutationView.NO_TIMESTAMP, compound);
  }

  static TestMutation put(String rowKey, String column, long timestampMillis, String value) {
    return of(MutationType.TIMESTAMPED_PUT, rowKey, column, encodeLong(timestampMillis) + value);
  }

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
    return withIdempotencyKey(key, MutationView.NO_TIMESTAMP);
  }

  TestMutation withIdempotencyKey(String key, long keyEventMillis) {
    return new TestMutation(type, rowKey, cells, key, keyEventMillis, compound);
  }

  ByteBuf encodeBody() {
    ByteBuf block = Unpooled.buffer();
    if (compound != null) {
      compound.encode(block);
    }
    cells.forEach(
        (name, value) ->
            CellCursor.writeHeader(block, name.length(), value.length())
                .writeBytes(toBytes(name))
                .writeBytes(toBytes(value)));
    return block;
  }

  MutationView encode() {
    ByteBuf block = encodeBody();
    ByteBuf buffer = Unpooled.buffer();
    MutationView.writePrefix(
        buffer,
        type,
        1,
        DEADLINE_MILLIS,
        toBytes(rowKey),
        toBytes(idempotencyKey),
        eventTimeMillis,
        block.readableBytes());
    return new MutationView().wrap(buffer.writeBytes(block), 0);
  }

  static WriteBatch createBatch(List<MutationView> mutations) {
    ByteBuf batch = Unpooled.buffer();
    WriteRequest.writeBatchHeader(batch, 1, 1, 0, mutations.size());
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
