package example.hubbard.ledgerkv;

import com.google.gson.JsonElement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import okhttp3.Headers;
import okhttp3.OkHttpClient;

/** Asks for succession statements when the cluster seems lost or replaced. It sends no token, and trusts only the signatures in an answer. */
final class SuccessorSearch {
  private static final long LOOKUP_INTERVAL_MS = 1_500;
  private static final long LOOKUP_TIMEOUT_MS = 2_000;
  /** A lookup needs three round trips, and one in the background delays no call. */
  private static final long BACKGROUND_LOOKUP_TIMEOUT_MS = 8_000;
  /** A majority of five standby nodes includes one of any three. */
  private static final int MAX_STANDBY_LOOKUPS = 3;

  private final Members members;
  private final OkHttpClient template;
  private final Consumer<Succession> onSuccession;
  private final AtomicLong nextLookupMs = new AtomicLong();

  SuccessorSearch(Members members, OkHttpClient template, Consumer<Succession> onSuccession) {
    this.members = members;
    this.template = template;
    this.onSuccession = onSuccession;
  }

  /** isForeign says that source has shown another ledger. */
  void recordFailure(Endpoint source, boolean isForeign) {
    List<Endpoint> endpoints = members.endpoints;
    if (isForeign) {
      startLookup(source.url);
    } else if (2 * endpoints.stream().filter(endpoint -> endpoint.hasFailed).count() > endpoints.size()) {
      askStandby();
    }
  }

  void askStandby() {
    Announcement announcement = members.getAnnouncement();
    if (announcement != null && !announcement.standbyAddresses.isEmpty()) {
      startLookup(members.scheme + announcement.standbyAddresses.get(ThreadLocalRandom.current().nextInt(announcement.standbyAddresses.size())));
    }
  }

  /**
   * It precedes the failure of a call for ledgerId at the foreign endpoint url, and returns whether that was too busy to answer.
   * Another ledger at the old addresses may know no statement, so it asks the standby too.
   */
  boolean findSuccessor(String url, String ledgerId) {
    boolean isBusy = followStatements(url, LOOKUP_TIMEOUT_MS);
    Announcement announcement = members.getAnnouncement();
    List<String> addresses = announcement == null ? new ArrayList<>() : new ArrayList<>(announcement.standbyAddresses);
    Collections.shuffle(addresses);
    for (int index = 0; index < Math.min(addresses.size(), MAX_STANDBY_LOOKUPS) && !isBusy && Objects.equals(ledgerId, members.getLedgerId()); index++) {
      followStatements(members.scheme + addresses.get(index), LOOKUP_TIMEOUT_MS);
    }
    return isBusy;
  }

  /** Adopts each successor that the node at url proves. Returns whether that node was too busy to answer. */
  private boolean followStatements(String url, long timeoutMs) {
    if (members.getAnnouncement() == null) {
      return false;
    }
    // A discovered endpoint would refuse the certificate of another ledger.
    Endpoint endpoint = new Endpoint(url, template, false, null);
    Semaphore changes = new Semaphore(0);
    Attempt attempt = new Attempt(endpoint, new Request(Request.Kind.READ, "/v1/succession", null), Headers.of("Ledger-Id", "*"), changes).startAttempt();
    try {
      for (Deadline deadline = new Deadline(timeoutMs, () -> false); !attempt.isDone; deadline.waitForSignal(changes, timeoutMs)) {
        deadline.checkDeadline("none");
      }
    } catch (LedgerException timeout) {
      return true;
    } finally {
      attempt.cancelAttempt();
      endpoint.closeIdleConnections();
    }
    if (attempt.error != null || !attempt.json.has("statements") || !attempt.json.get("statements").isJsonArray()) {
      return attempt.response != null && (attempt.response.code() == 429 || attempt.response.code() == 503);
    }
    for (JsonElement signed : attempt.json.getAsJsonArray("statements")) {
      Succession succession = signed.isJsonPrimitive() ? members.adoptSuccessor(signed.getAsString(), url, attempt.response.header("Ledger-Id")) : null;
      if (succession != null && onSuccession != null) {
        // An exception of the program must not interrupt the adoption of a further successor.
        template.dispatcher().executorService().execute(() -> onSuccession.accept(succession));
      }
    }
    return false;
  }

  private void startLookup(String url) {
    long dueMs = nextLookupMs.get();
    long nowMs = Deadline.readClockMs();
    if (nowMs >= dueMs && nextLookupMs.compareAndSet(dueMs, nowMs + LOOKUP_INTERVAL_MS / 2 + ThreadLocalRandom.current().nextLong(LOOKUP_INTERVAL_MS))) {
      template.dispatcher().executorService().execute(() -> followStatements(url, BACKGROUND_LOOKUP_TIMEOUT_MS));
    }
  }
}
