package example.hubbard.ledgerkv;

import com.google.gson.JsonObject;
import java.util.LinkedHashMap;
import java.util.Map;

/** A transaction that a majority of the nodes has synced. */
public final class CommitResult {
  /** It has the form term.sequence. */
  public final String transactionId;
  /** The new value of each key that the transaction added to. */
  public final Map<String, Long> sums = new LinkedHashMap<>();

  CommitResult(JsonObject json) throws LedgerException {
    transactionId = Codec.getTransactionId(json, "transaction_id");
    JsonObject encodedSums = Codec.getObject(json, "sums");
    for (String key : encodedSums.keySet()) {
      sums.put(key, Codec.getLong(encodedSums, key));
    }
  }

  static CommitResult decodeResponse(JsonObject json) throws LedgerException {
    if (!Codec.getString(json, "status").equals("committed")) {
      throw Codec.createFieldError("status", "committed");
    }
    return new CommitResult(json);
  }
}
