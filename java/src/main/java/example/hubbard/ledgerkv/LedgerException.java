package example.hubbard.ledgerkv;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.util.Arrays;

/** Every failure of a call. Decide by the code and the outcome, since messages may change. */
public final class LedgerException extends IOException {
  private static final long serialVersionUID = 1;

  private final String code;
  private final String details;
  Outcome outcome;
  transient String pendingWrite;

  LedgerException(String code, String message) {
    this(code, message, new JsonObject());
  }

  LedgerException(String code, String message, JsonObject details) {
    super(code + ": " + message);
    this.code = code;
    this.details = details.toString();
  }

  /** Returns one of the API's codes, or one of those that docs/reference/java.md adds. */
  public String getCode() {
    return code;
  }

  /** Returns null for a read. */
  public Outcome getOutcome() {
    return outcome;
  }

  /** Returns the node's error object, which has fields such as failures. */
  public JsonObject getDetails() {
    return Codec.parseObject(details);
  }

  /** Returns the argument of {@link Client#resolveWrite} if the outcome is unknown. It holds a secret. */
  public String getPendingWrite() {
    return pendingWrite;
  }

  LedgerException withOutcome(Outcome newOutcome) {
    outcome = newOutcome;
    return this;
  }

  boolean hasCode(String... codes) {
    return Arrays.asList(codes).contains(code);
  }

  boolean isTransient() {
    return hasCode("timeout", "unavailable", "overloaded", "quorum_lost", "internal", "request_timeout");
  }

  /**
   * Returns whether a sender, or a watch that has started, continues after it. docs/internals/clients.md has the table.
   * A gateway causes the two further codes while its link is down.
   */
  boolean isTemporary() {
    return isTransient() || hasCode("invalid_response", "untrusted_certificate");
  }
}
