package io.rowshard.coordinator.replica;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Lists;
import io.rowshard.coordinator.metadata.FileReferences;
import io.rowshard.coordinator.metadata.ManifestSnapshot;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Server;
import io.rowshard.coordinator.replica.ReplicaDefects.Defect;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.cluster.Replicas;
import io.rowshard.protocol.cluster.ShardHolders;
import io.rowshard.protocol.proto.CheckReplicasRequest;
import io.rowshard.protocol.proto.CheckReplicasResponse;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.ReplicaCounts;
import io.rowshard.protocol.proto.ReplicaId;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Collects positive evidence that each server holds the replicas that metadata references.
 *
 * <p>A check sends a server the IDs of all those files. Its result holds while the same process
 * sends heartbeats and they report no new damage, so a healthy cluster needs no further check. A
 * file that metadata references later counts as verified if the current processes of its holders
 * wrote it.
 *
 * <p>The scan that lists those IDs also takes a {@link CodedFileCensus}. A server's labels change
 * only with its process, so a file that they misplace is counted before that server is verified.
 */
final class ReplicaAuditor implements FileReferences.Listener {
  private static final int MAX_CONCURRENT_CHECK_COUNT = 64;
  private static final int PAGE_FILE_COUNT = 65_536;
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(10);
  private static final long CHECK_SPACING_NANOS = MILLISECONDS.toNanos(2);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(500);

  /** Scans that only repeat the census use at most a fifth of a core. */
  private static final int CENSUS_IDLE_FACTOR = 4;

  /** How far a declared loss of a server is recorded. Unless NONE, a new replica is missing. */
  private enum Loss {
    NONE,
    LISTING,
    RECORDED
  }

  /** What is known about one server. Events are ordered by {@link #lastSequence}. */
  private static final class Audit {
    /** The start of the last successful check, and the process that answered it. */
    long checkSequence;

    long incarnation;

    /** A check that started before this is no evidence. */
    long invalidationSequence;

    /** A command waits for a check that starts after this. */
    long requestSequence;

    long damageVersion;
    boolean hasUnconfirmedCorruption;
    boolean checking;
    long retryNanos;
    @Nullable String lastFailure;
    Loss loss = Loss.NONE;
  }

  private final EventLoop loop;
  private final Metadata metadata;
  private final Function<Address, RpcChannel> channelFactory;
  private final ReplicaDefects defects = new ReplicaDefects();
  private final Int2ObjectMap<Audit> auditsByServerId = new Int2ObjectOpenHashMap<>();
  private final ArrayDeque<Server> dueServers = new ArrayDeque<>();
  private long lastSequence;
  private int runningCheckCount;
  private long runningReplicaCount;
  private boolean scanning;
  private int misplacedCodedCount;
  private int unreadableCodedCount;
  private long nextCensusNanos;

  ReplicaAuditor(EventLoop loop, Metadata metadata, Function<Address, RpcChannel> channelFactory) {
    this.loop = loop;
    this.metadata = metadata;
    this.channelFactory = channelFactory;
    metadata.getFiles().setListener(this);
  }

  /**
   * Discards the evidence about servers that do not respond, and starts the checks that are due.
   */
  void auditServers() {
    dueServers.clear();
    for (Server server : metadata.getServers()) {
      Audit audit = getAudit(server);
      if (!server.isResponsive()) {
        invalidateEvidence(server);
      }
      boolean isDue =
          server.isResponsive()
              ? !isCheckedSince(server, audit.requestSequence)
                  && loop.getMonotonicNanos() >= audit.retryNanos
              : isLossPending(server);
      if (isDue && !audit.checking) {
        dueServers.add(server);
      }
    }
    startChecks();
  }

  /** Takes the {@code damage_version} of a heartbeat. */
  void recordDamageVersion(Server server, long damageVersion) {
    Audit audit = getAudit(server);
    if (audit.damageVersion != damageVersion) {
      audit.damageVersion = damageVersion;
      invalidateEvidence(server);
    }
  }

  /** Returns whether a server is declared lost, but not all its replicas count as missing yet. */
  boolean isLossPending(Server server) {
    return !server.isResponsive()
        && server.info.getDeclaredLost()
        && getAudit(server).loss != Loss.RECORDED;
  }

  @Override
  public void onReferenced(FileInfo file, List<ReplicaId> replicas) {
    int currentHash =
        Replicas.hashIncarnations(
            replicas.stream().mapToLong(replica -> getHolder(replica).info.getIncarnation()));
    boolean needsCensus =
        Replicas.isCoded(file) && ShardHolders.isMisplaced(file, metadata.getFiles().getTopology());
    for (ReplicaId replica : replicas) {
      Server holder = getHolder(replica);
      if (file.getIncarnationHash() != currentHash || needsCensus) {
        invalidateEvidence(holder);
      }
      if (getAudit(holder).loss != Loss.NONE) {
        defects.add(holder.id, replica.getFileId(), Defect.MISSING);
      }
    }
  }

  @Override
  public void onUnreferenced(ReplicaId replica) {
    defects.remove(replica.getServerId(), replica.getFileId());
  }

