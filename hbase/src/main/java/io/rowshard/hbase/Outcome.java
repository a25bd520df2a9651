package io.rowshard.hbase;

import org.apache.hadoop.hbase.client.CheckAndMutateResult;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.Row;
import org.apache.hadoop.hbase.client.RowMutations;

/**
 * The outcome of a successful action.
 *
 * @param isApplied false if the action's condition did not hold
 */
record Outcome(boolean isApplied, Result result) {
  static final Outcome NOT_APPLIED = new Outcome(false, Result.EMPTY_RESULT);

  /** Returns whether {@code action} needs no {@code CheckAndMutate}, which HBase 2.3 lacks. */
  static boolean isUnconditional(Row action) {
    return action instanceof Get || action instanceof Mutation || action instanceof RowMutations;
  }

  CheckAndMutateResult toConditionalResult() {
    return new CheckAndMutateResult(isApplied, result.isEmpty() ? null : result);
  }

  /** Returns the element of a batch's results for {@code action}. */
  Object toBatchResult(Row action) {
    return isUnconditional(action) ? result : (Object) toConditionalResult();
  }
}
