package io.rowshard.testing.simulation.workload;

import com.google.common.primitives.Ints;
import io.rowshard.client.Append;
import io.rowshard.client.Quota;
import io.rowshard.client.Row;
import io.rowshard.client.TableOptions;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.testing.history.Violation.Kind;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Appends bursts of numbers to a table whose small quota keeps changing, one row for each client.
 * The refusals must lose, repeat and reorder none of them.
 */
public final class QuotaWorkload implements TableWorkload {
  private static final String TABLE = "quota";
  private static final String COLUMN = "numbers";

  private final class NumberList {
    final byte[] rowKey = context.chooseRowKey();
    final BitSet savedNumbers = new BitSet();
    final BitSet unappliedNumbers = new BitSet();
    int nextNumber;
  }

  private final WorkloadContext context;
  private final List<NumberList> lists = new ArrayList<>();

  /** Not iterated. */
  private final Map<ClientCore, NumberList> listsByClient = new HashMap<>();

  public QuotaWorkload(WorkloadContext context) {
    this.context = context;
  }

  /** A cluster that is not finalized refuses the quota. */
  @Override
  public CompletableFuture<?> createTable() {
    return context
        .createTable(TABLE, TableOptions.DEFAULT)
        .thenCompose(unused -> context.observeCall(setRandomQuota(), result -> {}, failure -> {}));
  }

  private CompletableFuture<Void> setRandomQuota() {
    int rowsPerSecond = context.choices().chooseCount(5, 200);
    return context
        .admin()
        .setQuota(
            TABLE,
            context.choices().isChosen(0.5)
                ? Quota.ofRowsPerSecond(rowsPerSecond)
                : Quota.ofBytesPerSecond(50L * rowsPerSecond));
  }

  @Override
  public void changeTable() {
    context.observeCall(
        context.choices().isChosen(0.2) ? context.admin().deleteQuota(TABLE) : setRandomQuota(),
        result -> {},
        failure -> {});
  }

  @Override
  public void issueWrite(ClientCore client) {
    NumberList list = listsByClient.computeIfAbsent(client, unused -> addList());
    for (int count = context.choices().chooseCount(1, 8); count > 0; count--) {
      int number = list.nextNumber++;
      context.observeCall(
          client.tryWrite(new Append(TABLE, list.rowKey).add(COLUMN, Ints.toByteArray(number))),
          result -> list.savedNumbers.set(number),
          failure -> list.unappliedNumbers.set(number, WorkloadContext.isNotApplied(failure)));
    }
  }

  private NumberList addList() {
    NumberList list = new NumberList();
    lists.add(list);
    return list;
  }

  @Override
  public void issueRead(ClientCore client) {
    if (!lists.isEmpty()) {
      var unused = readList(client, context.choices().chooseElement(lists));
    }
  }

  @Override
  public boolean verifyTable(ClientCore client) {
    return List.copyOf(lists).stream()
        .allMatch(list -> context.simulation().await(readList(client, list)));
  }

  private CompletableFuture<Boolean> readList(ClientCore client, NumberList list) {
    BitSet expectedNumbers = (BitSet) list.savedNumbers.clone();
    return context.observeCall(
        WorkloadContext.readRow(client, TABLE, list.rowKey),
        row -> checkRow(row, list, expectedNumbers),
        failure -> {});
  }

  private void checkRow(Row row, NumberList list, BitSet missingNumbers) {
    byte[] value = row.getValue(COLUMN);
    IntBuffer numbers = ByteBuffer.wrap(value == null ? new byte[0] : value).asIntBuffer();
    for (int previous = -1; numbers.hasRemaining(); ) {
      int number = numbers.get();
      context.checkPromise(
          number > previous,
          number == previous ? Kind.DUPLICATE_EFFECT : Kind.CLIENT_ORDER,
          "a throttled append of number=%d follows number=%d",
          number,
          previous);
      context.checkPromise(
          !list.unappliedNumbers.get(number),
          Kind.NOT_APPLIED_VISIBLE,
          "the throttled append of number=%d was reported as not applied",
          number);
      missingNumbers.clear(number);
      previous = number;
    }
    context.checkPromise(
        missingNumbers.isEmpty(),
        Kind.LOST_WRITE,
        "the saved appends %s of a table with a quota are missing",
        missingNumbers);
  }
}
