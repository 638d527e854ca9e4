package example.hubbard.ledgerkv;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Semaphore;

/** Sends one request to as many nodes as it takes to get a final response. It runs on the caller's thread. */
final class Call {
  /** It reaches a live node while two of five are paused. */
  private static final int MAX_CONCURRENT_ATTEMPTS = 3;
  /** One address can lead to several nodes, of which only some serve another ledger. */
  private static final int MIN_UNSUITABLE_COUNT = 5;
  private static final long NO_RETRY = -1;
  /** A call without an answer asks the standby this often whether it was promoted. */
  private static final long SILENCE_INTERVAL_MS = 2_000;
  /** A probe alternates between its own path and this one. A proxy may route only the path of writes, whose status 405 has the same headers. */
  private static final String FALLBACK_PROBE_PATH = "/v1/transactions";

  /** It is set if the call failed because no endpoint is suitable, and is the last of them. */
  Endpoint unsuitableEndpoint;
  private final Transport transport;
  private final Request request;
  private final HedgingPolicy hedging;
  /** The ledger that every attempt names, or null if the client has none yet. */
  private final String ledgerId;
  /** Unless it is null, it has just answered a probe, and precedes the other endpoints. */
  private final Endpoint readyEndpoint;
  private final Semaphore changes = new Semaphore(0);
  private final List<Attempt> running = new ArrayList<>();
  private final List<Endpoint> unsuitable = new ArrayList<>();
  private List<Endpoint> members;
  /** The members in the order in which to try them. */
  private List<Endpoint> endpoints;
  private int attemptCount;
  private int failureCount;
  private String lastFailure = "none";
  private long lastStartMs;
  /** It is the time at which an attempt is due in place of a failed one. */
  private long retryMs;
  private boolean mayBeSubmitted;
  private boolean hasResponse;
  private long nextSilenceMs = Deadline.readClockMs() + SILENCE_INTERVAL_MS;

  Call(Transport transport, Request request, HedgingPolicy hedging, String ledgerId, Endpoint readyEndpoint) {
    this.transport = transport;
    this.request = request;
    this.hedging = hedging;
    this.ledgerId = ledgerId;
    this.readyEndpoint = readyEndpoint;
  }

  /** Returns the attempt that succeeded. The error of a write has an outcome that covers every attempt. */
  Attempt executeRequest(Deadline deadline) throws LedgerException {
    try {
      Attempt winner = waitForResponse(deadline);
      cancelAttempts();
      return winner;
    } catch (LedgerException error) {
      if (error.hasCode("timeout")) {
        recordTimeout();
      }
      cancelAttempts();
      throw request.isWrite() && error.outcome == null ? error.withOutcome(mayBeSubmitted ? Outcome.UNKNOWN : Outcome.NOT_SUBMITTED) : error;
    }
  }

  private Attempt waitForResponse(Deadline deadline) throws LedgerException {
    while (true) {
      for (Attempt attempt : new ArrayList<>(running)) {
        attempt.checkProgress(transport.attemptTimeoutMs);
        if (!attempt.isDone) {
          continue;
        }
        transport.recordAttempt(attempt, ledgerId);
        updateEndpoints();
        if (attempt.error == null) {
          running.remove(attempt);
          long latencyMs = (attempt.responseMs < 0 ? Deadline.readClockMs() : attempt.responseMs) - attempt.startMs;
          hedging.recordLatency(latencyMs);
          hedging.recordTransfer(getSizeBytes(), latencyMs);
          running.stream().filter(other -> other.startMs < attempt.startMs).forEach(other -> other.endpoint.penalizeEndpoint());
          return attempt;
        }
        cancelAttempt(attempt);
        scheduleRetry(attempt);
      }
      dropDuplicateResponse();
      deadline.checkDeadline(lastFailure);
      if (ledgerId != null && !ledgerId.equals(transport.getLedgerId())) {
        throw new LedgerException("wrong_ledger", "the client has left ledger " + ledgerId);
      } else if (Deadline.readClockMs() >= nextSilenceMs) {
        nextSilenceMs += SILENCE_INTERVAL_MS;
        transport.search.askStandby();
      }
      updateEndpoints();
      if (Deadline.readClockMs() >= getNextAttemptMs()) {
        startAttempt();
      }
      deadline.waitForSignal(changes, getNextAttemptMs() - Deadline.readClockMs());
    }
  }

