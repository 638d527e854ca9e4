package example.hubbard.ledgerkv;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What the intact records of a damaged log show. docs/internals/clients.md has the rules. */
final class OutboxSalvage {
  final OutboxState state = new OutboxState();
  private final TreeMap<Long, JsonObject> entries = new TreeMap<>();
  private final TreeMap<Long, String> references = new TreeMap<>();
  private boolean hasHeader;

  void addRecord(JsonObject record) throws IOException {
    String type = record.get("type").getAsString();
    long sequence = record.get("sequence").getAsLong();
    long highestSequence = record.has("last_sequence") ? record.get("last_sequence").getAsLong() : sequence;
    String reference = Codec.getOptionalString(record, "reference");
    if (type.equals("entry") && entries.containsKey(sequence)) {
      // The append of the later record has failed, because a second outbox had the directory open.
      return;
    }
    state.lastSequence = Math.max(state.lastSequence, highestSequence);
    if (!reference.isEmpty() || OutboxState.setsReference(record)) {
      references.put(highestSequence, reference);
    }
    switch (type) {
      case "header":
        hasHeader = state.applyRecord(record);
        break;
      case "entry":
        state.lastIdentity = Codec.getObject(record, "identity");
        entries.put(sequence, record);
        break;
      case "batch":
        state.batch = record;
        state.acknowledgedSequence = Math.max(state.acknowledgedSequence, sequence - 1);
        break;
      case "abandonment":
        state.abandonedSequence = sequence;
        state.acknowledgedSequence = Math.max(state.acknowledgedSequence, sequence - 1);
        break;
      case "acknowledgement":
        state.acknowledgedSequence = Math.max(state.acknowledgedSequence, sequence);
        break;
      default:
        throw new IOException("a record has type=" + type + ", which this client does not know; send its entries with the client that wrote them");
    }
    entries.headMap(state.acknowledgedSequence, true).clear();
  }

  /** It follows the last addRecord. A lost entry keeps its sequence, and has no transaction. */
  List<JsonObject> listPendingEntries() {
    if (!hasHeader) {
      // An entry before the first intact one cannot be told from a compacted one.
      state.acknowledgedSequence = entries.isEmpty() ? state.lastSequence : entries.firstKey() - 1;
    }
    List<JsonObject> pending = new ArrayList<>();
    long number = state.lastIdentity.has("request_number") ? state.lastIdentity.get("request_number").getAsLong() : 0;
    for (long sequence = state.acknowledgedSequence + 1; sequence <= state.lastSequence; sequence++) {
      JsonObject entry = entries.get(sequence);
      if (entry == null) {
        // The request number only identifies the result.
        number = OutboxLog.generateRequestNumber(number, true);
        entry = Codec.createObject("type", "entry", "sequence", sequence, "reference", references.getOrDefault(sequence, ""),
            "identity", Codec.createObject("client_id", "", "request_number", number));
      }
      pending.add(entry);
    }
    return pending;
  }

  /** It follows listPendingEntries. */
  String getAcknowledgedReference() {
    Map.Entry<Long, String> newest = references.floorEntry(state.acknowledgedSequence);
    return newest == null ? "" : newest.getValue();
  }
}
