package io.rowshard.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.RateLimiter;
import io.rowshard.client.Row;
import io.rowshard.client.RowScanner;
import io.rowshard.client.RowshardClient;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * Produces billing events, of which some are resent, and a ledger of puts, deletes and appends
 * whose result depends on their order. Each topic is named after its table.
 */
final class BillingLoad {
  static final String BILLING = "billing";
  static final String LEDGER = "ledger";

  private static final int ACCOUNT_COUNT = 1000;
  private static final int LEDGER_ROW_COUNT = 500;
  private static final int EVENTS_PER_LEDGER_RECORD = 10;
  private static final int EVENTS_PER_RESEND = 100;
  private static final int EVENTS_PER_SECOND = 20_000;

  private final Random random = new Random(1);
  private final Producer<String, String> producer;
  private final Map<String, Long> expectedCents = new HashMap<>();
  private final Map<String, String> expectedLedger = new HashMap<>();
  private int eventCount;
  private long targetEventCount;

  BillingLoad(Producer<String, String> producer) {
    this.producer = producer;
  }

  static String formatKey(int index) {
    return "%03d".formatted(index);
  }

  long getEventCount() {
    return targetEventCount;
  }

  long getBillingRecordCount() {
    return targetEventCount + targetEventCount / EVENTS_PER_RESEND;
  }

  long getLedgerRecordCount() {
    return targetEventCount / EVENTS_PER_LEDGER_RECORD;
  }

  /** Produces events in the background, at a rate that keeps the sink busy during a fault. */
  CompletableFuture<Void> startProduction(int count) {
    targetEventCount += count;
    return CompletableFuture.runAsync(() -> produceEvents(count));
  }

  private void produceEvents(int count) {
    RateLimiter limiter = RateLimiter.create(EVENTS_PER_SECOND);
    for (int i = 0; i < count; i++) {
      limiter.acquire();
      eventCount++;
      String account = formatKey((int) (ACCOUNT_COUNT * Math.pow(random.nextDouble(), 3)));
      long cents = 1L + random.nextInt(1000);
      long nowMillis = System.currentTimeMillis();
      String event =
          "{\"id\":\"e%d\",\"time\":%d,\"cents\":%d}".formatted(eventCount, nowMillis, cents);
      expectedCents.merge(account, cents, Long::sum);
      sendRecord(BILLING, nowMillis, account, event);
      if (eventCount % EVENTS_PER_RESEND == 0) {
        sendRecord(BILLING, nowMillis + 1000, account, event);
      }
      if (eventCount % EVENTS_PER_LEDGER_RECORD == 0) {
        produceLedgerRecord(nowMillis);
      }
    }
    producer.flush();
  }

  static long countBilledEvents(RowshardClient client) {
    return readTable(client, BILLING, row -> row.getLong("events")).values().stream()
        .mapToLong(Long::longValue)
        .sum();
  }

  void verifyTables(RowshardClient client) {
    assertThat(countBilledEvents(client)).isEqualTo(eventCount);
    assertThat(readTable(client, BILLING, row -> row.getLong("cents"))).isEqualTo(expectedCents);
    assertThat(readTable(client, LEDGER, row -> new String(row.getValue("log"), UTF_8)))
        .isEqualTo(expectedLedger);
  }

  private void produceLedgerRecord(long nowMillis) {
    String key = formatKey(2 * random.nextInt(LEDGER_ROW_COUNT));
    String entry = eventCount + ";";
    int choice = random.nextInt(20);
    if (choice == 0) {
      expectedLedger.remove(key);
      sendRecord(LEDGER, nowMillis, key, null);
      return;
    }
    boolean isPut = choice == 1;
    expectedLedger.merge(key, entry, (old, suffix) -> isPut ? suffix : old + suffix);
    sendRecord(
        LEDGER,
        nowMillis,
        key,
        "{\"op\":\"%s\",\"log\":\"%s\"}".formatted(isPut ? "put" : "append", entry));
  }

  private void sendRecord(String topic, long timestampMillis, String key, String value) {
    var unused = producer.send(new ProducerRecord<>(topic, null, timestampMillis, key, value));
  }

  private static <T> Map<String, T> readTable(
      RowshardClient client, String table, Function<Row, T> reader) {
    Map<String, T> values = new HashMap<>();
    try (RowScanner rows = client.scan(table, new byte[0], new byte[0])) {
      rows.forEach(row -> values.put(new String(row.getKey(), UTF_8), reader.apply(row)));
    }
    return values;
  }
}
