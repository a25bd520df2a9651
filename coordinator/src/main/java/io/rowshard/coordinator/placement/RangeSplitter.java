package io.rowshard.coordinator.placement;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.rowshard.coordinator.CoordinatorConfig;
import io.rowshard.coordinator.CoordinatorMetrics;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Range;
import io.rowshard.coordinator.metadata.Server;
import io.rowshard.protocol.proto.MetadataPressure;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.proto.RangeUpdate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replaces a released range with its parts, and spreads those of a split for load. */
public final class RangeSplitter {
  private static final Logger LOG = LoggerFactory.getLogger(RangeSplitter.class);

  /** Summing a server's load visits its ranges, so only this many servers compete for each part. */
  private static final int CANDIDATES_PER_PART = 4;

  /** A server, and its write load including the parts that it has received so far. */
  private record Target(Server server, int rank, double rowsPerSecond) {
    double getUtilizationWith(double partRowsPerSecond) {
      return (rowsPerSecond + partRowsPerSecond)
          / Math.max(Double.MIN_NORMAL, server.health.capacity().share());
    }
  }

  private final CoordinatorConfig config;
  private final Metadata metadata;
  private final Assigner assigner;
  private final CoordinatorMetrics metrics;

  public RangeSplitter(
      CoordinatorConfig config, Metadata metadata, Assigner assigner, CoordinatorMetrics metrics) {
    this.config = config;
    this.metadata = metadata;
    this.assigner = assigner;
    this.metrics = metrics;
  }

  /**
   * Creates the parts that {@code update} describes, which share the runs of {@code record}. Once
   * the metadata has no memory for more ranges, the next part is the last and takes the remainder.
   */
  public void splitReleasedRange(Range range, RangeRecord record, RangeUpdate update) {
    List<ByteString> keys = update.getSplitKeysList();
    int partCount = keys.size() + 1;
    boolean hasRates = update.getPartRowsPerSecondCount() > 0;
    List<Float> rates =
        hasRates
            ? update.getPartRowsPerSecondList()
            : Collections.nCopies(partCount, (float) range.rowsPerSecond / partCount);
    List<Server> owners =
        hasRates && config.applySettings(metadata.getSettings()).balancingEnabled()
            ? chooseOwners(range, rates)
            : Collections.nCopies(partCount, range.getOwner().server);
    for (int start = 0, end; start < partCount; start = end) {
      boolean isFull = metadata.getBudget().getPressure() != MetadataPressure.NO_PRESSURE;
      end = start > 0 && isFull ? partCount : start + 1;
      RangeRecord.Builder part = record.toBuilder().clearMerged();
      if (start > 0) {
        part.setStartKey(keys.get(start - 1)).setAutomaticStart(update.getAutomaticSplit());
      }
      if (end < partCount) {
        part.setEndKey(keys.get(end - 1)).setAutomaticEnd(update.getAutomaticSplit());
      }
      Range created = metadata.createRange(part, requireNonNull(owners.get(start).log));
      created.rowsPerSecond = rates.subList(start, end).stream().mapToDouble(rate -> rate).sum();
      created.setStoredBytes(range.getStoredBytes() * (end - start) / partCount);
    }
    assigner.deleteRange(range);
    metrics.splits.increment();
    if (partCount > 2) {
      metrics.multiwaySplits.increment();
      LOG.info(
          "Splitting range {} into part_count={} on server_count={}",
          range.id,
          partCount,
          owners.stream().distinct().count());
    }
  }

  /**
   * Gives each part, the busiest first, to the least utilized server. The owner wins a tie, and
   * takes part even if it is late, which this range may be the reason for.
   */
  private List<Server> chooseOwners(Range range, List<Float> rates) {
    Server owner = range.getOwner().server;
    List<Server> healthy =
        assigner.listCandidates().stream()
            .filter(server -> assigner.isHealthy(server) && server.contact.isEstablished())
            .toList();
    List<Server> candidates =
        Stream.concat(
                Stream.of(owner).filter(server -> healthy.isEmpty() || assigner.isHealthy(server)),
                healthy.stream()
                    .filter(server -> server != owner)
                    .sorted(
                        Comparator.comparingDouble(
                            server -> server.contact.getHeartbeat().getRowsPerSecond()))
                    .limit((long) CANDIDATES_PER_PART * rates.size()))
            .toList();
    double meanRate = rates.stream().mapToDouble(rate -> rate).average().orElseThrow();
    PriorityQueue<Target> targets =
        new PriorityQueue<>(
            Comparator.<Target>comparingDouble(target -> target.getUtilizationWith(meanRate))
                .thenComparingInt(Target::rank));
    for (Server server : candidates) {
      double rowsPerSecond =
          server.getRanges().stream()
              .filter(other -> other != range)
              .mapToDouble(other -> other.rowsPerSecond)
              .sum();
      targets.add(new Target(server, targets.size(), rowsPerSecond));
    }
    List<Server> owners = new ArrayList<>(Collections.nCopies(rates.size(), owner));
    for (int part :
        IntStream.range(0, rates.size())
            .boxed()
            .sorted(Comparator.comparing(rates::get, Comparator.reverseOrder()))
            .toList()) {
      Target target = targets.remove();
      owners.set(part, target.server);
      targets.add(new Target(target.server, target.rank, target.rowsPerSecond + rates.get(part)));
    }
    return owners;
  }
}
