package example.hubbard.ledgerkv;

import com.google.gson.JsonObject;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The state that the records of an outbox describe. Its memory does not grow with the backlog. */
final class OutboxLog implements Closeable {
  /** The cluster keeps this many outcomes of an undated session for ever, so no more entries are sent without a durable acknowledgement. */
  static final int MAX_BATCH_ENTRIES = 32;
  private static final int FORMAT_VERSION = 3;
  private static final long MAX_BATCH_BYTES = 1 << 20;
  /** This many bytes of acknowledged records make an empty log worth rewriting. */
  private static final long MIN_COMPACTED_BYTES = 1 << 20;
  /** The size of the random step between request numbers, and the shift of the Unix time in milliseconds. */
  private static final int RANDOM_BITS = 20;
  /** It keeps request numbers below 2^63 with any clock. */
  private static final long MAX_TIME_MS = 1L << 42;

  private final OutboxFile file;
  private final SecureRandom random = new SecureRandom();
  /** It is new at each opening, because a disk image cannot tell that it is a copy. */
  private final String session = Session.generateSecret();
  private long lastSequence;
  private String lastReference;
  private JsonObject lastIdentity = new JsonObject();
  private long acknowledgedSequence;
  private long abandonedSequence;
  private JsonObject batch;
  /** The last entry whose result the program may have seen, in this process or an earlier one. */
  private long disclosedSequence;
  /** No pending entry precedes it. */
  private long pendingOffset;
  private boolean isClosed;

  OutboxLog(Path directory) throws IOException {
    file = new OutboxFile(directory);
    try {
      if (file.hasContent()) {
        file.recoverFile((record, endOffset) -> applyRecord(record));
        disclosedSequence = batch == null ? 0 : batch.get("last_sequence").getAsLong();
      } else {
        lastReference = "";
        compactFile();
      }
    } catch (IOException | RuntimeException error) {
      file.close();
      throw new IOException("open the outbox " + directory + ": " + error.getMessage(), error);
    }
  }

  synchronized OutboxStatus getStatus() {
    return new OutboxStatus(lastSequence, lastReference, lastSequence - acknowledgedSequence);
  }

  /** Gives each entry its sequence and its identity, and returns the last sequence. */
  synchronized long appendEntries(String clientName, List<JsonObject> entries) throws IOException {
    long number = lastIdentity.has("request_number") ? lastIdentity.get("request_number").getAsLong() : 0;
    long sequence = lastSequence;
    for (JsonObject entry : entries) {
      // Time and chance make a number unique among copies of the directory. Pending entries differ modulo the size of a batch.
      long quotient = Math.max(number, Math.min(System.currentTimeMillis(), MAX_TIME_MS) << RANDOM_BITS) / MAX_BATCH_ENTRIES + 1 + random.nextInt(1 << RANDOM_BITS);
      number = quotient * MAX_BATCH_ENTRIES + (sequence > acknowledgedSequence ? (number + 1) % MAX_BATCH_ENTRIES : 0);
      entry.addProperty("sequence", ++sequence);
      entry.add("identity", Codec.createObject("client_id", clientName, "session", session, "request_number", number));
    }
    appendRecords(entries, true);
    return lastSequence;
  }

  /** Returns the oldest entries without an acknowledgement, as many as fit one batch. */
  synchronized List<JsonObject> readPendingEntries() throws IOException {
    if (acknowledgedSequence == lastSequence && acknowledgedSequence > file.headerSequence && file.sizeBytes >= MIN_COMPACTED_BYTES && !isClosed) {
      try {
        compactFile();
      } catch (IOException ignored) {
        // A failure before the rename, such as a full disk, leaves the log unchanged. After any other, the read below fails.
      }
    }
    List<JsonObject> entries = new ArrayList<>();
    file.readRecords(pendingOffset, (record, endOffset) -> {
      if (record.get("type").getAsString().equals("entry") && record.get("sequence").getAsLong() > acknowledgedSequence) {
        entries.add(record);
      } else if (entries.isEmpty()) {
        pendingOffset = endOffset;
      }
      return entries.size() < Math.min(MAX_BATCH_ENTRIES, lastSequence - acknowledgedSequence) && endOffset - pendingOffset < MAX_BATCH_BYTES;
    });
    return entries;
  }

