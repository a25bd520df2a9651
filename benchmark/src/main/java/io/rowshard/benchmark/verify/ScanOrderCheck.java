package io.rowshard.benchmark.verify;

import java.util.Arrays;
import java.util.HexFormat;

/** Checks that one scan returns keys in strictly ascending order, from its start key. */
final class ScanOrderCheck {
  private final Findings findings;
  private byte[] previousKey;
  private boolean first = true;

  ScanOrderCheck(byte[] startKey, Findings findings) {
    this.findings = findings;
    previousKey = startKey;
  }

  void checkNext(byte[] key) {
    int comparison = Arrays.compareUnsigned(key, previousKey);
    if (comparison < 0 || (comparison == 0 && !first)) {
      findings.reportWrong(
          "scan returned key="
              + HexFormat.of().formatHex(key)
              + " after key="
              + HexFormat.of().formatHex(previousKey));
    }
    previousKey = key;
    first = false;
  }
}
