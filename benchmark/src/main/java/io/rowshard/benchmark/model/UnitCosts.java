package io.rowshard.benchmark.model;

/** The sizes and CPU times of the benchmark's rows. journal/compaction.md has their sources. */
final class UnitCosts {
  /** A put in a run, before compression. */
  static final double ROW_BYTES = 1_100;

  /** A write in the log, as the mean over all kinds. */
  static final double LOG_BYTES = 1_150;

  static final double IDEMPOTENCY_KEY_BYTES = 70;
  static final double FLUSH_COMPRESSION = 445 / ROW_BYTES;
  static final double MERGE_COMPRESSION = 318 / ROW_BYTES;
  static final double INDEX_BYTES_PER_ROW = 5;
  static final double FILTER_BYTES_PER_KEY = 2;

  /** A row's cost in a new cluster on the machine that gave the following times. */
  static final double NEW_CLUSTER_MICROS = 57;

  /** Creating, listing and deleting a file on three machines, with a flush's checkpoint. */
  static final double FILE_MICROS = 1_750;

  /** Reading and merging {@link #ROW_BYTES}, and writing them to three machines. */
  static final double MERGE_MICROS = 7;

  /** The part of {@link #MERGE_MICROS} that copying a compressed block saves. */
  static final double COMPRESSION_MICROS = 2;

  static final double RUN_READ_MICROS = 350;
  static final double SCRUB_MICROS_PER_BYTE = 0.6 / 1_024;

  private UnitCosts() {}
}
