package example.hubbard.ledgerkv;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import java.util.Base64;

/** Either all conditions hold and all writes apply, or nothing does. A string value is stored as UTF-8. */
public final class Transaction {
  private final JsonArray conditions = new JsonArray();
  private final JsonArray writes = new JsonArray();

  public Transaction requireValue(String key, byte[] value) {
    addOperation(conditions, "key", key).addProperty("value_base64", Base64.getEncoder().encodeToString(value));
    return this;
  }

  public Transaction requireValue(String key, String value) {
    addOperation(conditions, "key", key).addProperty("value", Codec.checkText("value", value));
    return this;
  }

  /** Requires that the last write of key has this ID. */
  public Transaction requireTransactionId(String key, String transactionId) {
    addOperation(conditions, "key", key).addProperty("transaction_id", Codec.checkText("transactionId", transactionId));
    return this;
  }

  public Transaction requireKey(String key, boolean exists) {
    addOperation(conditions, "key", key).addProperty("exists", exists);
    return this;
  }

  /** Requires that some key, or that no key, starts with prefix. */
  public Transaction requirePrefix(String prefix, boolean exists) {
    addOperation(conditions, "prefix", prefix).addProperty("exists", exists);
    return this;
  }

  public Transaction putValue(String key, byte[] value) {
    addOperation(writes, "key", key).addProperty("value_base64", Base64.getEncoder().encodeToString(value));
    return this;
  }

  public Transaction putValue(String key, String value) {
    addOperation(writes, "key", key).addProperty("value", Codec.checkText("value", value));
    return this;
  }

  public Transaction deleteKey(String key) {
    addOperation(writes, "key", key).addProperty("delete", true);
    return this;
  }

  /** Adds delta to the decimal integer that key holds, or to 0. */
  public Transaction addInteger(String key, long delta) {
    addOperation(writes, "key", key).addProperty("add", delta);
    return this;
  }

  /** The transaction is refused unless the sum is between min and max, inclusive. */
  public Transaction addInteger(String key, long delta, long min, long max) {
    JsonObject write = addOperation(writes, "key", key);
    write.addProperty("add", delta);
    write.addProperty("min", min);
    write.addProperty("max", max);
    return this;
  }

  Transaction copyTransaction() {
    Transaction copy = new Transaction();
    copy.conditions.addAll(conditions);
    copy.writes.addAll(writes);
    return copy;
  }

  int getConditionCount() {
    return conditions.size();
  }

  /** Returns a copy in the form of the HTTP API. */
  JsonObject encodeJson() {
    JsonObject json = new JsonObject();
    if (conditions.size() > 0) {
      json.add("conditions", conditions.deepCopy());
    }
    json.add("writes", writes.deepCopy());
    return json;
  }

  private static JsonObject addOperation(JsonArray operations, String fieldName, String key) {
    JsonObject operation = Codec.createObject(fieldName, Codec.checkText(fieldName, key));
    operations.add(operation);
    return operation;
  }
}
