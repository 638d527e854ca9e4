package example.hubbard.ledgerkv;

import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.List;

/** All retention policies of a ledger. */
public final class Retention {
  /** It removes each key that begins with prefix, seconds of ledger time after its last put. */
  public static final class Policy {
    public final String prefix;
    public final long seconds;
    /** It is set while keys from before the policy may remain. */
    public final boolean hasBacklog;
    /** The puts under prefix through this version have expired. */
    public final long expiredThrough;

    Policy(JsonObject json) throws LedgerException {
      prefix = Codec.getString(json, "prefix");
      seconds = Codec.getLong(json, "seconds");
      hasBacklog = Codec.isTrue(json, "has_backlog");
      expiredThrough = Codec.getLong(json, "expired_through");
    }
  }

  public final List<Policy> policies = new ArrayList<>();
  /** It is the last change, or null if the ledger has never had a policy. */
  public final String transactionId;

  Retention(JsonObject json) throws LedgerException {
    for (JsonObject policy : Codec.getObjects(json, "policies")) {
      policies.add(new Policy(policy));
    }
    transactionId = json.has("transaction_id") ? Codec.getTransactionId(json, "transaction_id") : null;
  }
}
