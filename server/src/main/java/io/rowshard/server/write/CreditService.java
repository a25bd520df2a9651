package io.rowshard.server.write;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.rowshard.protocol.client.Redirect;
import io.rowshard.protocol.client.WriteOutcome;
import io.rowshard.protocol.cluster.ClusterMap;
import io.rowshard.protocol.proto.CreditRequest;
import io.rowshard.protocol.proto.CreditResponse;
import io.rowshard.protocol.proto.QuotaAllowance;
import io.rowshard.protocol.proto.RangeRoute;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.rpc.Responder;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.PeerIdentity;
import io.rowshard.server.admission.Admission;
import io.rowshard.server.admission.ClientAccount;
import io.rowshard.server.admission.CreditPool;
import io.rowshard.server.admission.HeldRequest;
import io.rowshard.server.admission.Quotas;
import io.rowshard.server.admission.TableThrottle;
import io.rowshard.server.range.Grants;
import io.rowshard.server.range.RangeWaiters;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells a client when to send rows that are refused or exceed its window. A request first waits
 * until one of its ranges takes writes and has quota, and then for a credit of the {@link
 * CreditPool}.
 */
public final class CreditService {
  /** The ranges of the server's current log. */
  public interface Owner {
    /** Returns why the range takes no batch now, or null if it does. */
    @Nullable Refusal findRefusal(RangeKey range, PeerIdentity caller);

    /** Returns null if the server does not have the range. */
    @Nullable TableInfo findTable(RangeKey range);

    /** Returns whether the server may have lost its ranges without knowing it. */
    boolean isIsolated();
  }

  /** A range as a client names it, and whether its next row depends on the range's stored rows. */
  public record RangeKey(long rangeId, int epoch, boolean needsReplay) {}

  private enum RangeStatus {
    WRITABLE,
    /** The range will take writes later, or the map will name its next owner. */
    PENDING,
    MOVED
  }

  /** An estimate of the heap that a waiting request takes for each range. */
  private static final int RANGE_OVERHEAD_BYTES = 96;

  private final EventLoop loop;
  private final ClusterMap map;
  private final Admission admission;
  private final CreditPool credits;
  private final Quotas quotas;
  private final Supplier<@Nullable Owner> ownerSupplier;

  /** Not iterated. */
  private final Map<ClientAccount, Call> callsByClient = new HashMap<>();

  private final RangeWaiters<RangeKey, Call> rangeWaiters;

  /** Creates a service for the owner that {@code ownerSupplier} returns, or null between logs. */
  public CreditService(
      EventLoop loop,
      ClusterMap map,
      Admission admission,
      Quotas quotas,
      Supplier<@Nullable Owner> ownerSupplier) {
    this.loop = loop;
    this.map = map;
    this.admission = admission;
    this.quotas = quotas;
    this.ownerSupplier = ownerSupplier;
    credits = admission.getCredits();
    rangeWaiters =
        new RangeWaiters<>(
            loop,
            (range, call) -> getStatus(range, call.responder.getCaller()) == RangeStatus.PENDING,
            Call::resume);
  }

  /** Must follow each event after which a range may take writes, or may have moved. */
  public void scheduleCheck() {
    rangeWaiters.scheduleCheck();
  }

  public void handleRequest(CreditRequest request, Responder<CreditResponse> responder) {
    int rangeCount = request.getRangeIdsCount();
    if (request.getEpochsCount() != rangeCount
        || request.getNeedsReplayCount() != rangeCount
        || request.getAgeMillisCount() != rangeCount
        || request.getByteCount() <= 0) {
      responder.fail(
          Code.INVALID_ARGUMENT,
          "range_ids, epochs, needs_replay and age_millis must have one length, and byte_count=%d must be positive"
              .formatted(request.getByteCount()));
      return;
    }
    ClientAccount client = admission.getAccount(responder.getPeer());
    Call replaced = callsByClient.get(client);
    if (replaced != null) {
      replaced.finish(CreditResponse.getDefaultInstance());
    }
    credits.revokeCredit(client);
    RangeRoute route = rangeCount == 0 ? null : map.findRoute(request.getRangeIds(0));
    if (route != null) {
      client.recordTable(route.getTableId(), /* byteCount= */ 0); // It may not have written yet.
    }
    Call call = new Call(client, request, responder);
    call.hold =
        HeldRequest.tryHold(
            loop,
            client,
            (long) RANGE_OVERHEAD_BYTES * rangeCount,
            MILLISECONDS.toNanos(request.getWaitMillis()),
            () -> call.respond(0));
    if (call.hold != null) {
      callsByClient.put(client, call);
      call.advance();
    } else {
      admission.refuseAsOverloaded(responder, "credit requests are behind");
    }
  }

  /** A final refusal counts as none, because only a write can report it. */
  private @Nullable Refusal findRefusal(RangeKey range, PeerIdentity caller) {
    Owner owner = ownerSupplier.get();
    Refusal refusal = owner == null ? Refusal.WRONG_OWNER : owner.findRefusal(range, caller);
    return refusal == null || refusal.outcome().isDenial() ? null : refusal;
  }

  private RangeStatus getStatus(RangeKey range, PeerIdentity caller) {
    Refusal refusal = findRefusal(range, caller);
    if (refusal == null) {
      return RangeStatus.WRITABLE;
    }
    if (refusal.outcome() != WriteOutcome.WRONG_OWNER) {
      return RangeStatus.PENDING;
    }
    RangeRoute route = map.findRoute(range.rangeId());
    return route == null || route.getEpoch() > range.epoch()
        ? RangeStatus.MOVED
        : RangeStatus.PENDING;
  }

