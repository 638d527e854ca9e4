package example.hubbard.ledgerkv;

import com.google.gson.JsonObject;
import java.io.IOException;

/** What a sequence of records implies. The log applies new records to a copy before it writes them, so it never writes one that it could not read. */
final class OutboxState {
  static final int FORMAT_VERSION = 3;

  long lastSequence;
  /** It is null before the header. */
  String lastReference;
  JsonObject lastIdentity = new JsonObject();
  long acknowledgedSequence;
  long abandonedSequence;
  /** The newest batch record, or null. */
  JsonObject batch;

  /** It is false for a lost entry whose reference is unknown, and for a record that only repeats one. */
  static boolean setsReference(JsonObject record) {
    String type = record.get("type").getAsString();
    return type.equals("header") || type.equals("entry") && (record.has("transaction") || !Codec.getOptionalString(record, "reference").isEmpty());
  }

  long getPendingCount() {
    return lastSequence - acknowledgedSequence;
  }

  OutboxState copyState() {
    OutboxState copy = new OutboxState();
    copy.lastSequence = lastSequence;
    copy.lastReference = lastReference;
    copy.lastIdentity = lastIdentity;
    copy.acknowledgedSequence = acknowledgedSequence;
    copy.abandonedSequence = abandonedSequence;
    copy.batch = batch;
    return copy;
  }

  /** Returns false, and changes nothing, if record cannot follow the earlier ones. It throws for a log that needs another client. */
  boolean applyRecord(JsonObject record) throws IOException {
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
    } else if (type.equals("acknowledgement") && (isOldestPending || sequence <= acknowledgedSequence)) {
      // Release 0.3.0 repeats an acknowledgement after a flush inside a handler.
      acknowledgedSequence = Math.max(acknowledgedSequence, sequence);
      return true;
    } else if (!type.equals("entry") || sequence != lastSequence + 1) {
      return false;
    } else if (record.has("transaction") && !record.getAsJsonObject("identity").has("session")) {
      throw new IOException("entry " + sequence + " is of release 0.2.0; send it with the Go or the Python client");
    }
    lastSequence = sequence;
    lastIdentity = Codec.getObject(record, "identity");
    if (setsReference(record)) {
      lastReference = Codec.getOptionalString(record, "reference");
    }
    return true;
  }
}
