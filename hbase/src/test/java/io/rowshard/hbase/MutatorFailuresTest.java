package io.rowshard.hbase;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.rowshard.client.ErrorCode;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteStatus;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinTask;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.client.Increment;
import org.apache.hadoop.hbase.client.RetriesExhaustedWithDetailsException;
import org.junit.jupiter.api.Test;

final class MutatorFailuresTest {
  private static final byte[] KEY = {1};

  private final MutatorFailures failures =
      new MutatorFailures(
          (report, mutator) -> {
            throw report;
          });

  @Test
  void onlyTheFirstReportOfARowIsRetriable() {
    Increment increment = new Increment(KEY);
    failures.addFailure(
        increment,
        new WriteException(
            WriteStatus.NOT_APPLIED,
            ErrorCode.TIMEOUT,
            new io.rowshard.client.Increment("t", KEY),
            "scripted failure",
            null),
        Thread.currentThread());

    var otherThreadReport =
        CompletableFuture.supplyAsync(this::catchReport, task -> new Thread(task).start()).join();
    var writerReport = catchReport();

    assertThat(otherThreadReport.getCause(0)).isNotInstanceOf(DoNotRetryIOException.class);
    assertThat(writerReport.getRow(0)).isSameAs(increment);
    assertThat(writerReport.getCause(0))
        .isInstanceOf(DoNotRetryIOException.class)
        .hasMessageContaining("already reported to thread=");
  }

  @Test
  void failureThatANestedTaskTookIsAlsoThrownToTheOuterOne() {
    Increment increment = new Increment(KEY);
    failures.addFailure(increment, new IOException("scripted failure"), Thread.currentThread());

    assertThat(ForkJoinTask.adapt(this::catchReport).invoke().getRow(0)).isSameAs(increment);
    assertThat(ForkJoinTask.adapt(this::catchReportIfAny).invoke()).isNull();
    assertThat(catchReport().getCause(0)).isInstanceOf(DoNotRetryIOException.class);
    assertThat(catchReportIfAny()).isNull();
  }

  private Throwable catchReportIfAny() {
    return catchThrowable(() -> failures.reportFailures(null));
  }

  private RetriesExhaustedWithDetailsException catchReport() {
    return catchThrowableOfType(
        RetriesExhaustedWithDetailsException.class, () -> failures.reportFailures(null));
  }
}
