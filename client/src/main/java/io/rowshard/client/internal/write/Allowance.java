package io.rowshard.client.internal.write;

import io.rowshard.protocol.cluster.WriteQuotas;
import io.rowshard.protocol.proto.QuotaAllowance;
import io.rowshard.protocol.proto.WriteQuota;

/** What remains of a {@link QuotaAllowance}. Rows beyond it would only be refused. */
final class Allowance {
  final WriteQuota quota;
  private long amount;

  Allowance(QuotaAllowance allowance) {
    quota = allowance.getQuota();
    amount = allowance.getAmount();
  }

  boolean isExhausted() {
    return amount <= 0;
  }

  void chargeRow(int byteCount) {
    amount -= WriteQuotas.computeCost(quota, 1, byteCount);
  }
}
