package io.rowshard.storage.run;

import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.Bytes;
import io.rowshard.storage.entry.EntryCursor;
import io.rowshard.storage.entry.Slice;
import java.io.IOException;
import java.util.zip.CRC32C;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/**
 * The envelope of each part of a run: {@code crc32c:u32 formatVersion:u8 codec:u8 rawLength:u32
 * payload}. The checksum covers everything after it.
 */
final class Sections {
  static final int FORMAT_VERSION = 2;

  private static final int OLDEST_FORMAT_VERSION = 1;
  private static final int VERSION_OFFSET = 4;
  private static final int CODEC_OFFSET = 5;
  private static final int RAW_LENGTH_OFFSET = 6;
  private static final int HEADER_BYTES = 10;
  private static final byte CODEC_NONE = 0;
  private static final byte CODEC_LZ4 = 1;
  private static final int MAX_LZ4_RATIO = 255;

  private static final LZ4Compressor COMPRESSOR = LZ4Factory.fastestInstance().fastCompressor();
  private static final LZ4SafeDecompressor DECOMPRESSOR =
      LZ4Factory.fastestInstance().safeDecompressor();

  private Sections() {}

  /** Replaces the contents of {@code target} with a section that holds {@code raw}. */
  static void encode(Slice raw, ByteBuilder target) {
    int maxLength = COMPRESSOR.maxCompressedLength(raw.getLength());
    target.clear().extend(HEADER_BYTES + maxLength);
    int compressedLength =
        COMPRESSOR.compress(
            raw.getArray(),
            raw.getOffset(),
            raw.getLength(),
            target.getArray(),
            HEADER_BYTES,
            maxLength);
    boolean isCompressed = compressedLength < raw.getLength() - raw.getLength() / 8;
    if (isCompressed) {
      target.truncate(HEADER_BYTES + compressedLength);
    } else {
      target.truncate(HEADER_BYTES);
      target.append(raw);
    }
    byte[] section = target.getArray();
    section[VERSION_OFFSET] = FORMAT_VERSION;
    section[CODEC_OFFSET] = isCompressed ? CODEC_LZ4 : CODEC_NONE;
    Bytes.setInt(section, RAW_LENGTH_OFFSET, raw.getLength());
    Bytes.setInt(section, 0, computeChecksum(section, 0, target.getLength()));
  }

  /** Returns the unverified length of the contents of the section that starts {@code array}. */
  static int peekRawLength(byte[] array) {
    return array.length < HEADER_BYTES ? 0 : Bytes.getInt(array, RAW_LENGTH_OFFSET);
  }

  /** Verifies a section, and returns the length of its contents. */
  private static int verifyChecksum(byte[] array, int offset, int length) throws IOException {
    if (length < HEADER_BYTES
        || Bytes.getInt(array, offset) != computeChecksum(array, offset, length)) {
      throw new IOException("section of " + length + " bytes has a wrong checksum");
    }
    checkFormatVersion(array[offset + VERSION_OFFSET]);
    int codec = array[offset + CODEC_OFFSET];
    int rawLength = Bytes.getInt(array, offset + RAW_LENGTH_OFFSET);
    int payloadLength = length - HEADER_BYTES;
    boolean isPlausible =
        codec == CODEC_LZ4
            ? rawLength > 0 && rawLength <= (long) payloadLength * MAX_LZ4_RATIO
            : codec == CODEC_NONE && rawLength == payloadLength;
    if (!isPlausible) {
      throw new IOException("section has invalid codec " + codec + " or rawLength " + rawLength);
    }
    return rawLength;
  }

  static void checkFormatVersion(int formatVersion) throws IOException {
    if (formatVersion < OLDEST_FORMAT_VERSION || formatVersion > FORMAT_VERSION) {
      throw new IOException(
          "run has format version %d, expected %d to %d"
              .formatted(formatVersion, OLDEST_FORMAT_VERSION, FORMAT_VERSION));
    }
  }

  /** Writes the contents of a verified section to the start of {@code target}. */
  private static void decode(byte[] array, int offset, int length, byte[] target)
      throws IOException {
    int rawLength = Bytes.getInt(array, offset + RAW_LENGTH_OFFSET);
    if (array[offset + CODEC_OFFSET] == CODEC_NONE) {
      System.arraycopy(array, offset + HEADER_BYTES, target, 0, rawLength);
      return;
    }
    try {
      int actualLength =
          DECOMPRESSOR.decompress(
              array, offset + HEADER_BYTES, length - HEADER_BYTES, target, 0, rawLength);
      if (actualLength != rawLength) {
        throw new IOException("section holds " + actualLength + " bytes, expected " + rawLength);
      }
    } catch (LZ4Exception e) {
      throw new IOException("section is not valid LZ4", e);
    }
  }

  /** Replaces the contents of {@code target} with a data block whose framing has been checked. */
  static void decodeBlock(byte[] array, int offset, int length, ByteBuilder target)
      throws IOException {
    target.clear().extend(verifyChecksum(array, offset, length));
    decode(array, offset, length, target.getArray());
    EntryCursor.prepareBlock(target.getArray(), target.getLength());
  }

  /** Verifies a section and returns its contents. */
  static byte[] decode(byte[] section, int length) throws IOException {
    byte[] raw = new byte[verifyChecksum(section, 0, length)];
    decode(section, 0, length, raw);
    return raw;
  }

  private static int computeChecksum(byte[] array, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(array, offset + VERSION_OFFSET, length - VERSION_OFFSET);
    return (int) checksum.getValue();
  }
}
