package example.hubbard.ledgerkv;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/**
 * A queue on the local disk. Each entry executes exactly once and in order, across crashes and any time offline. Threads can share it.
 *
 * <p>An entry leaves the queue when the handler of its result returns. After an exception or a crash, the handler receives that result again.
 * A handler may append entries, get the status and close the outbox.
 */
public final class Outbox implements Closeable {
  private final Client client;
  private final OutboxLog log;
  private final Semaphore appends = new Semaphore(0);
  private volatile boolean isClosed;
  /** It admits one sender, which owns the fields below. */
  private final Object sendLock = new Object();
  /** It is null until the cluster has answered, and after a failure, so that an entry which waits offline still executes after a restore. */
  private String ledgerId;
  /** It halves when a proxy or a slow link does not carry a request. */
  private int maxEntriesPerRequest = OutboxLog.MAX_BATCH_ENTRIES;

  /** Opens or creates the outbox, and locks directory. It needs no network. */
  public Outbox(Client client, Path directory) throws IOException {
    this.client = client;
    log = new OutboxLog(directory);
  }

  /** Returns the sequence number of the entry once it is on disk. */
  public long appendTransaction(Transaction transaction, String reference) throws IOException {
    return appendEntries(Collections.singletonList(new OutboxEntry(transaction, reference)));
  }

  /** Returns the last sequence number, after one sync. A crash during the call may keep any prefix. */
  public long appendEntries(List<OutboxEntry> entries) throws IOException {
    List<JsonObject> records = new ArrayList<>();
    entries.forEach(entry -> records.add(entry.createRecord()));
    long lastSequence = log.appendEntries(client.session.name, records);
    appends.release();
    return lastSequence;
  }

  public OutboxStatus getStatus() {
    return log.getStatus();
  }

  /** Sends entries until none is left. After an exception, the unhandled entries remain. */
  public void flushEntries(Consumer<OutboxResult> handler) throws IOException {
    checkOutsideHandler();
    synchronized (sendLock) {
      for (List<JsonObject> entries; !(entries = log.readPendingEntries()).isEmpty();) {
        try {
          sendEntries(entries, handler);
        } catch (LedgerException failure) {
          boolean hasLeftLedger = ledgerId != null && !ledgerId.equals(client.transport.getLedgerId());
          ledgerId = null;
          if (!hasLeftLedger) {
            // An earlier call or process may have submitted the entry.
            throw failure.withOutcome(Outcome.UNKNOWN);
          }
        }
      }
    }
  }

  /** Sends entries as they are appended, until the outbox or its client is closed. It throws only an error that no retry corrects. */
  public void runSender(Consumer<OutboxResult> handler) throws IOException {
    Deadline lifetime = createDeadline(Long.MAX_VALUE / 2);
    try {
      for (int failureCount = 0; ; lifetime.checkDeadline("none")) {
        try {
          if (appends.drainPermits() > 0 || getStatus().pendingCount > 0) {
            flushEntries(handler);
          }
          failureCount = 0;
          lifetime.waitForSignal(appends, Long.MAX_VALUE);
        } catch (LedgerException failure) {
          // An upgrade ends upgrade_required. A client can yet follow the successor after wrong_ledger.
          if (!failure.isTemporary() && !failure.hasCode("upgrade_required", "wrong_ledger")) {
            throw failure;
          }
          lifetime.sleepForBackoff(failureCount++, "none");
        }
      }
    } catch (IOException failure) {
      if (!isClosed && !client.isClosed) {
        throw failure;
      }
    }
  }

  /** Removes the oldest entry, which must have this sequence. An earlier attempt may have committed. */
  public void abandonEntry(long sequence, Consumer<OutboxResult> handler) throws IOException {
    checkOutsideHandler();
    synchronized (sendLock) {
      log.abandonEntry(sequence);
      sendEntries(log.readPendingEntries(), handler);
    }
  }

  /**
   * Ends the sender and releases the directory. The pending entries remain on disk.
   * If a handler is running, it returns at once, and the sender releases the directory after it has recorded that result.
   */
  @Override
  public void close() throws IOException {
    isClosed = true;
    log.close();
  }

  /** A second sender would deliver and acknowledge the entry whose handler is running. */
  private void checkOutsideHandler() {
    if (Thread.holdsLock(sendLock)) {
      throw new IllegalStateException("a handler must not send or abandon entries; the running sender sends those that it appends");
    }
  }

  private Deadline createDeadline(long timeoutMs) {
    return new Deadline(timeoutMs, () -> isClosed || client.isClosed);
  }

