package io.rowshard.protocol.cluster;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;

/**
 * A compact encoding of columns of integers, each of which changes little from row to row or
 * follows an earlier column. docs/internals/formats/metadata.md specifies it.
 */
final class IntegerColumns {
  static final int MAX_COLUMN_COUNT = 64;

  private IntegerColumns() {}

  /** All {@code columns} must have the same length. */
  static ByteString encode(long[][] columns) throws IOException {
    ByteString.Output bytes = ByteString.newOutput();
    CodedOutputStream output = CodedOutputStream.newInstance(bytes, 256);
    output.writeUInt32NoTag(columns.length);
    for (int index = 0; index < columns.length; index++) {
      int baseNumber = chooseBase(columns, index);
      output.writeUInt32NoTag(baseNumber);
      long[] differences = computeDifferences(columns, index, baseNumber);
      for (int row = 0; row < differences.length; row++) {
        output.writeSInt64NoTag(differences[row]);
        if (differences[row] == 0) {
          int firstRow = row;
          while (row + 1 < differences.length && differences[row + 1] == 0) {
            row++;
          }
          output.writeUInt32NoTag(row - firstRow);
        }
      }
    }
    output.flush();
    return bytes.toByteString();
  }

  static long[][] decode(ByteString bytes, int rowCount) throws IOException {
    CodedInputStream input = bytes.newCodedInput();
    long[][] columns = new long[readAtMost(input, "columnCount", MAX_COLUMN_COUNT)][rowCount];
    for (int index = 0; index < columns.length; index++) {
      int baseNumber = readAtMost(input, "baseNumber", index);
      long offset = 0;
      int zeroCount = 0;
      for (int row = 0; row < rowCount; row++) {
        if (zeroCount > 0) {
          zeroCount--;
        } else {
          long difference = input.readSInt64();
          offset += difference;
          zeroCount = difference == 0 ? readAtMost(input, "zeroCount", rowCount - row - 1) : 0;
        }
        columns[index][row] = getBase(columns, baseNumber, row) + offset;
      }
    }
    return columns;
  }

  /** Reads an unsigned varint, and fails if it exceeds {@code maxValue}. */
  static int readAtMost(CodedInputStream input, String name, int maxValue) throws IOException {
    int value = input.readUInt32();
    if (value < 0 || value > maxValue) {
      throw new InvalidProtocolBufferException(
          "%s=%s exceeds %d".formatted(name, Integer.toUnsignedString(value), maxValue));
    }
    return value;
  }

  /** Returns the base that makes column {@code index} shortest: 0, or an earlier index plus 1. */
  private static int chooseBase(long[][] columns, int index) {
    int bestNumber = 0;
    long bestBytes = Long.MAX_VALUE;
    for (int baseNumber = 0; baseNumber <= index; baseNumber++) {
      long byteCount = 0;
      for (long difference : computeDifferences(columns, index, baseNumber)) {
        byteCount += difference == 0 ? 0 : CodedOutputStream.computeSInt64SizeNoTag(difference);
      }
      if (byteCount < bestBytes) {
        bestNumber = baseNumber;
        bestBytes = byteCount;
      }
    }
    return bestNumber;
  }

  private static long[] computeDifferences(long[][] columns, int index, int baseNumber) {
    long[] differences = new long[columns[index].length];
    long previousOffset = 0;
    for (int row = 0; row < differences.length; row++) {
      long offset = columns[index][row] - getBase(columns, baseNumber, row);
      differences[row] = offset - previousOffset;
      previousOffset = offset;
    }
    return differences;
  }

  private static long getBase(long[][] columns, int baseNumber, int row) {
    return baseNumber == 0 ? 0 : columns[baseNumber - 1][row];
  }
}
