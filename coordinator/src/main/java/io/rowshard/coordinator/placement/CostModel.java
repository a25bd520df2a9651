package io.rowshard.coordinator.placement;

import io.rowshard.coordinator.metadata.Range;
import io.rowshard.coordinator.metadata.Server;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/**
 * The one cost that all balancing lowers: the sum of {@code weight * usage² / capacity} over each
 * server and {@link Resource}. It is least when every usage is proportional to its server's
 * capacity. A usage of 1 is the mean server's.
 *
 * <p>Every move lowers the cost, so constant loads cause no cycle of moves. To balance something
 * else, add a {@link Resource}.
 */
@SuppressWarnings("EnumOrdinal") // The arrays never leave this class.
final class CostModel {
  /** Keeps the utilization of a server without capacity finite. */
  private static final double MIN_CAPACITY = 1e-6;

  /** Rounding errors must not move a range between equal servers. */
  private static final double MIN_GAIN = 1e-9;

  /** Smaller rates than this, for each server, hardly load it. */
  private static final double MIN_MEAN_ROWS_PER_SECOND = 1000;

  /**
   * What a range takes from its owner. Balancing starts when utilizations differ by more than
   * {@code startTolerance}, which spreading a failed server's ranges stays within, and stops at
   * {@code stopTolerance}.
   */
  enum Resource {
    RANGE_COUNT(1, 0.15, 0.03),
    WRITE_LOAD(8, 0.3, 0.1);

    private static final Resource[] ALL = values();

    private final double weight;
    private final double startTolerance;
    private final double stopTolerance;

    Resource(double weight, double startTolerance, double stopTolerance) {
      this.weight = weight;
      this.startTolerance = startTolerance;
      this.stopTolerance = stopTolerance;
    }

    private double getAmount(Range range) {
      return switch (this) {
        case RANGE_COUNT -> 1;
        case WRITE_LOAD -> range.rowsPerSecond;
      };
    }

    double getTolerance(boolean hasStarted) {
      return hasStarted ? stopTolerance : startTolerance;
    }
  }

  /** A server's capacities, and its amounts once all moves have finished, by resource. */
  static final class Account {
    final Server server;
    private final double[] amounts = new double[Resource.ALL.length];
    private final double[] capacities = new double[Resource.ALL.length];

    private Account(Server server) {
      this.server = server;
    }

    private void addRange(Range range, int sign) {
      for (Resource resource : Resource.ALL) {
        amounts[resource.ordinal()] += sign * resource.getAmount(range);
      }
    }
  }

  private final Map<Server, Account> accounts = new LinkedHashMap<>();

  /** The amount that counts as a usage of 1, by resource. */
  private final double[] units = new double[Resource.ALL.length];

  /** Models {@code servers} as they will be once {@code movingRanges} have moved. */
  CostModel(List<Server> servers, Collection<Range> movingRanges) {
    for (Server server : servers) {
      Account account = new Account(server);
      accounts.put(server, account);
      for (Range range : server.getRanges()) {
        if (!(range.request instanceof Range.Move)) {
          account.addRange(range, 1);
        }
      }
    }
    for (Range range : movingRanges) {
      if (range.request instanceof Range.Move move) {
        Account account = accounts.get(move.target());
        if (account != null) {
          account.addRange(range, 1);
        }
      }
    }
    List<Server> trusted =
        servers.stream().filter(server -> !server.health.capacity().isLimitedByTrust()).toList();
    double fullRangeCount = computeFullRangeCount(trusted.isEmpty() ? servers : trusted);
    for (Resource resource : Resource.ALL) {
      double minUnit =
          switch (resource) {
            case RANGE_COUNT -> 1;
            case WRITE_LOAD -> MIN_MEAN_ROWS_PER_SECOND;
          };
      int index = resource.ordinal();
      units[index] = Math.max(minUnit, computeMean(account -> account.amounts[index]));
      for (Account account : accounts.values()) {
        account.capacities[index] = computeCapacity(account.server, fullRangeCount);
      }
    }
  }

  /** CPU pressure keeps further load from a server, but only its delay takes load away. */
  private static double computeCapacity(Server server, double fullRangeCount) {
    double presentShare = server.getPlannedRangeCount() / fullRangeCount;
    return Math.max(
        getUsableShare(server), Math.min(presentShare, server.health.capacity().share()));
  }

  static double getUsableShare(Server server) {
    return Math.max(MIN_CAPACITY, server.health.capacity().getUsableShare());
  }

  /** Returns a healthy server's range count if those of {@code servers} followed capacity. */
  static double computeFullRangeCount(List<Server> servers) {
    return Math.max(1, servers.stream().mapToInt(Server::getPlannedRangeCount).sum())
        / servers.stream().mapToDouble(CostModel::getUsableShare).sum();
  }

  private double computeMean(ToDoubleFunction<Account> metric) {
    return accounts.values().stream().mapToDouble(metric).average().orElse(0);
  }

  Collection<Account> getAccounts() {
    return accounts.values();
  }

  /** Returns the account's usage of {@code resource}, divided by its capacity. */
  double getUtilization(Account account, Resource resource) {
    int index = resource.ordinal();
    return account.amounts[index] / units[index] / account.capacities[index];
  }

  /**
   * Returns how much a move lowers the cost beyond the tolerances, divided by the range's size, or
   * 0 if it does not. It is highest for the range that best matches the servers' differences.
   */
  double computeGain(Range range, Account source, Account target, boolean hasStarted) {
    double gain = 0;
    double squaredSize = 0;
    for (Resource resource : Resource.ALL) {
      int index = resource.ordinal();
      double usage = resource.getAmount(range) / units[index];
      double difference = getUtilization(source, resource) - getUtilization(target, resource);
      // The move itself closes twice this much of the difference.
      double step = usage * (1 / source.capacities[index] + 1 / target.capacities[index]) / 2;
      gain +=
          resource.weight
              * usage
              * (difference - Math.max(step, resource.getTolerance(hasStarted)));
      squaredSize += resource.weight * usage * usage;
    }
    return gain > MIN_GAIN ? gain / Math.sqrt(squaredSize) : 0;
  }

  void applyMove(Range range, Account source, Account target) {
    source.addRange(range, -1);
    target.addRange(range, 1);
  }
}