  /** The next call starts at another endpoint. A large request that several nodes left unanswered suggests a slow link. */
  private void recordTimeout() {
    // A short timeout is no reason to close the idle connections.
    long maxStartMs = Deadline.readClockMs() - transport.attemptTimeoutMs / 2;
    running.stream().filter(attempt -> attempt.response == null).forEach(attempt -> attempt.penalizeAddress(attempt.startMs < maxStartMs));
    if (!hasResponse && running.size() > 1 && running.stream().allMatch(attempt -> attempt.response == null)) {
      hedging.recordTransfer(getSizeBytes(), Long.MAX_VALUE);
    }
  }

  private int getSizeBytes() {
    return request.body == null ? 0 : request.body.length;
  }

  private void updateEndpoints() {
    if (members != transport.members.endpoints) {
      members = transport.members.endpoints;
      List<Endpoint> penalized = new ArrayList<>();
      endpoints = new ArrayList<>();
      members.forEach(endpoint -> (endpoint.isPenalized() ? penalized : endpoints).add(endpoint));
      endpoints.addAll(penalized);
      if (endpoints.remove(readyEndpoint)) {
        endpoints.add(0, readyEndpoint);
      }
    }
  }

  /** A response that is arriving, or a full set of attempts, gets a competitor only once per attempt timeout. */
  private long getNextAttemptMs() {
    boolean isBusy = running.size() >= Math.min(MAX_CONCURRENT_ATTEMPTS, endpoints.size()) || running.stream().anyMatch(attempt -> attempt.responseMs >= 0);
    long delayMs = hedging.getDelayMs(getSizeBytes(), transport.attemptTimeoutMs);
    return retryMs != NO_RETRY ? retryMs : lastStartMs + (isBusy ? Math.max(transport.attemptTimeoutMs, delayMs) : delayMs);
  }

  private void startAttempt() {
    if (running.size() == MAX_CONCURRENT_ATTEMPTS) {
      cancelAttempt(running.get(MAX_CONCURRENT_ATTEMPTS - 1));
    }
    if (retryMs == NO_RETRY) {
      hedging.recordHedge();
    }
    List<Endpoint> candidates = new ArrayList<>(endpoints);
    Collections.rotate(candidates, -attemptCount);
    Endpoint endpoint = candidates.stream().filter(candidate -> running.stream().noneMatch(attempt -> attempt.endpoint == candidate)).findFirst().orElse(candidates.get(0));
    boolean isOddRound = attemptCount++ / endpoints.size() % 2 == 1;
    Request sent = request.kind == Request.Kind.PROBE && isOddRound ? new Request(request.kind, FALLBACK_PROBE_PATH, null) : request;
    request.attemptCount++;
    running.add(new Attempt(endpoint, sent, transport.createHeaders(endpoint, ledgerId), changes).startAttempt());
    lastStartMs = Deadline.readClockMs();
    retryMs = NO_RETRY;
  }

  /** Two responses that start together share the client's link, so only the first continues. */
  private void dropDuplicateResponse() {
    Attempt[] arriving = running.stream().filter(attempt -> attempt.responseMs >= 0 && !attempt.isDone).toArray(Attempt[]::new);
    if (arriving.length > 1 && Math.abs(arriving[1].responseMs - arriving[0].responseMs) < transport.attemptTimeoutMs / 2) {
      cancelAttempt(arriving[1]);
    }
  }

  private void cancelAttempt(Attempt attempt) {
    running.remove(attempt);
    mayBeSubmitted |= attempt.discardAttempt();
    hasResponse |= attempt.response != null;
  }

  private void cancelAttempts() {
    new ArrayList<>(running).forEach(this::cancelAttempt);
  }

  /** Throws the error of failed if it ends the call. */
  private void scheduleRetry(Attempt failed) throws LedgerException {
    if (failed.action == Attempt.Action.UNSUITABLE) {
      unsuitable.add(failed.endpoint);
    } else {
      unsuitable.clear();
    }
    if (failed.action == Attempt.Action.STOP || unsuitable.size() >= MIN_UNSUITABLE_COUNT && unsuitable.containsAll(endpoints)) {
      unsuitableEndpoint = unsuitable.isEmpty() ? null : failed.endpoint;
      throw failed.error;
    }
    lastFailure = failed.error.getMessage();
    boolean needsBackoff = ++failureCount % endpoints.size() == 0 || failed.error.hasCode("overloaded");
    retryMs = Deadline.readClockMs() + (needsBackoff ? Deadline.computeBackoffMs(failureCount / endpoints.size()) : 0);
  }
}
