package io.rowshard.storage.memtable;

import io.rowshard.protocol.Limits;
import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.Bytes;
import io.rowshard.storage.entry.EntrySource.Status;
import io.rowshard.storage.entry.FragmentSource;
import io.rowshard.storage.entry.SeekableVersion;
import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.entry.Version;
import io.rowshard.storage.entry.VersionMerger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Merges a chain a few columns at a time, so that the heap never holds the whole row. The memtable
 * must be retained until the last fragment.
 */
final class ChainFragmentSource implements FragmentSource {
  private final VersionChain chain;
  private final int fragmentBytes;

  /** Newest first. Empty before the first fragment. */
  private final List<Input> inputs = new ArrayList<>();

  /** The inputs that have a cell. */
  private final PriorityQueue<Input> readyInputs =
      new PriorityQueue<>(
          Comparator.comparing((Input input) -> input.column, Slice::compare)
              .thenComparingInt(input -> input.age));

  private Slice fragment = new Slice();

  /** A fragment ends with the column at which its input reaches {@code fragmentBytes}. */
  ChainFragmentSource(VersionChain chain, int fragmentBytes) {
    this.chain = chain;
    this.fragmentBytes = fragmentBytes;
  }

  /** The sizes of the cells are unknown, and all versions may be guarded cells of one column. */
  @Override
  public Footprint getFootprint() {
    return new Footprint(
        chain.byteCount(), chain.byteCount(), Math.min(chain.byteCount(), Limits.MAX_CELL_BYTES));
  }

  @Override
  public Status next() {
    fragment = new Slice();
    if (inputs.isEmpty()) {
      for (SeekableVersion version : chain.memtable().listVersions(chain.headAddress())) {
        inputs.add(new Input(version, inputs.size()));
      }
      inputs.forEach(this::advanceInput);
    } else if (readyInputs.isEmpty()) {
      return Status.EXHAUSTED;
    }
    for (long copiedBytes = 0; copiedBytes < fragmentBytes && !readyInputs.isEmpty(); ) {
      copiedBytes += copyColumn();
    }
    // Versions without a cell take part too, so that every fragment has the header of the whole.
    List<Slice> versions = inputs.stream().map(Input::takeCopy).toList();
    Slice merged = new VersionMerger().merge(versions, VersionMerger.Mode.PARTIAL, Long.MIN_VALUE);
    fragment = merged == null ? versions.get(0) : merged;
    return Status.READY;
  }

  /** Copies the cells of the least column that no newer one overwrites, and returns their size. */
  private long copyColumn() {
    byte[] column = readyInputs.element().column.toByteArray();
    long copiedBytes = 0;
    boolean isNeeded = true;
    while (!readyInputs.isEmpty() && readyInputs.element().column.compare(column) == 0) {
      Input input = readyInputs.remove();
      if (isNeeded) {
        copiedBytes += input.copyCell();
        isNeeded = input.dependsOnOlderCell();
      }
      advanceInput(input);
    }
    return copiedBytes;
  }

  private void advanceInput(Input input) {
    if (input.readNextCell()) {
      readyInputs.add(input);
    }
  }

  @Override
  public Slice getFragment() {
    return fragment;
  }

  /** One version, positioned at a cell. Age 0 is the newest. */
  private static final class Input {
    final int age;
    final Slice column = new Slice();
    private final SeekableVersion version;

    /** The current cell without its value. */
    private final ByteBuilder cellPrefix = new ByteBuilder();

    /** The version's header, and its cells for the next fragment. */
    private ByteBuilder copy;

    private int cellOffset = Version.HEADER_BYTES;
    private int cellBytes;
    private int flagsAndNameLength;

    Input(SeekableVersion version, int age) {
      this.version = version;
      this.age = age;
      copy = copyHeader(version);
    }

    private static ByteBuilder copyHeader(SeekableVersion version) {
      ByteBuilder header = new ByteBuilder();
      version.copyTo(0, Version.HEADER_BYTES, header);
      return header;
    }

    /** Returns false at the end of the version. */
    boolean readNextCell() {
      cellOffset += cellBytes;
      if (cellOffset == version.getLength()) {
        return false;
      }
      version.copyTo(cellOffset, Version.CELL_HEADER_BYTES, cellPrefix.clear());
      flagsAndNameLength = Bytes.getUnsignedShort(cellPrefix.getArray(), 0);
      version.copyTo(
          cellOffset + Version.CELL_HEADER_BYTES,
          Version.getBytesBeforeValue(flagsAndNameLength),
          cellPrefix);
      cellBytes = cellPrefix.getLength() + Bytes.getInt(cellPrefix.getArray(), Short.BYTES);
      cellPrefix.slice(
          cellPrefix.getLength() - (flagsAndNameLength & Version.NAME_LENGTH_MASK), column);
      return true;
    }

    boolean dependsOnOlderCell() {
      return (flagsAndNameLength & (Version.CELL_GUARDED | Version.CELL_SUFFIX)) != 0;
    }

    /** Returns the size of the cell. */
    int copyCell() {
      version.copyTo(cellOffset, cellBytes, copy);
      return cellBytes;
    }

    Slice takeCopy() {
      Slice taken = copy.slice(0, new Slice());
      copy = copyHeader(version);
      return taken;
    }
  }
}