  ReplicaCounts countReplicas(Server server) {
    int totalCount = metadata.getFiles().getFileCount(server.id);
    int missingCount = defects.countReplicas(server.id, Defect.MISSING);
    int corruptCount = defects.countReplicas(server.id, Defect.CORRUPT);
    return ReplicaCounts.newBuilder()
        .setTotalCount(totalCount)
        .setMissingCount(missingCount)
        .setCorruptCount(corruptCount)
        .setUnverifiedCount(
            hasEvidence(server)
                ? defects.countReplicas(server.id, Defect.UNVERIFIED)
                : totalCount - missingCount - corruptCount)
        .build();
  }

  /** Returns the number of files that would not survive the loss of a rack, but could. */
  int countMisplacedFiles() {
    return metadata.getFiles().countMisplacedFiles() + misplacedCodedCount;
  }

  /** Returns the number of files with too few replicas or shards that were last seen intact. */
  int getUnreadableFileCount() {
    return defects.getUnreadableFileCount() + unreadableCodedCount;
  }

  /** Returns how many of the unreadable files are runs. */
  int countUnreadableRuns() {
    if (getUnreadableFileCount() == 0) {
      return 0;
    }
    long segmentCount =
        metadata.getLogs().stream()
            .flatMap(log -> log.record.getManifest().getSegmentsList().stream())
            .filter(segment -> defects.isUnreadable(segment.getFileId()))
            .count();
    return getUnreadableFileCount() - (int) segmentCount;
  }

  /**
   * Asks for new checks of {@code servers}, and returns the argument for {@link #isCheckedSince}.
   */
  long requestChecks(Collection<Server> servers) {
    long sequence = ++lastSequence;
    servers.forEach(server -> getAudit(server).requestSequence = sequence);
    auditServers();
    return sequence;
  }

  /** Returns whether a check that started after {@code sequence} has succeeded, and still holds. */
  boolean isCheckedSince(Server server, long sequence) {
    Audit audit = getAudit(server);
    return server.isResponsive()
        && audit.incarnation == server.info.getIncarnation()
        && audit.checkSequence > Math.max(sequence, audit.invalidationSequence);
  }

  boolean hasEvidence(Server server) {
    return isCheckedSince(server, 0);
  }

  /** Describes a server for which {@link #isCheckedSince} is false. */
  String describePendingCheck(Server server) {
    String failure = server.isResponsive() ? getAudit(server).lastFailure : "it does not respond";
    return "server %s has not confirmed its %d replicas%s"
        .formatted(
            server,
            metadata.getFiles().getFileCount(server.id),
            failure == null ? " yet" : ": " + failure);
  }

  /** Returns whether the replica is known to be missing or corrupt now, or is declared lost. */
  boolean isGone(ReplicaId replica) {
    return areDefectsCurrent(getHolder(replica))
        && defects.isDamaged(replica.getServerId(), replica.getFileId());
  }

  /** Returns the IDs of a server's replicas for which {@link #isGone} holds. */
  LongSet listGoneFileIds(Server holder) {
    return areDefectsCurrent(holder) ? defects.listDamagedFileIds(holder.id) : LongSet.of();
  }

  private boolean areDefectsCurrent(Server holder) {
    return hasEvidence(holder) || holder.info.getDeclaredLost();
  }

  /** Returns whether a replica that {@code server} reports as corrupt may be intact. */
  boolean hasUnconfirmedCorruption(Server server) {
    return hasEvidence(server)
        && getAudit(server).hasUnconfirmedCorruption
        && defects.countReplicas(server.id, Defect.CORRUPT) > 0;
  }

  /** Returns whether too few replicas or shards are left to read {@code file}. */
  boolean isLost(FileInfo file) {
    return Replicas.listReplicas(file).stream().filter(replica -> !isGone(replica)).count()
        < Replicas.getRequiredCount(file);
  }

  /** Returns whether enough replicas or shards are verified to read {@code file}. */
  boolean isVerifiedReadable(FileInfo file) {
    return Replicas.listReplicas(file).stream().filter(this::isVerified).count()
        >= Replicas.getRequiredCount(file);
  }

  boolean isVerified(ReplicaId replica) {
    return hasEvidence(getHolder(replica))
        && !defects.isDamaged(replica.getServerId(), replica.getFileId())
        && !defects.hasDefect(replica.getServerId(), replica.getFileId(), Defect.UNVERIFIED);
  }

  private Server getHolder(ReplicaId replica) {
    return requireNonNull(metadata.getServer(replica.getServerId()));
  }

  private void invalidateEvidence(Server server) {
    getAudit(server).invalidationSequence = ++lastSequence;
  }

  private Audit getAudit(Server server) {
    return auditsByServerId.computeIfAbsent(server.id, unused -> new Audit());
  }