  /**
   * Returns the durable batch record that contains the first of entries. It names the first ledger to which its entries are sent.
   * After a succession, entries whose results nobody has seen get a new record. The successor then executes those of which it has no outcome.
   */
  synchronized JsonObject prepareBatch(List<JsonObject> entries, String ledgerId) throws IOException {
    String tag = "@" + ledgerId.substring(0, 8);
    boolean isComplete = batch == null || acknowledgedSequence >= batch.get("last_sequence").getAsLong();
    if (isComplete || acknowledgedSequence >= disclosedSequence && !batch.get("ledger_tag").getAsString().equals(tag)) {
      JsonObject last = entries.get(entries.size() - 1);
      appendRecords(Collections.singletonList(Codec.createObject("type", "batch", "sequence", acknowledgedSequence + 1, "last_sequence", last.get("sequence"),
          "reference", Codec.getOptionalString(last, "reference"), "ledger_tag", tag)), true);
    }
    return batch;
  }

  synchronized void recordDisclosure(long sequence) {
    disclosedSequence = Math.max(disclosedSequence, sequence);
  }

  synchronized boolean isAbandoned(long sequence) {
    return sequence == abandonedSequence;
  }

  synchronized void abandonEntry(long sequence) throws IOException {
    if (sequence != acknowledgedSequence + 1 || sequence > lastSequence) {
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
    if (!isClosed) {
      isClosed = true;
      file.close();
    }
  }

  /** The record of the newest entry repeats its reference, which must survive damage to that entry. */
  private void appendDecision(String type, long sequence, boolean isDurable) throws IOException {
    appendRecords(Collections.singletonList(Codec.createObject("type", type, "sequence", sequence, "reference", sequence == lastSequence ? lastReference : "")), isDurable);
  }

  private void appendRecords(List<JsonObject> records, boolean isDurable) throws IOException {
    file.appendRecords(records, isDurable);
    for (JsonObject record : records) {
      applyRecord(record);
    }
  }

  /** No entry is pending. */
  private void compactFile() throws IOException {
    JsonObject header = Codec.createObject("type", "header", "sequence", lastSequence, "format_version", FORMAT_VERSION, "reference", lastReference, "identity", lastIdentity);
    file.replaceFile(header, (record, endOffset) -> true);
    pendingOffset = 0;
  }

  private boolean applyRecord(JsonObject record) throws IOException {
    String type = record.get("type").getAsString();
    long sequence = record.get("sequence").getAsLong();
    boolean isOldestPending = sequence == acknowledgedSequence + 1 && sequence <= lastSequence;
    if (lastReference == null) {
      if (!type.equals("header") || record.get("format_version").getAsInt() != FORMAT_VERSION) {
        throw new IOException("format_version is " + record.get("format_version") + ", expected " + FORMAT_VERSION + "; send its entries with the client that wrote them");
      }
      acknowledgedSequence = sequence;
    } else if (type.equals("batch") && sequence <= acknowledgedSequence + 1 && record.get("last_sequence").getAsLong() <= lastSequence) {
      batch = record;
      return true;
    } else if (type.equals("abandonment") && isOldestPending) {
      abandonedSequence = sequence;
      return true;
    } else if (type.equals("acknowledgement") && isOldestPending) {
      acknowledgedSequence = sequence;
      return true;
    } else if (!type.equals("entry") || sequence != lastSequence + 1) {
      throw new IOException("type=" + type + " sequence=" + sequence + " cannot follow entry " + lastSequence + " and acknowledgement " + acknowledgedSequence);
    } else if (record.has("transaction") && !record.getAsJsonObject("identity").has("session")) {
      throw new IOException("entry " + sequence + " is of release 0.2.0; send it with the Go or the Python client");
    }
    lastSequence = sequence;
    lastIdentity = Codec.getObject(record, "identity");
    // An entry that another client found damaged may have lost its reference.
    if (lastReference == null || record.has("transaction") || !Codec.getOptionalString(record, "reference").isEmpty()) {
      lastReference = Codec.getOptionalString(record, "reference");
    }
    return true;
  }
}
