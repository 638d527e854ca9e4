package example.hubbard.ledgerkv;

import com.google.gson.JsonObject;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import okio.BufferedSource;

/** Delivers each transaction in order and exactly once. It resumes after the last complete event, on any node, until it is closed. */
public final class Watch implements Cursor<Event>, Closeable {
  /** A node sends a progress event twice a second. */
  static final long MIN_SILENCE_MS = 3_000;
  /** TLS delivers only whole records of 16 KiB, so the limit doubles after each silent connection until a slow link meets it. */
  private static final long MAX_SILENCE_MS = 24_000;
  private static final Map<String, String> BROKEN_STREAM = Collections.singletonMap("event", "error");

  private final Client client;
  private final String path;
  private final Deadline deadline;
  /** The reader holds it, so that no other thread closes the response during a read. */
  private final Object readLock = new Object();
  private String after;
  private boolean hasStarted;
  private int failureCount;
  /** It counts those of stream, progress events included. */
  private long eventCount;
  private long silenceMs = MIN_SILENCE_MS;
  private volatile String cursor;
  private volatile Attempt stream;
  private volatile boolean isClosed;

  Watch(Client client, String path, String after) {
    this.client = client;
    this.path = path;
    this.after = after;
    cursor = after;
    deadline = new Deadline(Long.MAX_VALUE / 2, () -> isClosed || client.isClosed);
  }

  /** Blocks until the next transaction. It fails only if the request itself is refused, or with the code canceled. */
  @Override
  public Event readNext() throws LedgerException {
    synchronized (readLock) {
      return readEvent();
    }
  }

  /**
   * Returns the position through which every event was returned. Store it, and pass it as after to resume. Another ledger refuses it.
   * Until a node has accepted the watch, it is the parameter after, which may be null.
   */
  public String getCursor() {
    return cursor;
  }

  /** Any thread may call it. */
  @Override
  public void close() {
    isClosed = true;
    Attempt current = stream;
    if (current != null) {
      current.cancelAttempt();
    }
    synchronized (readLock) {
      closeStream();
    }
  }

  private Event readEvent() throws LedgerException {
    while (true) {
      deadline.checkDeadline("none");
      if (stream == null) {
        openStream();
        continue;
      }
      String requestedId = stream.response.request().header("Ledger-Id");
      String ledgerId = stream.response.header("Ledger-Id", requestedId.equals("*") ? client.transport.getLedgerId() : requestedId);
      Map<String, String> fields = readEventFields(stream.response.body().source());
      JsonObject data = Codec.parseObject(fields.getOrDefault("data", ""));
      // The stream of a ledger that the client has left counts as broken.
      boolean isAccepted = client.transport.acceptResponse(ledgerId, data);
      switch (isAccepted ? fields.getOrDefault("event", "") : "error") {
        case "":
          Event event = new Event(data);
          for (JsonObject write : Codec.getObjects(data, "writes")) {
            event.writes.add(new Item(Codec.getString(write, "key"), write, event.transactionId));
          }
          advanceCursor(event.transactionId, ledgerId);
          return event;
        case "progress":
          advanceCursor(Codec.getTransactionId(data, "transaction_id"), ledgerId);
          break;
        case "error":
          failStream(isAccepted ? Codec.decodeError(data) : null);
          break;
        default:
          break;
      }
    }
  }

  private void openStream() throws LedgerException {
    try {
      stream = client.transport.sendRequest(new Request(Request.Kind.WATCH, Codec.formatPath(path, "after", after), null), deadline);
      stream.response.body().source().timeout().timeout(silenceMs, TimeUnit.MILLISECONDS);
      eventCount = 0;
    } catch (LedgerException failure) {
      if (!hasStarted || !failure.isTemporary()) {
        throw failure;
      }
      deadline.sleepForBackoff(failureCount++, "none");
    }
  }

  /** Throws the error of an event unless another node may not have it. It is null for a broken stream. */
  private void failStream(LedgerException error) throws LedgerException {
    Attempt failed = stream;
    closeStream();
    deadline.checkDeadline("none");
    if (error != null && !error.isTemporary() && !error.hasCode("wrong_ledger")) {
      throw error;
    }
    failed.penalizeAddress(true);
    deadline.sleepForBackoff(failureCount++, "none");
  }

  private void advanceCursor(String transactionId, String ledgerId) {
    hasStarted = true;
    // Every connection starts with a progress event, so one event shows no health.
    if (++eventCount > 1) {
      failureCount = 0;
      silenceMs = MIN_SILENCE_MS;
    }
    after = transactionId;
    cursor = ledgerId == null ? transactionId : transactionId + "@" + ledgerId;
  }

  private void closeStream() {
    if (stream != null) {
      stream.cancelAttempt();
      stream.response.close();
      stream = null;
    }
  }

  /** Returns the fields of the next server-sent event. A broken or silent connection counts as an error event. */
  private Map<String, String> readEventFields(BufferedSource source) {
    Map<String, String> fields = new LinkedHashMap<>();
    try {
      for (String line; !(line = source.readUtf8LineStrict(Attempt.MAX_RESPONSE_BYTES)).isEmpty() || !fields.containsKey("data");) {
        String[] field = line.split(": ", 2);
        fields.put(field[0], field[field.length - 1]);
      }
      return fields;
    } catch (IOException broken) {
      if (broken instanceof InterruptedIOException && eventCount <= 1) {
        silenceMs = Math.min(2 * silenceMs, MAX_SILENCE_MS);
      }
      return BROKEN_STREAM;
    }
  }
}
