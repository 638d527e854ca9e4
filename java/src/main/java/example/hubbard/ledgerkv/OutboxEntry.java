package example.hubbard.ledgerkv;

import com.google.gson.JsonObject;
import java.nio.charset.StandardCharsets;

/** A transaction for an outbox, with a reference that its result repeats. */
public final class OutboxEntry {
  private static final int MAX_REFERENCE_BYTES = 1 << 10;
  private static final int MAX_TRANSACTION_BYTES = 8 << 20;

  private final JsonObject content;
  private final String reference;

  public OutboxEntry(Transaction transaction, String reference) {
    this.content = transaction.encodeJson();
    this.reference = checkSize("reference", Codec.checkText("reference", reference), MAX_REFERENCE_BYTES);
    checkSize("the transaction's JSON", content.toString(), MAX_TRANSACTION_BYTES);
  }

  JsonObject createRecord() {
    return Codec.createObject("type", "entry", "sequence", 0, "reference", reference, "transaction", content);
  }

  private static String checkSize(String name, String text, int maxBytes) {
    int sizeBytes = text.getBytes(StandardCharsets.UTF_8).length;
    if (sizeBytes > maxBytes) {
      throw new IllegalArgumentException(name + " has " + sizeBytes + " bytes, expected at most " + maxBytes);
    }
    return text;
  }
}