  /** Delivers the results of a prefix of entries, or lowers maxEntriesPerRequest, or throws. */
  private void sendEntries(List<JsonObject> entries, Consumer<OutboxResult> handler) throws IOException {
    JsonObject first = entries.get(0);
    if (log.isAbandoned(first.get("sequence").getAsLong()) || !first.has("transaction")) {
      deliverResult(new OutboxResult(first, null, new LedgerException("abandoned", "the entry was removed without an outcome").withOutcome(Outcome.UNKNOWN)), handler);
      return;
    }
    Deadline deadline = createDeadline(client.timeoutMs);
    if (ledgerId == null || !ledgerId.equals(client.transport.getLedgerId())) {
      ledgerId = client.transport.probeCluster(deadline);
    }
    if (ledgerId == null || ledgerId.length() < 8) {
      throw new LedgerException("invalid_response", "no response had a valid header Ledger-Id");
    }
    JsonObject batch = log.prepareBatch(entries, ledgerId, client.transport.members.getPredecessorIds());
    List<String> lines = encodeLines(entries, batch, true);
    String[] results = sendLines(lines, deadline);
    // Until an upgrade is finalized, a node refuses the field after. The lines of one request still execute in order.
    LedgerException refusal = results.length == 0 ? null : Codec.decodeError(Codec.parseObject(results[0]));
    if (refusal != null && refusal.hasCode("upgrade_required")) {
      lines = encodeLines(entries, batch, false);
      results = sendLines(lines, deadline);
    }
    for (int index = 0; index < Math.min(results.length, lines.size()); index++) {
      OutboxResult result;
      try {
        result = decodeResult(entries.get(index), Codec.parseObject(results[index]));
      } catch (LedgerException failure) {
        if (index == 0) {
          throw failure;
        }
        return; // The next request starts at this entry.
      }
      deliverResult(result, handler);
    }
  }

  /** The cluster orders only the requests of one session, so the entries of a later opening wait for the next request. */
  private List<String> encodeLines(List<JsonObject> entries, JsonObject batch, boolean statesOrder) {
    List<String> lines = new ArrayList<>();
    JsonElement session = entries.get(0).getAsJsonObject("identity").get("session");
    long previousNumber = 0;
    for (JsonObject entry : entries.subList(0, Math.min(entries.size(), maxEntriesPerRequest))) {
      JsonObject identity = entry.getAsJsonObject("identity");
      if (!session.equals(identity.get("session")) || entry.get("sequence").getAsLong() > batch.get("last_sequence").getAsLong()) {
        break;
      }
      JsonObject line = entry.getAsJsonObject("transaction").deepCopy();
      if (!Codec.getOptionalString(identity, "client_id").isEmpty()) {
        line.add("client_id", identity.get("client_id"));
      }
      line.add("session", session);
      line.add("request_number", identity.get("request_number"));
      if (statesOrder) {
        line.addProperty("after", previousNumber);
      }
      line.addProperty("first_ledger", batch.get("ledger_tag").getAsString().substring(1));
      lines.add(line.toString());
      previousNumber = identity.get("request_number").getAsLong();
    }
    return lines;
  }

  /** Returns the lines of the response, or none if a smaller request is due. */
  private String[] sendLines(List<String> lines, Deadline deadline) throws LedgerException {
    Request request = lines.size() == 1 ? new Request(Request.Kind.WRITE, "/v1/transactions", lines.get(0))
        : new Request(Request.Kind.STREAM, "/v1/transactions/stream", String.join("\n", lines) + "\n");
    request.boundLedgerId = ledgerId;
    try {
      String[] results = client.transport.sendRequest(request, deadline).text.split("\n", -1);
      maxEntriesPerRequest = Math.min(maxEntriesPerRequest + 1, OutboxLog.MAX_BATCH_ENTRIES);
      return results;
    } catch (LedgerException failure) {
      if (lines.size() == 1 && failure.getDetails().has("code")) {
        return new String[] {Codec.createObject("error", failure.getDetails(), "outcome", failure.outcome.name().toLowerCase(Locale.ROOT)).toString()};
      } else if (lines.size() > 1 && failure.hasCode("too_large", "timeout")) {
        maxEntriesPerRequest = lines.size() / 2;
        if (failure.hasCode("too_large")) {
          return new String[0];
        }
      }
      throw failure;
    }
  }

  /** Throws unless the line is a final outcome. */
  private OutboxResult decodeResult(JsonObject entry, JsonObject line) throws LedgerException {
    client.transport.acceptResponse(ledgerId, line);
    LedgerException failure = Codec.decodeError(line);
    // The content of an entry never changes, so the transaction that an expired request ID names is its own.
    if (failure == null || failure.hasCode("request_expired") && failure.getDetails().has("transaction_id")) {
      CommitResult commit = failure == null ? CommitResult.decodeResponse(line) : new CommitResult(failure.getDetails());
      return new OutboxResult(entry, commit, null);
    } else if (failure.outcome == Outcome.REFUSED || failure.hasCode("ledger_restored")) {
      return new OutboxResult(entry, null, failure.outcome == null ? failure.withOutcome(Outcome.UNKNOWN) : failure);
    }
    String code = failure.hasCode("request_expired", "request_conflict") ? "outbox_copied" : failure.getCode();
    throw new LedgerException(code, "outbox entry " + entry.get("sequence") + ": " + failure.getMessage(), failure.getDetails());
  }

  private void deliverResult(OutboxResult result, Consumer<OutboxResult> handler) throws IOException {
    log.beginDelivery(result.sequence);
    try {
      handler.accept(result);
      log.acknowledgeEntry(result.sequence);
    } finally {
      log.endDelivery();
    }
  }
}
