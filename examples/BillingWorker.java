import static java.nio.charset.StandardCharsets.UTF_8;

import io.rowshard.client.ErrorCode;
import io.rowshard.client.Increment;
import io.rowshard.client.Put;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.RowshardException;
import java.util.List;
import java.util.Optional;

/**
 * An ingest worker that crashes, replays its input and still bills each event exactly once.
 *
 * <pre>
 * java -cp "$(bin/rowshard classpath)" examples/BillingWorker.java 127.0.0.1:7400 --crash
 * java -cp "$(bin/rowshard classpath)" examples/BillingWorker.java 127.0.0.1:7400
 * </pre>
 *
 * <p>The worker stores a checkpoint only after a flush, so it never skips an event. After a crash it
 * repeats the events since that checkpoint: the puts write the same cells again, and the increments
 * have no effect, because their idempotency keys are known.
 */
public final class BillingWorker {
  private static final String TABLE = "billing-example";
  private static final byte[] CHECKPOINT_KEY = encode("checkpoint");
  private static final int EVENT_COUNT = 10_000;
  private static final int CHECKPOINT_INTERVAL = 1_000;
  private static final int CRASH_OFFSET = 4_700;
  private static final int ACCOUNT_COUNT = 10;

  /** An entry of a replayable input, such as a queue's partition. Its offset identifies it. */
  private record Event(int offset, String account, long cents) {
    static Event read(int offset) {
      return new Event(offset, "account-" + offset % ACCOUNT_COUNT, 1 + offset % 7);
    }
  }

  private BillingWorker() {}

  public static void main(String[] arguments) {
    if (arguments.length == 0) {
      System.err.println("usage: BillingWorker HOST:PORT [--crash]");
      System.exit(2);
    }
    try (RowshardClient client = RowshardClient.connect(arguments[0])) {
      createTableIfAbsent(client);
      ingestEvents(client, List.of(arguments).contains("--crash"));
      verifyBill(client);
    }
  }

  private static void ingestEvents(RowshardClient client, boolean shouldCrash) {
    int firstOffset = readCheckpoint(client);
    System.out.println("starting at offset " + firstOffset);
    for (int offset = firstOffset; offset < EVENT_COUNT; offset++) {
      Event event = Event.read(offset);
      byte[] eventId = encode("event-" + event.offset());
      client.write(new Put(TABLE, eventId).add("account", encode(event.account())));
      var billed =
          client.write(
              new Increment(TABLE, encode(event.account()))
                  .add("cents", event.cents())
                  .idempotencyKey(eventId));
      if (shouldCrash && offset == CRASH_OFFSET) {
        billed.join();
        System.out.println("crashing after billing offset " + offset + ", before its checkpoint");
        Runtime.getRuntime().halt(1);
      }
      if ((offset + 1) % CHECKPOINT_INTERVAL == 0) {
        client.flush(); // Throws if any write failed, so the checkpoint never passes it.
        client.write(new Put(TABLE, CHECKPOINT_KEY).add("offset", encode("" + (offset + 1))));
      }
    }
    client.flush();
  }

  private static int readCheckpoint(RowshardClient client) {
    Optional<byte[]> offset = client.get(TABLE, CHECKPOINT_KEY).map(row -> row.getValue("offset"));
    return offset.map(text -> Integer.parseInt(new String(text, UTF_8))).orElse(0);
  }

  private static void verifyBill(RowshardClient client) {
    long expectedCents = 0;
    for (int offset = 0; offset < EVENT_COUNT; offset++) {
      expectedCents += Event.read(offset).cents();
    }
    long billedCents = 0;
    for (int account = 0; account < ACCOUNT_COUNT; account++) {
      billedCents += client.get(TABLE, encode("account-" + account)).orElseThrow().getLong("cents");
    }
    System.out.println("billed " + billedCents + " cents, expected " + expectedCents);
    if (billedCents != expectedCents) {
      throw new IllegalStateException("the bill is wrong");
    }
  }

  private static void createTableIfAbsent(RowshardClient client) {
    try {
      client.admin().createTable(TABLE, List.of());
    } catch (RowshardException e) {
      if (e.getCode() != ErrorCode.TABLE_EXISTS) {
        throw e;
      }
    }
  }

  private static byte[] encode(String text) {
    return text.getBytes(UTF_8);
  }
}
