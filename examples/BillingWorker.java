import static java.nio.charset.StandardCharsets.UTF_8;

import io.rowshard.client.Condition;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.Increment;
import io.rowshard.client.Put;
import io.rowshard.client.RowWriter;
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
 * <p>The worker stores a checkpoint only after a flush, so it never skips an event. After a crash
 * it repeats the events since that checkpoint: the puts write the same cells again, and the
 * increments have no effect, because their idempotency keys are known. Once the table has dropped
 * those keys, after 24 hours, the event times make the replay fail with KEY_EXPIRED instead of
 * billing twice.
 */
public final class BillingWorker {
  private static final String TABLE = "billing-example";
  private static final byte[] CHECKPOINT_KEY = encode("checkpoint");
  private static final byte[] INPUT_KEY = encode("input");
  private static final int EVENT_COUNT = 10_000;
  private static final int CHECKPOINT_INTERVAL = 1_000;
  private static final int CRASH_OFFSET = 4_700;
  private static final int ACCOUNT_COUNT = 10;

  /**
   * An entry of a replayable input, such as a queue's partition. Its offset identifies it, and a
   * replay returns the same time.
   */
  private record Event(int offset, long timeMillis, String account, long cents) {
    static Event read(long inputStartMillis, int offset) {
      String account = "account-" + offset % ACCOUNT_COUNT;
      return new Event(offset, inputStartMillis + offset, account, 1 + offset % 7);
    }
  }

  private BillingWorker() {}

  public static void main(String[] arguments) {
    if (arguments.length == 0) {
      System.err.println("usage: BillingWorker HOST:PORT [--crash]");
      System.exit(2);
    }
    try (RowshardClient client = RowshardClient.connect(arguments[0]);
        RowWriter writer = client.createWriter()) {
      createTableIfAbsent(client);
      long inputStartMillis = openInput(client, writer);
      boolean shouldCrash = List.of(arguments).contains("--crash");
      ingestEvents(writer, inputStartMillis, readCheckpoint(client), shouldCrash);
      verifyBill(client, inputStartMillis);
    }
  }

  /** Returns the time of the first event. It is stored, because this input is generated. */
  private static long openInput(RowshardClient client, RowWriter writer) {
    byte[] startMillis = encode("" + (System.currentTimeMillis() - EVENT_COUNT));
    Put input = new Put(TABLE, INPUT_KEY).add("start", startMillis);
    writer.write(input.condition(Condition.isAbsent("start")));
    writer.flush();
    byte[] stored = client.get(TABLE, INPUT_KEY).orElseThrow().getValue("start");
    return Long.parseLong(new String(stored, UTF_8));
  }

  private static void ingestEvents(
      RowWriter writer, long inputStartMillis, int firstOffset, boolean shouldCrash) {
    System.out.println("starting at offset " + firstOffset);
    for (int offset = firstOffset; offset < EVENT_COUNT; offset++) {
      Event event = Event.read(inputStartMillis, offset);
      byte[] eventId = encode("event-" + event.offset());
      writer.write(new Put(TABLE, eventId).add("account", encode(event.account())));
      var billed =
          writer.write(
              new Increment(TABLE, encode(event.account()))
                  .add("cents", event.cents())
                  .idempotencyKey(eventId, event.timeMillis()));
      if (shouldCrash && offset == CRASH_OFFSET) {
        billed.join();
        System.out.println("crashing after billing offset " + offset + ", before its checkpoint");
        Runtime.getRuntime().halt(1);
      }
      if ((offset + 1) % CHECKPOINT_INTERVAL == 0) {
        writer.flush(); // Throws if any write failed, so the checkpoint never passes it.
        writer.write(new Put(TABLE, CHECKPOINT_KEY).add("offset", encode("" + (offset + 1))));
      }
    }
    writer.flush();
  }

  private static int readCheckpoint(RowshardClient client) {
    Optional<byte[]> offset = client.get(TABLE, CHECKPOINT_KEY).map(row -> row.getValue("offset"));
    return offset.map(text -> Integer.parseInt(new String(text, UTF_8))).orElse(0);
  }

  private static void verifyBill(RowshardClient client, long inputStartMillis) {
    long expectedCents = 0;
    for (int offset = 0; offset < EVENT_COUNT; offset++) {
      expectedCents += Event.read(inputStartMillis, offset).cents();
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
