package io.rowshard.coordinator.service;

import static java.util.Comparator.comparingLong;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Iterables;
import io.rowshard.coordinator.metadata.Range;
import io.rowshard.coordinator.metadata.Server;
import io.rowshard.coordinator.metadata.Table;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.Replication;
import io.rowshard.protocol.proto.StandbyProgressRequest;
import io.rowshard.protocol.proto.StandbyProgressResponse.RangeProgress;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Collects the committed progress of a standby's ranges. It keeps each range's last answer, because
 * in a large table some range is always moving.
 */
final class StandbyProgress {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(2);

  /**
   * The lowest values among the ranges. One without an answer has position 0 and the stored
   * watermark. {@code termId} is 0 unless all have the same.
   */
  record Summary(
      int unknownCount,
      int copyingCount,
      long position,
      long termId,
      long watermarkMillis,
      String problem) {
    boolean isComplete() {
      return unknownCount == 0 && copyingCount == 0;
    }
  }

  private record Answer(RangeProgress progress, int lossNumber) {}

  private final EventLoop loop;
  private final Table table;
  private final Function<Address, RpcChannel> channelFactory;
  private final Map<String, RpcChannel> channels = new LinkedHashMap<>();
  private final Set<Server> askedServers = new HashSet<>();

  /** By range ID. */
  private final Map<Long, Answer> answers = new HashMap<>();

  /** Each instance has only the answers to its own requests. */
  StandbyProgress(EventLoop loop, Table table, Function<Address, RpcChannel> channelFactory) {
    this.loop = loop;
    this.table = table;
    this.channelFactory = channelFactory;
  }

  /** Asks each owner that has answered its previous request. */
  void askOwners() {
    Map<Server, Map<Long, Integer>> lossNumbersByOwner = new LinkedHashMap<>();
    Set<Long> rangeIds = new HashSet<>();
    for (Range range : table.ranges) {
      rangeIds.add(range.id);
      lossNumbersByOwner
          .computeIfAbsent(range.getOwner().server, unused -> new LinkedHashMap<>())
          .put(range.id, range.getLossBound().getLossNumber());
    }
    answers.keySet().retainAll(rangeIds);
    lossNumbersByOwner.forEach(this::askOwner);
  }

  private void askOwner(Server owner, Map<Long, Integer> lossNumbers) {
    if (!askedServers.add(owner)) {
      return;
    }
    Replication replication = table.getInfo().getReplication();
    StandbyProgressRequest request =
        StandbyProgressRequest.newBuilder()
            .setReplicationId(replication.getReplicationId())
            .setGeneration(replication.getGeneration())
            .addAllRangeIds(lossNumbers.keySet())
            .build();
    loop.observe(
        channels
            .computeIfAbsent(
                owner.info.getPeerAddress(),
                address -> channelFactory.apply(Address.parse(address)))
            .call(Methods.GET_STANDBY_PROGRESS, request, TIMEOUT_NANOS),
        response -> {
          askedServers.remove(owner);
          for (RangeProgress progress : response.getRangesList()) {
            answers.put(
                progress.getRangeId(),
                new Answer(progress, lossNumbers.getOrDefault(progress.getRangeId(), -1)));
          }
        },
        failure -> askedServers.remove(owner));
  }

  private @Nullable RangeProgress findProgress(Range range) {
    Answer answer = answers.get(range.id);
    return answer != null && answer.lossNumber == range.getLossBound().getLossNumber()
        ? answer.progress
        : null;
  }

  /** Returns each range that is being copied, with the highest event time that its copy knows. */
  Map<Range, Long> listCopiedRanges() {
    Map<Range, Long> eventTimesMillis = new LinkedHashMap<>();
    for (Range range : table.ranges) {
      RangeProgress progress = findProgress(range);
      if (progress != null && progress.getCopying()) {
        eventTimesMillis.put(range, progress.getMaxEventTimeMillis());
      }
    }
    return eventTimesMillis;
  }

  Summary summarize() {
    int unknownCount = 0;
    int copyingCount = 0;
    long position = Long.MAX_VALUE;
    long watermarkMillis = Long.MAX_VALUE;
    Set<Long> termIds = new HashSet<>();
    String problem = "";
    for (Range range : table.ranges) {
      RangeProgress answer = findProgress(range);
      RangeProgress progress = answer != null ? answer : RangeProgress.getDefaultInstance();
      unknownCount += answer != null ? 0 : 1;
      copyingCount += progress.getCopying() ? 1 : 0;
      termIds.add(progress.getTermId());
      position = Math.min(position, progress.getPosition());
      watermarkMillis = Math.min(watermarkMillis, progress.getWatermarkMillis());
      if (problem.isEmpty()) {
        problem =
            range.isOpen()
                ? progress.getProblem()
                : "range " + range.id + " of the standby is not open";
      }
    }
    return new Summary(
        unknownCount,
        copyingCount,
        position,
        termIds.size() == 1 ? Iterables.getOnlyElement(termIds) : 0,
        Math.max(watermarkMillis, table.record.getStandby().getWatermarkMillis()),
        problem);
  }

  /** Returns the highest cutoff below which a copy has omitted idempotency keys, or 0. */
  long findCopyKeyCutoffMillis() {
    return answers.values().stream()
        .mapToLong(answer -> answer.progress.getCopyKeyCutoffMillis())
        .reduce(0, Math::max);
  }

  /** Returns the last answer with the highest position whose term is known. */
  RangeProgress findFurthestRange() {
    return answers.values().stream()
        .map(Answer::progress)
        .filter(progress -> progress.getTermId() != 0)
        .max(comparingLong(RangeProgress::getPosition))
        .orElse(RangeProgress.getDefaultInstance());
  }

  void close() {
    List.copyOf(channels.values()).forEach(RpcChannel::disconnect);
  }
}
