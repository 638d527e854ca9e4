package example.hubbard.ledgerkv;

import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The operations on the records of an outbox. Its memory does not grow with the backlog. */
final class OutboxLog implements Closeable {
  /** The cluster keeps this many outcomes of an undated session for ever, so no more entries are sent without a durable acknowledgement. */
  static final int MAX_BATCH_ENTRIES = 32;
  private static final long MAX_BATCH_BYTES = 1 << 20;
  /** This many bytes of acknowledged records make a log worth rewriting. */
  private static final long MIN_COMPACTED_BYTES = 1 << 20;
  /** The size of the random step between request numbers, and the shift of the Unix time in milliseconds. */
  private static final int RANDOM_BITS = 20;
  /** It keeps request numbers below 2^63 with any clock. */
  private static final long MAX_TIME_MS = 1L << 42;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final OutboxFile file;
  /** It is new at each opening, because a disk image cannot tell that it is a copy. */
  private final String session = Session.generateSecret();
  private OutboxState state;
  /** The last entry whose result the program may have seen, in this process or an earlier one. */
  private long disclosedSequence;
  /** No pending entry precedes it. */
  private long pendingOffset;
  /** The newest reference before pendingOffset. */
  private String acknowledgedReference = "";
  /** While the handler has a result, close only sets isClosing, so that the acknowledgement can be written. */
  private boolean isDelivering;
  private boolean isClosing;

  OutboxLog(Path directory) throws IOException {
    file = new OutboxFile(directory);
    boolean isOpen = false;
    try {
      try {
        openFile();
      } catch (OutboxFile.WriteException full) {
        openFile();
      }
      disclosedSequence = state.batch == null ? 0 : state.batch.get("last_sequence").getAsLong();
      isOpen = true;
    } catch (IOException | RuntimeException error) {
      throw new IOException("open the outbox " + directory + ": " + error.getMessage(), error);
    } finally {
      if (!isOpen) {
        file.close();
      }
    }
  }

  /** Time and chance make a number unique among copies of the directory. Pending entries differ modulo the size of a batch. */
  static long generateRequestNumber(long previous, boolean isPreviousPending) {
    long quotient = Math.max(previous, Math.min(System.currentTimeMillis(), MAX_TIME_MS) << RANDOM_BITS) / MAX_BATCH_ENTRIES + 1 + RANDOM.nextInt(1 << RANDOM_BITS);
    return quotient * MAX_BATCH_ENTRIES + (isPreviousPending ? (previous + 1) % MAX_BATCH_ENTRIES : 0);
  }

  synchronized OutboxStatus getStatus() {
    return new OutboxStatus(state.lastSequence, state.lastReference, state.getPendingCount());
  }

  /** Gives each entry its sequence and its identity, and returns the last sequence. */
  synchronized long appendEntries(String clientName, List<JsonObject> entries) throws IOException {
    long number = state.lastIdentity.has("request_number") ? state.lastIdentity.get("request_number").getAsLong() : 0;
    long sequence = state.lastSequence;
    for (JsonObject entry : entries) {
      number = generateRequestNumber(number, sequence > state.acknowledgedSequence);
      entry.addProperty("sequence", ++sequence);
      entry.add("identity", Codec.createObject("client_id", clientName, "session", session, "request_number", number));
    }
    appendRecords(entries, true);
    return state.lastSequence;
  }

  /** Returns the oldest entries without an acknowledgement, as many as fit one batch. */
  synchronized List<JsonObject> readPendingEntries() throws IOException {
    List<JsonObject> entries = readBatch();
    if (pendingOffset >= MIN_COMPACTED_BYTES && compactFile(entries) && !entries.isEmpty()) {
      try {
        file.reserve.allocateSpace(entries.size(), file.sizeBytes, 0);
      } catch (IOException ignored) {
        // Without the reserve, the entries can still be sent.
      }
    }
    return entries;
  }

  /**
   * Returns the durable batch record that contains the first of entries. It names the first ledger to which its entries are sent.
   * After a succession, entries whose results nobody has seen get a new record. The successor then executes those of which it has no outcome.
   */
  synchronized JsonObject prepareBatch(List<JsonObject> entries, String ledgerId, List<String> predecessorIds) throws IOException {
    String tag = "@" + ledgerId.substring(0, 8);
    boolean isComplete = state.batch == null || state.acknowledgedSequence >= state.batch.get("last_sequence").getAsLong();
    if (isComplete || state.acknowledgedSequence >= disclosedSequence && !state.batch.get("ledger_tag").getAsString().equals(tag) || isUndisclosed(predecessorIds)) {
      JsonObject last = entries.get(entries.size() - 1);
      appendRecords(Collections.singletonList(Codec.createObject("type", "batch", "sequence", state.acknowledgedSequence + 1, "last_sequence", last.get("sequence"),
          "reference", Codec.getOptionalString(last, "reference"), "ledger_tag", tag, "undisclosed", new JsonPrimitive(true))), true);
    }
    return state.batch;
  }

  /** It precedes the handler of a result. Unless it throws, endDelivery must follow. */
  synchronized void beginDelivery(long sequence) throws IOException {
    checkOpen();
    if (state.batch != null && Codec.isTrue(state.batch, "undisclosed")) {
      JsonObject disclosed = state.batch.deepCopy();
      disclosed.remove("undisclosed");
      appendRecords(Collections.singletonList(disclosed), true);
    }
    disclosedSequence = Math.max(disclosedSequence, sequence);
    isDelivering = true;
  }

  synchronized void endDelivery() throws IOException {
    isDelivering = false;
    if (isClosing) {
      file.close();
    }
  }

  synchronized boolean isAbandoned(long sequence) {
    return sequence == state.abandonedSequence;
  }

