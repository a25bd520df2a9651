package io.rowshard.testing.history;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.luben.zstd.ZstdInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;

/**
 * Finds numbered secrets in a file, compressed or not. It follows {@code docs/internals/formats}
 * instead of using the product's readers, so it also decodes stale frames, recycled files and
 * partial runs.
 */
public final class SecretSearch {
  private static final Pattern SECRET = Pattern.compile("secret<([0-9]{1,9}):\\1>");
  private static final int BLOCK_BYTES = 4096;
  private static final int FRAME_MAGIC = 0x52534C02;
  private static final int FRAME_HEADER_BYTES = 40;
  private static final int RUN_MAGIC = 0x52535201;
  private static final int RUN_CONTENT_BYTES = 4088;
  private static final int SECTION_HEADER_BYTES = 10;
  private static final int MAX_RAW_BYTES = 48 << 20;
  private static final short LZ4_SECTION = 0x0401;
  private static final short ZSTD_SECTION = 0x0402;

  private SecretSearch() {}

  /** The index is repeated, so that a flipped bit does not turn one secret into another. */
  public static byte[] createSecret(int index) {
    return ("secret<" + index + ":" + index + ">").getBytes(ISO_8859_1);
  }

  /** Returns the indexes of the secrets in {@code file}. */
  public static Set<Integer> findSecrets(byte[] file) {
    List<byte[]> parts = new ArrayList<>(List.of(file));
    ByteBuffer blocks = ByteBuffer.wrap(file);
    ByteBuffer run = ByteBuffer.allocate(file.length);
    for (int offset = 0; offset + BLOCK_BYTES <= file.length; offset += BLOCK_BYTES) {
      if (blocks.getInt(offset + RUN_CONTENT_BYTES) == RUN_MAGIC) {
        run.put(file, offset, RUN_CONTENT_BYTES);
      } else if (blocks.getInt(offset) == FRAME_MAGIC) {
        parts.add(decompressLz4(file, offset + FRAME_HEADER_BYTES));
      }
    }
    parts.add(run.array());
    // Only an index has the bounds of a section, so each offset is tried.
    for (int offset = 0; offset + SECTION_HEADER_BYTES < run.position(); offset++) {
      if (run.getShort(offset) == LZ4_SECTION) {
        parts.add(decompressLz4(run.array(), offset + Short.BYTES));
      } else if (run.getShort(offset) == ZSTD_SECTION) {
        parts.add(decompressZstd(run.array(), offset + Short.BYTES));
      }
    }
    Set<Integer> indexes = new TreeSet<>();
    for (byte[] part : parts) {
      SECRET
          .matcher(new String(part, ISO_8859_1))
          .results()
          .forEach(match -> indexes.add(Integer.valueOf(match.group(1))));
    }
    return indexes;
  }

  /** Decodes {@code rawLength:u32 block}. The output before an error is kept. */
  private static byte[] decompressLz4(byte[] source, int offset) {
    byte[] raw = allocateOutput(source, offset);
    try {
      LZ4Factory.safeInstance()
          .fastDecompressor()
          .decompress(source, offset + Integer.BYTES, raw, 0, raw.length);
    } catch (LZ4Exception | IndexOutOfBoundsException e) {
      // The block is truncated or overwritten, or the header was a coincidence.
    }
    return raw;
  }

  /** Decodes {@code rawLength:u32 frame}. */
  private static byte[] decompressZstd(byte[] source, int offset) {
    byte[] raw = allocateOutput(source, offset);
    int frameOffset = offset + Integer.BYTES;
    try (InputStream frame =
        new ZstdInputStream(
            new ByteArrayInputStream(source, frameOffset, source.length - frameOffset))) {
      return Arrays.copyOf(raw, frame.readNBytes(raw, 0, raw.length));
    } catch (IOException e) {
      return raw; // As for LZ4.
    }
  }

  private static byte[] allocateOutput(byte[] source, int offset) {
    int rawBytes = ByteBuffer.wrap(source).getInt(offset);
    return new byte[rawBytes < 0 || rawBytes > MAX_RAW_BYTES ? 0 : rawBytes];
  }
}
