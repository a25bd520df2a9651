package io.rowshard.storage.run;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.Slice;
import java.io.File;
import java.io.IOException;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/** The compression of a section's payload. Thread-safe. */
public enum Codec {
  NONE(0),
  LZ4(1),
  ZSTD(2);

  private static final int MAX_LZ4_RATIO = 255;
  private static final int ZSTD_LEVEL = 1;

  private static final LZ4Compressor LZ4_COMPRESSOR = LZ4Factory.fastestInstance().fastCompressor();
  private static final LZ4SafeDecompressor LZ4_DECOMPRESSOR =
      LZ4Factory.fastestInstance().safeDecompressor();

  // A context holds native memory, so a pool, unlike a thread local, leaks none when a thread ends.
  private static final Queue<ZstdCompressCtx> IDLE_COMPRESSORS = new ConcurrentLinkedQueue<>();
  private static final Queue<ZstdDecompressCtx> IDLE_DECOMPRESSORS = new ConcurrentLinkedQueue<>();

  final byte id;

  Codec(int id) {
    this.id = (byte) id;
  }

  /**
   * Loads zstd, which has no Java fallback, so that a server fails at its start and not in its
   * first merge. The library is unpacked in the temporary directory, or else in {@code
   * fallbackDirectory}.
   */
  public static void loadNativeLibrary(File fallbackDirectory) throws IOException {
    try {
      Native.load();
    } catch (LinkageError firstFailure) {
      try {
        Native.load(fallbackDirectory);
      } catch (LinkageError e) {
        throw new IOException(
            "cannot load the zstd library from java.io.tmpdir=%s or from %s; one must be writable and not mounted noexec: %s"
                .formatted(System.getProperty("java.io.tmpdir"), fallbackDirectory, e.getMessage()),
            e);
      }
    }
  }

  static Codec fromId(int id) throws IOException {
    return switch (id) {
      case 0 -> NONE;
      case 1 -> LZ4;
      case 2 -> ZSTD;
      default -> throw new IOException("section has invalid codec " + id);
    };
  }

  /** Appends the compressed form of {@code raw} to {@code target}. */
  void compress(Slice raw, ByteBuilder target) {
    switch (this) {
      case NONE -> target.append(raw);
      case LZ4 -> compressLz4(raw, target);
      case ZSTD -> compressZstd(raw, target);
    }
  }

  private static void compressLz4(Slice raw, ByteBuilder target) {
    int maxLength = LZ4_COMPRESSOR.maxCompressedLength(raw.getLength());
    int offset = target.extend(maxLength);
    int length =
        LZ4_COMPRESSOR.compress(
            raw.getArray(), raw.getOffset(), raw.getLength(), target.getArray(), offset, maxLength);
    target.truncate(offset + length);
  }

  private static void compressZstd(Slice raw, ByteBuilder target) {
    int maxLength = Math.toIntExact(Zstd.compressBound(raw.getLength()));
    int offset = target.extend(maxLength);
    ZstdCompressCtx context =
        Objects.requireNonNullElseGet(IDLE_COMPRESSORS.poll(), ZstdCompressCtx::new);
    try {
      // Not in a lambda of the pool: the simulation's work count would depend on earlier seeds.
      context.setLevel(ZSTD_LEVEL);
      int length =
          context.compressByteArray(
              target.getArray(),
              offset,
              maxLength,
              raw.getArray(),
              raw.getOffset(),
              raw.getLength());
      target.truncate(offset + length);
    } finally {
      IDLE_COMPRESSORS.add(context);
    }
  }

  /** Returns whether {@code payload} may decompress to {@code rawLength} bytes. */
  boolean isPlausibleLength(Slice payload, int rawLength) {
    return switch (this) {
      case NONE -> rawLength == payload.getLength();
      case LZ4 -> rawLength > 0 && rawLength <= (long) payload.getLength() * MAX_LZ4_RATIO;
      case ZSTD ->
          rawLength > 0
              && !payload.isEmpty()
              && rawLength
                  == Zstd.getFrameContentSize(
                      payload.getArray(), payload.getOffset(), payload.getLength());
    };
  }

  /** Writes the {@code rawLength} bytes of {@code payload} to the start of {@code target}. */
  void decompress(Slice payload, byte[] target, int rawLength) throws IOException {
    int actualLength;
    try {
      actualLength =
          switch (this) {
            case NONE -> {
              System.arraycopy(payload.getArray(), payload.getOffset(), target, 0, rawLength);
              yield rawLength;
            }
            case LZ4 ->
                LZ4_DECOMPRESSOR.decompress(
                    payload.getArray(),
                    payload.getOffset(),
                    payload.getLength(),
                    target,
                    0,
                    rawLength);
            case ZSTD -> decompressZstd(payload, target, rawLength);
          };
    } catch (LZ4Exception | ZstdException e) {
      throw new IOException("section is not valid " + this, e);
    }
    if (actualLength != rawLength) {
      throw new IOException("section holds " + actualLength + " bytes, expected " + rawLength);
    }
  }

  private static int decompressZstd(Slice payload, byte[] target, int rawLength) {
    ZstdDecompressCtx context =
        Objects.requireNonNullElseGet(IDLE_DECOMPRESSORS.poll(), ZstdDecompressCtx::new);
    try {
      return context.decompressByteArray(
          target, 0, rawLength, payload.getArray(), payload.getOffset(), payload.getLength());
    } finally {
      IDLE_DECOMPRESSORS.add(context);
    }
  }
}