  synchronized void abandonEntry(long sequence) throws IOException {
    if (sequence != state.acknowledgedSequence + 1 || sequence > state.lastSequence) {
      throw new IllegalArgumentException("sequence=" + sequence + " is not the oldest pending entry");
    }
    appendDecision("abandonment", sequence, true);
  }

  /** It needs no sync: the next batch record precedes any request that replaces this outcome in the cluster. */
  synchronized void acknowledgeEntry(long sequence) throws IOException {
    appendDecision("acknowledgement", sequence, false);
  }

  @Override
  public synchronized void close() throws IOException {
    isClosing = true;
    if (!isDelivering) {
      file.close();
    }
  }

  /** Returns whether the batch was meant for one of predecessorIds, and no process has seen a result of it. Release 0.3.0 does not clear the field, but acknowledges. */
  private boolean isUndisclosed(List<String> predecessorIds) {
    String tag = state.batch.get("ledger_tag").getAsString();
    return Codec.isTrue(state.batch, "undisclosed") && state.acknowledgedSequence < state.batch.get("sequence").getAsLong()
        && predecessorIds.stream().anyMatch(id -> ("@" + id).startsWith(tag));
  }

  private void checkOpen() throws LedgerException {
    if (isClosing) {
      throw new LedgerException("canceled", "the outbox is closed");
    }
  }

  /** It can be repeated after a failure. */
  private void openFile() throws IOException {
    OutboxState recovered = new OutboxState();
    if (file.recoverFile((record, endOffset) -> recovered.applyRecord(record))) {
      state = recovered;
      if (file.isDisclosureUnknown) {
        state.batch.remove("undisclosed");
      }
      return;
    }
    OutboxSalvage salvage = new OutboxSalvage();
    file.readIntactRecords(salvage);
    List<JsonObject> entries = salvage.listPendingEntries();
    state = salvage.state;
    // The record of a disclosure may be among the damaged ones.
    if (state.batch != null) {
      state.batch.remove("undisclosed");
    }
    acknowledgedReference = salvage.getAcknowledgedReference();
    rewriteFile(entries);
  }

  private List<JsonObject> readBatch() throws IOException {
    List<JsonObject> entries = new ArrayList<>();
    long maxCount = Math.min(MAX_BATCH_ENTRIES, state.getPendingCount());
    if (maxCount == 0) {
      pendingOffset = file.sizeBytes;
      acknowledgedReference = state.lastReference;
    }
    file.readRecords(pendingOffset, (record, endOffset) -> {
      if (record.get("type").getAsString().equals("entry") && record.get("sequence").getAsLong() > state.acknowledgedSequence) {
        entries.add(record);
      } else if (entries.isEmpty()) {
        acknowledgedReference = OutboxState.setsReference(record) ? Codec.getOptionalString(record, "reference") : acknowledgedReference;
        pendingOffset = endOffset;
      }
      return entries.size() < maxCount && endOffset - pendingOffset < MAX_BATCH_BYTES;
    });
    return entries;
  }

  /** The record of the newest entry repeats its reference, which must survive damage to that entry. */
  private void appendDecision(String type, long sequence, boolean isDurable) throws IOException {
    String reference = sequence == state.lastSequence ? state.lastReference : "";
    appendRecords(Collections.singletonList(Codec.createObject("type", type, "sequence", sequence, "reference", reference)), isDurable);
  }

  /** On a full disk it tries again, with the space of the reserve and of acknowledged records. */
  private void appendRecords(List<JsonObject> records, boolean isDurable) throws IOException {
    OutboxState next = applyRecords(state.copyState(), records);
    long reservedCount = next.lastSequence > state.lastSequence ? next.getPendingCount() : 0;
    try {
      file.appendRecords(records, isDurable, reservedCount);
    } catch (OutboxFile.WriteException full) {
      compactFile(readBatch());
      file.appendRecords(records, isDurable, reservedCount);
    }
    state = next;
  }

  /** Drops the acknowledged records if entries are all pending ones, and returns whether it did. */
  private boolean compactFile(List<JsonObject> entries) throws IOException {
    // The sync marker relies on a higher sequence in each new header.
    if (entries.size() < state.getPendingCount() || state.acknowledgedSequence == file.headerSequence) {
      return false;
    }
    try {
      rewriteFile(entries);
      return true;
    } catch (OutboxFile.WriteException full) {
      file.checkUsable();
      return false;
    }
  }

  /** The header has no reference of a pending entry, since the status must not name one that is lost without a result. */
  private void rewriteFile(List<JsonObject> entries) throws IOException {
    List<JsonObject> records = new ArrayList<>();
    records.add(Codec.createObject("type", "header", "sequence", state.acknowledgedSequence, "format_version", OutboxState.FORMAT_VERSION,
        "reference", acknowledgedReference, "identity", state.lastIdentity));
    records.addAll(entries);
    if (state.batch != null) {
      records.add(state.batch);
    }
    if (state.abandonedSequence > state.acknowledgedSequence) {
      records.add(Codec.createObject("type", "abandonment", "sequence", state.abandonedSequence, "reference", Codec.getOptionalString(entries.get(0), "reference")));
    }
    OutboxState next = applyRecords(new OutboxState(), records);
    file.replaceFile(records);
    state = next;
    pendingOffset = 0;
  }

  private static OutboxState applyRecords(OutboxState next, List<JsonObject> records) throws IOException {
    for (JsonObject record : records) {
      if (!next.applyRecord(record)) {
        throw new IllegalStateException("type=" + record.get("type") + " sequence=" + record.get("sequence") + " cannot follow entry " + next.lastSequence
            + " and acknowledgement " + next.acknowledgedSequence);
      }
    }
    return next;
  }
}