  /** A client's turn can come after it has replaced the request with which it queued. */
  private Runnable createResumer(ClientAccount client) {
    return () -> {
      Call call = callsByClient.get(client);
      if (call != null) {
        call.stopWatchingRanges();
        call.advance();
      }
    };
  }

  /** One unanswered request. */
  private final class Call {
    private final ClientAccount client;
    private final Responder<CreditResponse> responder;
    private final List<RangeKey> ranges = new ArrayList<>();

    /** The pending ranges whose rows are older than those of all writable ones. */
    private final List<RangeKey> watchedRanges = new ArrayList<>();

    /** By table ID, for the tables whose quota is short. */
    private final Map<Integer, QuotaAllowance> allowances = new LinkedHashMap<>();

    private final int requestedBytes;
    private final long[] firstRowNanos;
    private final boolean waitsForRange;
    private @Nullable HeldRequest hold;
    private CreditPool.@Nullable Waiter waiter;

    Call(ClientAccount client, CreditRequest request, Responder<CreditResponse> responder) {
      this.client = client;
      this.responder = responder;
      long nowNanos = loop.getMonotonicNanos();
      firstRowNanos = new long[request.getRangeIdsCount()];
      for (int i = 0; i < firstRowNanos.length; i++) {
        firstRowNanos[i] = nowNanos - MILLISECONDS.toNanos(request.getAgeMillis(i));
        ranges.add(
            new RangeKey(request.getRangeIds(i), request.getEpochs(i), request.getNeedsReplay(i)));
      }
      requestedBytes = request.getByteCount();
      waitsForRange = request.getWaitsForRange();
    }

    void advance() {
      allowances.clear();
      long oldestRowNanos = Long.MAX_VALUE;
      IntList pendingIndexes = new IntArrayList();
      for (int index = 0; index < ranges.size(); index++) {
        RangeStatus status = getStatus(ranges.get(index), responder.getCaller());
        if (status == RangeStatus.MOVED) {
          respond(0);
          return;
        }
        if (status == RangeStatus.PENDING) {
          pendingIndexes.add(index);
        } else if (findQuotaRefusal(ranges.get(index)) == null) {
          oldestRowNanos = Math.min(oldestRowNanos, firstRowNanos[index]);
        }
      }
      if (waiter != null) {
        waiter = credits.promoteWaiter(waiter, oldestRowNanos);
      } else if (oldestRowNanos != Long.MAX_VALUE) {
        waiter = credits.addWaiter(client, requestedBytes, oldestRowNanos, this::respond);
      } else if (!waitsForRange) {
        respond(0);
        return;
      }
      for (int index : pendingIndexes) {
        if (firstRowNanos[index] < oldestRowNanos) {
          watchedRanges.add(ranges.get(index));
          rangeWaiters.addWaiter(ranges.get(index), this);
        }
      }
    }

    void resume() {
      if (!watchedRanges.isEmpty()) {
        stopWatchingRanges();
        advance();
      }
    }

    /** Queues the client for the quota of the range's table, unless it may write the table. */
    private @Nullable Refusal findQuotaRefusal(RangeKey range) {
      Owner owner = ownerSupplier.get();
      TableInfo table = owner == null ? null : owner.findTable(range);
      if (table == null
          || !table.hasQuota()
          || Grants.findWriteDenial(responder.getCaller(), table) != null) {
        return null;
      }
      TableThrottle throttle = requireNonNull(quotas.findThrottle(table));
      QuotaAllowance allowance = allowances.get(table.getTableId());
      if (allowance == null) {
        Long amount = throttle.requestAllowance(client, requestedBytes, createResumer(client));
        if (amount == null) {
          return null;
        }
        allowance =
            QuotaAllowance.newBuilder().setQuota(table.getQuota()).setAmount(amount).build();
        allowances.put(table.getTableId(), allowance);
      }
      return allowance.getAmount() > 0 ? null : Refusal.retryLater(throttle.getReason());
    }

    private void stopWatchingRanges() {
      watchedRanges.forEach(range -> rangeWaiters.removeWaiter(range, this));
      watchedRanges.clear();
    }

    private void respond(int creditBytes) {
      Owner owner = ownerSupplier.get();
      CreditResponse.Builder response =
          CreditResponse.newBuilder()
              .setCreditBytes(creditBytes)
              .setWindowBytes(credits.getWindowBytes(client))
              .setMapVersion(map.getVersion())
              .setIsIsolated(owner == null || owner.isIsolated());
      for (int index = 0; index < ranges.size(); index++) {
        RangeKey range = ranges.get(index);
        Refusal refusal = findRefusal(range, responder.getCaller());
        if (refusal == null) {
          refusal = findQuotaRefusal(range);
        }
        if (refusal == null) {
          continue;
        }
        if (refusal.outcome() != WriteOutcome.WRONG_OWNER) {
          response.addRefusedIndexes(index).setRefusalReason(refusal.reason());
          continue;
        }
        CreditResponse.WrongOwner.Builder entry = response.addWrongOwnersBuilder().setIndex(index);
        Redirect redirect =
            WriteCall.findRedirect(map, responder.getCaller(), range.rangeId(), range.epoch());
        if (redirect != null) {
          entry.setEpoch(redirect.epoch()).setServerId(redirect.serverId());
        }
      }
      finish(response.putAllAllowances(allowances).build());
    }

    void finish(CreditResponse response) {
      requireNonNull(hold).release();
      stopWatchingRanges();
      if (waiter != null) {
        credits.removeWaiter(waiter);
      }
      callsByClient.remove(client);
      responder.respond(response);
    }
  }
}
