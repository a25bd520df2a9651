package io.rowshard.testing.simulation;

import static io.rowshard.testing.history.ViolationError.checkInvariant;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import io.rowshard.client.Append;
import io.rowshard.client.Row;
import io.rowshard.client.TableOptions;
import io.rowshard.protocol.proto.Replication;
import io.rowshard.simulator.Simulation;
import io.rowshard.testing.history.Choices;
import io.rowshard.testing.history.Violation.Kind;
import io.rowshard.testing.history.WorkloadConfig;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Appends numbers to the cells of a second replicated table, whose time to live keeps changing. A
 * number that a site has shown and then hidden must never return there. Until the first switchover,
 * the primary must not show one that the standby has hidden either. Neither check needs a clock.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Any call may fail.
final class StandbyExpiryWorkload {
  static final String TABLE = "expiring";

  private static final String COLUMN = "numbers";

  /** The numbers of one row that the completed reads of one site have shown and hidden. */
  private record View(BitSet shown, BitSet hidden) {}

  /** {@code views} has an element for each site. */
  private record ExpiringRow(long id, int maxPauseMillis, List<View> views) {
    byte[] getKey() {
      return Longs.toByteArray(id);
    }
  }

  private final Simulation simulation;
  private final Choices choices;
  private final List<Site> sites;
  private final List<ExpiringRow> rows;
  private int lastNumber;
  private boolean isStopped;

  /** Creates the table in the first of {@code sites}. */
  StandbyExpiryWorkload(Simulation simulation, Choices choices, List<Site> sites) {
    this.simulation = simulation;
    this.choices = choices;
    this.sites = sites;
    rows = Stream.generate(this::createRow).limit(choices.chooseInt(4, 12)).toList();
    simulation.await(
        sites
            .get(0)
            .administrator
            .getAdmin()
            .createTable(
                TABLE, WorkloadConfig.createSplitKeys(choices.chooseInt(1, 3)), chooseOptions()));
  }

  private ExpiringRow createRow() {
    return new ExpiringRow(
        choices.random().nextLong(),
        choices.chooseInt(2_000, 30_000),
        sites.stream().map(site -> new View(new BitSet(), new BitSet())).toList());
  }

  private TableOptions chooseOptions() {
    return new TableOptions(
        choices.isChosen(0.25)
            ? Duration.ofHours(1)
            : Duration.ofSeconds(choices.chooseCount(2, 10)),
        TableOptions.DEFAULT.idempotencyKeyRetention());
  }

  void start() {
    rows.forEach(this::appendNumber);
    readRow();
  }

  void stop() {
    isStopped = true;
  }

  void changeTimeToLive() {
    findPrimary().administrator.getAdmin().alterTable(TABLE, chooseOptions());
  }

  private static Replication getReplication(Site site) {
    return site.cluster.getMetadata().getReplication(TABLE);
  }

  private Site findPrimary() {
    Site second = sites.get(1);
    return getReplication(second).getRole() == Replication.Role.PRIMARY ? second : sites.get(0);
  }

  /** No number is sent twice, so none takes effect twice. */
  private void appendNumber(ExpiringRow row) {
    if (!isStopped) {
      findPrimary()
          .client
          .write(new Append(TABLE, row.getKey()).add(COLUMN, (++lastNumber + ",").getBytes(UTF_8)));
      simulation.schedule(
          Duration.ofMillis(choices.chooseCount(100, row.maxPauseMillis)), () -> appendNumber(row));
    }
  }

  private void readRow() {
    if (isStopped) {
      return;
    }
    simulation.schedule(choices.chooseDuration(20, 200), this::readRow);
    ExpiringRow row = choices.chooseElement(rows);
    Site site = choices.chooseElement(sites);
    View view = row.views.get(sites.indexOf(site));
    View earlier = new View((BitSet) view.shown.clone(), (BitSet) view.hidden.clone());
    if (getReplication(sites.get(0)).getGeneration() == 0 && findPrimary() == sites.get(0)) {
      earlier.hidden.or(row.views.get(1).hidden);
    }
    site.client
        .get(TABLE, row.getKey())
        .thenAccept(
            found -> {
              if (!isStopped) {
                StandbySimulation.runCheck(simulation, () -> verifyRow(site, found, earlier, view));
              }
            });
  }

  /** {@code earlier} is from the start of the read. */
  private static void verifyRow(Site site, Optional<Row> found, View earlier, View view) {
    BitSet numbers = new BitSet();
    found.ifPresent(
        row ->
            Splitter.on(',')
                .omitEmptyStrings()
                .split(new String(requireNonNull(row.getValue(COLUMN)), UTF_8))
                .forEach(number -> numbers.set(Integer.parseInt(number))));
    checkInvariant(
        !numbers.intersects(earlier.hidden),
        Kind.EARLY_EXPIRY,
        "site=%s shows numbers=%s, although earlier reads have hidden %s",
        site,
        numbers,
        earlier.hidden);
    view.shown.or(numbers);
    earlier.shown.andNot(numbers);
    earlier.shown.andNot(view.hidden);
    site.cluster.getCounts().add("standby.expired_numbers", earlier.shown.cardinality());
    view.hidden.or(earlier.shown);
  }
}
