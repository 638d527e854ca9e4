package example.hubbard.ledgerkv;

import com.google.gson.JsonObject;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.Locale;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import okio.ByteString;

/**
 * Assigns the request IDs of a client's own writes.
 *
 * <p>Invariant: the numbers in flight span at most RETAINED_OUTCOME_COUNT, so no write evicts the outcome of one that is being retried.
 */
final class Session {
  private static final int RETAINED_OUTCOME_COUNT = 1024;
  /** The date and the session's public suffix take the rest of a client ID. */
  private static final int MAX_NAME_BYTES = 82;

  final String name;
  private final String secret = generateSecret();
  private final TreeSet<Long> numbersInFlight = new TreeSet<>();
  private long nextNumber = 1;
  private long dateSeconds;

  Session(String name) {
    if (Codec.checkText("name", name).getBytes(StandardCharsets.UTF_8).length > MAX_NAME_BYTES || Pattern.compile("~t[0-9]{10}").matcher(name).find()) {
      throw new IllegalArgumentException("name is " + name + ", expected at most " + MAX_NAME_BYTES + " bytes and no date");
    }
    this.name = name;
  }

  static String generateSecret() {
    byte[] secret = new byte[16];
    new SecureRandom().nextBytes(secret);
    return ByteString.of(secret).hex();
  }

  /** Adds a request ID to transaction and returns its number. Its recent date lets the cluster forget it after 30 days. */
  long acquireId(JsonObject transaction, long clusterTimeMs, Deadline deadline) throws LedgerException {
    for (int waitCount = 0; ; deadline.sleepForBackoff(waitCount++, "that a much older write is still in flight")) {
      synchronized (this) {
        if (numbersInFlight.isEmpty() || nextNumber - numbersInFlight.first() < RETAINED_OUTCOME_COUNT) {
          if (Math.abs(clusterTimeMs / 1000 - dateSeconds) > TimeUnit.DAYS.toSeconds(1)) {
            dateSeconds = clusterTimeMs / 1000;
          }
          transaction.addProperty("client_id", String.format(Locale.ROOT, "%s~t%010d", name, dateSeconds));
          transaction.addProperty("session", secret);
          transaction.addProperty("request_number", nextNumber);
          numbersInFlight.add(nextNumber);
          return nextNumber++;
        }
      }
    }
  }

  synchronized void releaseId(long number) {
    numbersInFlight.remove(number);
  }
}
