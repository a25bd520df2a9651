package io.rowshard.benchmark.workload;

/** The SplitMix64 generator with random access, so that any value can be recomputed alone. */
final class SplitMix {
  private static final long GAMMA = 0x9e3779b97f4a7c15L;

  private SplitMix() {}

  /** Returns value number {@code index} of the sequence that {@code seed} selects. */
  static long getLong(long seed, long index) {
    long bits = seed + (index + 1) * GAMMA;
    bits = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }

  /** Returns a value in [0, 1). */
  static double getDouble(long seed, long index) {
    return (getLong(seed, index) >>> 11) * 0x1.0p-53;
  }

  /** Returns a value in [0, bound). */
  static int getInt(long seed, long index, int bound) {
    return (int) (((getLong(seed, index) >>> 32) * bound) >>> 32);
  }
}
