package io.rowshard.ycsb;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Properties;
import java.util.stream.IntStream;
import site.ycsb.workloads.CoreWorkload;

/** The table of a YCSB run, from the properties "table" and "rangecount". */
public record TableLayout(String name, int rangeCount) {
  /** YCSB's keys are "user" and a hash below 2^63, so most begin with 1000 to 9223. */
  private static final int LOWEST_PREFIX = 1_000;

  private static final int PREFIX_COUNT = 9_223 - LOWEST_PREFIX;

  public TableLayout {
    checkArgument(
        rangeCount >= 1 && rangeCount <= PREFIX_COUNT,
        "rangecount must be from 1 to %s; got %s",
        PREFIX_COUNT,
        rangeCount);
  }

  public static TableLayout from(Properties properties) {
    return new TableLayout(
        properties.getProperty(
            CoreWorkload.TABLENAME_PROPERTY, CoreWorkload.TABLENAME_PROPERTY_DEFAULT),
        Integer.parseInt(properties.getProperty("rangecount", "60")));
  }

  public List<byte[]> getSplitKeys() {
    return IntStream.range(1, rangeCount)
        .mapToObj(
            index -> ("user" + (LOWEST_PREFIX + index * PREFIX_COUNT / rangeCount)).getBytes(UTF_8))
        .toList();
  }
}