  /** Lists the replicas of all servers that can be checked now, in one scan of the manifests. */
  private void startChecks() {
    List<Check> checks = new ArrayList<>();
    while (!scanning
        && runningCheckCount < MAX_CONCURRENT_CHECK_COUNT
        && runningReplicaCount <= metadata.getBudget().getAuditedReplicaLimit()
        && !dueServers.isEmpty()) {
      checks.add(new Check(dueServers.remove()));
    }
    if (checks.isEmpty() && !isCensusDue()) {
      return;
    }
    scanning = true;
    long startNanos = loop.getMonotonicNanos();
    CodedFileCensus census =
        new CodedFileCensus(
            metadata.getFiles().getTopology(),
            defects.canAffectTooManyShards() ? defects.copyDamagedFileIds() : LongSet.of());
    ManifestSnapshot snapshot = metadata.snapshotManifests();
    List<Integer> serverIds = checks.stream().map(check -> check.server.id).toList();
    loop.observe(
        loop.submit(
            EventLoop.Pool.READ, () -> snapshot.listFileIds(serverIds, census::examineFile)),
        fileIdsByServer -> {
          scanning = false;
          misplacedCodedCount = census.getMisplacedCount();
          unreadableCodedCount = census.getUnreadableCount();
          long nowNanos = loop.getMonotonicNanos();
          nextCensusNanos =
              nowNanos + RETRY_DELAY_NANOS + CENSUS_IDLE_FACTOR * (nowNanos - startNanos);
          sendChecks(checks.iterator(), fileIdsByServer);
        });
  }

  /** Each check encodes thousands of file IDs, so heartbeats and commits get a turn in between. */
  private void sendChecks(Iterator<Check> checks, Int2ObjectMap<LongList> fileIdsByServer) {
    if (checks.hasNext()) {
      Check check = checks.next();
      check.start(fileIdsByServer.remove(check.server.id));
      loop.schedule(CHECK_SPACING_NANOS, () -> sendChecks(checks, fileIdsByServer));
    }
  }

  private boolean isCensusDue() {
    return !scanning
        && loop.getMonotonicNanos() >= nextCensusNanos
        && (misplacedCodedCount + unreadableCodedCount > 0 || defects.canAffectTooManyShards());
  }

  /** One check of all replicas that a server should hold. A lost server is not asked. */
  private final class Check {
    private final Server server;
    private final Audit audit;
    private final long sequence = ++lastSequence;
    private final long incarnation;
    private final int replicaCount;
    private final RpcChannel channel;
    private final CheckReplicasResponse.Builder result = CheckReplicasResponse.newBuilder();

    Check(Server server) {
      this.server = server;
      this.audit = getAudit(server);
      this.incarnation = server.info.getIncarnation();
      this.channel = channelFactory.apply(Address.parse(server.info.getPeerAddress()));
      audit.checking = true;
      runningCheckCount++;
      replicaCount = metadata.getFiles().getFileCount(server.id);
      runningReplicaCount += replicaCount;
      if (isLossPending(server)) {
        audit.loss = Loss.LISTING;
      }
    }

    void start(LongList fileIds) {
      if (audit.loss == Loss.LISTING) {
        addDefects(fileIds, Defect.MISSING);
        audit.loss = Loss.RECORDED;
        finish(null);
      } else {
        checkPages(Lists.partition(fileIds, PAGE_FILE_COUNT).iterator());
      }
    }

    private void checkPages(Iterator<List<Long>> pages) {
      if (!pages.hasNext()) {
        storeResult();
        finish(null);
        return;
      }
      CheckReplicasRequest request =
          CheckReplicasRequest.newBuilder()
              .addAllFileIds(pages.next())
              .setListDirectory(true)
              .setReconfirmCorruption(audit.requestSequence > audit.checkSequence)
              .build();
      loop.observe(
          // The callbacks do not run after the end of the term, so they cannot close the
          // connection.
          channel
              .call(Methods.CHECK_REPLICAS, request, TIMEOUT_NANOS)
              .whenComplete((response, failure) -> channel.disconnect()),
          response -> {
            if (response.getIncarnation() == incarnation) {
              result.mergeFrom(response);
              checkPages(pages);
            } else {
              finish("it has restarted");
            }
          },
          failure -> finish(String.valueOf(failure.getMessage())));
    }

    private void storeResult() {
      audit.checkSequence = sequence;
      audit.incarnation = incarnation;
      audit.loss = Loss.NONE;
      audit.hasUnconfirmedCorruption = result.getHasUnconfirmedCorruption();
      defects.removeAll(server.id);
      addDefects(result.getMissingFileIdsList(), Defect.MISSING);
      addDefects(result.getCorruptFileIdsList(), Defect.CORRUPT);
      addDefects(result.getUnverifiedFileIdsList(), Defect.UNVERIFIED);
    }

    private void addDefects(List<Long> fileIds, Defect defect) {
      fileIds.stream()
          .mapToLong(Long::longValue)
          .filter(metadata.getFiles()::isNeeded)
          .forEach(fileId -> defects.add(server.id, fileId, defect));
    }

    private void finish(@Nullable String failure) {
      audit.checking = false;
      audit.lastFailure = failure;
      audit.retryNanos = failure == null ? 0 : loop.getMonotonicNanos() + RETRY_DELAY_NANOS;
      runningReplicaCount -= replicaCount;
      // Checks that end together share the next scan.
      if (--runningCheckCount == 0) {
        startChecks();
      }
    }
  }
}
