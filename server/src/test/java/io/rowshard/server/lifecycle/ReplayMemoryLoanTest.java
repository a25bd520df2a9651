package io.rowshard.server.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.runtime.MemoryPool;
import org.junit.jupiter.api.Test;

class ReplayMemoryLoanTest {
  private final MemoryPool replayPool = new MemoryPool(100);
  private final MemoryPool sessionPool = new MemoryPool(640);
  private final ReplayMemoryLoan loan = new ReplayMemoryLoan(replayPool, sessionPool);

  @Test
  void loanIsRepaidAsRecordsAreReleased() {
    assertThat(loan.updateLoan(true)).isEqualTo(250);
    assertThat(replayPool.getLimitBytes()).isEqualTo(200);
    replayPool.charge(140);

    assertThat(loan.updateLoan(false)).isEqualTo(100);
    assertThat(replayPool.getFreeBytes()).isZero();

    replayPool.release(140);
    assertThat(loan.updateLoan(false)).isZero();
    assertThat(replayPool.getLimitBytes()).isEqualTo(100);
  }

  @Test
  void sessionsThatUseAQuarterOfTheirPoolLendNothing() {
    sessionPool.charge(160);
    replayPool.charge(150); // One indivisible record may exceed the pool.

    assertThat(loan.updateLoan(true)).isZero();
    assertThat(replayPool.getLimitBytes()).isEqualTo(100);
  }
}
