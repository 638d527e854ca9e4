package example.hubbard.ledgerkv;

import com.google.gson.JsonObject;
import java.io.Closeable;
import java.io.IOException;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import okio.BufferedSource;

/** Delivers each transaction in order and exactly once. It resumes after the last complete event, on any node, until it is closed. */
public final class Watch implements Cursor<Event>, Closeable {
  /** A node sends a progress event twice a second. */
  static final long SILENCE_MS = 3_000;
  private static final Map<String, String> BROKEN_STREAM = Collections.singletonMap("event", "error");

  private final Client client;
  private final String path;
  private final Deadline deadline;
  private String after;
  /** The ledger that sent the last event. */
  private String cursorLedgerId;
  private volatile Attempt stream;
  private volatile boolean isClosed;

  Watch(Client client, String path, String after) {
    this.client = client;
    this.path = path;
    this.after = after;
    deadline = new Deadline(Long.MAX_VALUE / 2, () -> isClosed || client.isClosed);
  }

  /** Blocks until the next transaction. It fails only if the request itself is refused, or with the code canceled. */
  @Override
  public Event readNext() throws LedgerException {
    for (int failureCount = 0; ; deadline.checkDeadline("none")) {
      Attempt current = stream;
      if (current == null) {
        current = client.transport.sendRequest(new Request(Request.Kind.WATCH, Codec.formatPath(path, "after", after), null), deadline);
        stream = current;
      }
      String ledgerId = current.response.request().header("Ledger-Id").equals("*") ? client.transport.getLedgerId() : current.response.request().header("Ledger-Id");
      // The stream of a ledger that the client has left counts as broken.
      Map<String, String> fields = Objects.equals(ledgerId, client.transport.getLedgerId()) ? readEventFields(current.response.body().source()) : BROKEN_STREAM;
      JsonObject data = Codec.parseObject(fields.getOrDefault("data", ""));
      switch (fields.getOrDefault("event", "")) {
        case "":
          Event event = new Event(data);
          for (JsonObject write : Codec.getObjects(data, "writes")) {
            event.writes.add(new Item(Codec.getString(write, "key"), write, event.transactionId));
          }
          after = client.recordId(event.transactionId);
          cursorLedgerId = ledgerId;
          return event;
        case "progress":
          after = Codec.getTransactionId(data, "transaction_id");
          cursorLedgerId = cursorLedgerId == null ? null : ledgerId;
          failureCount = 0;
          break;
        case "error":
          // If the cause lasts, the next request is refused with it.
          current.cancelAttempt();
          current.response.close();
          stream = null;
          deadline.sleepForBackoff(failureCount++, "none");
          break;
        default:
          break;
      }
    }
  }

  /** Returns the position after the last event, or null before the first. Store it, and pass it as after to resume. Another ledger refuses it. */
  public String getCursor() {
    return cursorLedgerId == null ? null : after + "@" + cursorLedgerId;
  }

  /** Any thread may call it. */
  @Override
  public void close() {
    isClosed = true;
    Attempt current = stream;
    if (current != null) {
      current.cancelAttempt();
    }
  }

  /** Returns the fields of the next server-sent event. A broken or silent connection counts as an error event. */
  private static Map<String, String> readEventFields(BufferedSource source) {
    Map<String, String> fields = new LinkedHashMap<>();
    try {
      for (String line; !(line = source.readUtf8LineStrict(Attempt.MAX_RESPONSE_BYTES)).isEmpty() || !fields.containsKey("data");) {
        String[] field = line.split(": ", 2);
        fields.put(field[0], field[field.length - 1]);
      }
      return fields;
    } catch (IOException broken) {
      return BROKEN_STREAM;
    }
  }
}
