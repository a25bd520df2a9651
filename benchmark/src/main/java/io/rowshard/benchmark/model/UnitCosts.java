package io.rowshard.benchmark.model;

/**
 * The sizes and CPU times of the benchmark's rows. journal/design/storage/compaction.md has their
 * sources.
 */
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

  /** The part of {@link #NEW_CLUSTER_MICROS} in the benchmark's final flush. */
  static final double FINAL_FLUSH_MICROS = 1.5;

  /** The part of {@link #NEW_CLUSTER_MICROS} in the compilers. */
  static final double COMPILATION_MICROS = 3.5;

  /** The further garbage collection for each row once the caches are full. */
  static final double COLLECTION_MICROS = 2;

  /** Creating and listing a file on three machines, with a flush's checkpoint. */
  static final double FILE_CREATION_MICROS = 2_600;

  /** Deleting it, and the later creations' search for a free inode. */
  static final double FILE_DELETION_MICROS = 1_100;

  /** Reading and merging {@link #ROW_BYTES}, and writing them to three machines. */
  static final double MERGE_MICROS = 5.1;

  /** The part of {@link #MERGE_MICROS} that copying a compressed block saves. */
  static final double COMPRESSION_MICROS = 1.8;

  /** Looking a key up in one file's cached indexes. */
  static final double RUN_PROBE_MICROS = 1.15;

  /** The owner's and the holders' periodic checks of one file. */
  static final double FILE_CHECK_MICROS_PER_SECOND = 0.35;

  static final double RUN_READ_MICROS = 350;
  static final double SCRUB_MICROS_PER_BYTE = 0.6 / 1_024;

  private UnitCosts() {}
}
