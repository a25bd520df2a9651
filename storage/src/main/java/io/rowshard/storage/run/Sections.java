package io.rowshard.storage.run;

import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.Bytes;
import io.rowshard.storage.entry.EntryCursor;
import io.rowshard.storage.entry.Slice;
import java.io.IOException;
import java.util.zip.CRC32C;

/**
 * The envelope of each part of a run: {@code crc32c:u32 formatVersion:u8 codec:u8 rawLength:u32
 * payload}. The checksum covers everything after it.
 */
public final class Sections {
  static final int FORMAT_VERSION = 4;

  private static final int OLDEST_FORMAT_VERSION = 1;
  private static final int VERSION_OFFSET = 4;
  private static final int CODEC_OFFSET = 5;
  private static final int RAW_LENGTH_OFFSET = 6;
  static final int HEADER_BYTES = 10;

  private Sections() {}

  /**
   * Replaces the contents of {@code target} with a section that holds {@code raw}, compressed if
   * {@code codec} saves an eighth.
   */
  public static void encode(Slice raw, Codec codec, ByteBuilder target) {
    target.clear().extend(HEADER_BYTES);
    codec.compress(raw, target);
    boolean isCompressed =
        target.getLength() - HEADER_BYTES < raw.getLength() - raw.getLength() / 8;
    if (!isCompressed) {
      target.truncate(HEADER_BYTES);
      target.append(raw);
    }
    byte[] section = target.getArray();
    section[VERSION_OFFSET] = FORMAT_VERSION;
    section[CODEC_OFFSET] = (isCompressed ? codec : Codec.NONE).id;
    Bytes.setInt(section, RAW_LENGTH_OFFSET, raw.getLength());
    Bytes.setInt(section, 0, computeChecksum(section, 0, target.getLength()));
  }

  static boolean hasCodec(Slice section, Codec codec) {
    return section.getArray()[section.getOffset() + CODEC_OFFSET] == codec.id;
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
    Codec codec = Codec.fromId(array[offset + CODEC_OFFSET]);
    int rawLength = Bytes.getInt(array, offset + RAW_LENGTH_OFFSET);
    if (!codec.isPlausibleLength(slicePayload(array, offset, length), rawLength)) {
      throw new IOException("section of codec " + codec + " has invalid rawLength " + rawLength);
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
    Codec.fromId(array[offset + CODEC_OFFSET])
        .decompress(
            slicePayload(array, offset, length),
            target,
            Bytes.getInt(array, offset + RAW_LENGTH_OFFSET));
  }

  private static Slice slicePayload(byte[] array, int offset, int length) {
    return new Slice().wrap(array, offset + HEADER_BYTES, length - HEADER_BYTES);
  }

  /** Replaces the contents of {@code target} with a data block whose framing has been checked. */
  static void decodeBlock(byte[] array, int offset, int length, ByteBuilder target)
      throws IOException {
    target.clear().extend(verifyChecksum(array, offset, length));
    decode(array, offset, length, target.getArray());
    EntryCursor.prepareBlock(target.getArray(), target.getLength());
  }

  /** Verifies a section and returns its contents. */
  public static byte[] decode(byte[] array, int offset, int length) throws IOException {
    byte[] raw = new byte[verifyChecksum(array, offset, length)];
    decode(array, offset, length, raw);
    return raw;
  }

  private static int computeChecksum(byte[] array, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(array, offset + VERSION_OFFSET, length - VERSION_OFFSET);
    return (int) checksum.getValue();
  }
}
