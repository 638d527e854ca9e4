package example.hubbard.ledgerkv;

import com.google.gson.JsonObject;

/** The outcome of an outbox entry. Exactly one of commit and failure is set. */
public final class OutboxResult {
  public final long sequence;
  /** It identifies a result that is repeated after a crash, also among copies of the directory. */
  public final long requestNumber;
  public final String reference;
  public final CommitResult commit;
  /** It has the outcome REFUSED, or the code ledger_restored or abandoned. */
  public final LedgerException failure;

  OutboxResult(JsonObject entry, CommitResult commit, LedgerException failure) {
    sequence = entry.get("sequence").getAsLong();
    requestNumber = entry.getAsJsonObject("identity").get("request_number").getAsLong();
    reference = Codec.getOptionalString(entry, "reference");
    this.commit = commit;
    this.failure = failure;
  }
}
