package example.hubbard.ledgerkv;

import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.List;

/** A committed transaction, with those of its writes that the call selected. */
public final class Event {
  public final String transactionId;
  /** It is in RFC 3339, with microseconds. */
  public final String time;
  /** It is empty in an insecure cluster. */
  public final String principal;
  public final List<Item> writes = new ArrayList<>();

  Event(JsonObject json) throws LedgerException {
    transactionId = Codec.getTransactionId(json, "transaction_id");
    time = Codec.getString(json, "time");
    principal = Codec.getOptionalString(json, "principal");
  }
}
