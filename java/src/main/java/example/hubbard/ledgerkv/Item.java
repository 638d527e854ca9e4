package example.hubbard.ledgerkv;

import com.google.gson.JsonObject;
import java.nio.charset.StandardCharsets;
import okio.ByteString;

/** A key with the value that one transaction gave it. */
public final class Item {
  public final String key;
  /** It is null for a delete in a history or a watch, and in a scan of keys only. */
  public final byte[] value;
  public final String transactionId;

  Item(String key, JsonObject json, String transactionId) throws LedgerException {
    this.key = key;
    this.transactionId = transactionId;
    if (json.has("value_base64")) {
      ByteString decoded = ByteString.decodeBase64(Codec.getString(json, "value_base64"));
      if (decoded == null) {
        throw Codec.createFieldError("value_base64", "base64");
      }
      value = decoded.toByteArray();
    } else {
      value = json.has("value") ? Codec.getString(json, "value").getBytes(StandardCharsets.UTF_8) : null;
    }
  }

  Item(JsonObject json) throws LedgerException {
    this(Codec.getString(json, "key"), json, Codec.getTransactionId(json, "transaction_id"));
  }
}
