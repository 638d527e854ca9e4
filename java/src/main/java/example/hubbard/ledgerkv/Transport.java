package example.hubbard.ledgerkv;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Date;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import okhttp3.Dispatcher;
import okhttp3.Headers;
import okhttp3.OkHttpClient;
import okhttp3.Protocol;

/** Connects calls to the nodes of one ledger, and then of its successors. */
final class Transport {
  /** A scan takes longer than a get, so each route has its own latencies. */
  private static final Pattern ROUTE = Pattern.compile("^(/v1/\\w+[/?]?).*");
  private static final long DISCOVERY_TIMEOUT_MS = 2_000;

  final long attemptTimeoutMs;
  final Members members;
  final SuccessorSearch search;
  private final Headers credentialHeaders;
  private final Map<String, HedgingPolicy> policies = new ConcurrentHashMap<>();
  private final ScheduledExecutorService discovery = Executors.newSingleThreadScheduledExecutor(Transport::createDaemonThread);
  private final ThreadPoolExecutor attemptThreads = new ThreadPoolExecutor(0, Integer.MAX_VALUE, 1, TimeUnit.MINUTES, new SynchronousQueue<>(), Transport::createDaemonThread);
  private volatile boolean isIdle = true;
  /** The local time of the last probe, and how far the cluster's clock was ahead then. */
  private volatile Long probeTimeMs;
  private volatile long clockOffsetMs;
  /** The highest committed ID of any response or event. Every ledger starts with 1.1. */
  private String sessionToken = "1.1";

  Transport(ClientOptions options) throws GeneralSecurityException, IOException {
    List<String> urls = new ArrayList<>(new LinkedHashSet<>(options.endpoints));
    if (urls.isEmpty() || options.preferredEndpoint != null && !urls.contains(options.preferredEndpoint)) {
      throw new IllegalArgumentException("endpoints is " + urls + ", expected at least one URL, and preferredEndpoint among them");
    } else if (options.ledgerId != null && !options.ledgerId.matches("[0-9a-f]+")) {
      throw new IllegalArgumentException("ledgerId is \"" + options.ledgerId + "\", expected the lowercase hexadecimal ledger_id of trust.json");
    } else if (options.token != null && !options.token.matches("[!-~]+")) {
      // The message of OkHttp would show the token.
      throw new IllegalArgumentException("token is empty, or has a character that is not printable ASCII");
    }
    Collections.rotate(urls, options.preferredEndpoint == null ? new SecureRandom().nextInt(urls.size()) : -urls.indexOf(options.preferredEndpoint));
    attemptTimeoutMs = options.attemptTimeout.toMillis();
    credentialHeaders = options.token == null ? Headers.of() : Headers.of("Authorization", "Bearer " + options.token);
    OkHttpClient template = createHttpClient(options);
    members = new Members(urls, options, template);
    search = new SuccessorSearch(members, template, options.onSuccession);
    if (members.scheme != null) {
      long delayMs = options.discoveryInterval.toMillis() / 2;
      discovery.scheduleWithFixedDelay(this::discoverMembers, delayMs, delayMs, TimeUnit.MILLISECONDS);
    }
  }

  private OkHttpClient createHttpClient(ClientOptions options) throws GeneralSecurityException, IOException {
    Dispatcher dispatcher = new Dispatcher(attemptThreads);
    dispatcher.setMaxRequests(Integer.MAX_VALUE);
    dispatcher.setMaxRequestsPerHost(Integer.MAX_VALUE);
    OkHttpClient.Builder builder = new OkHttpClient.Builder().dispatcher(dispatcher).dns(options.resolver).socketFactory(new NoDelaySocketFactory())
        .protocols(Collections.singletonList(Protocol.HTTP_1_1)).retryOnConnectionFailure(false).followRedirects(false)
        .connectTimeout(attemptTimeoutMs, TimeUnit.MILLISECONDS).readTimeout(attemptTimeoutMs, TimeUnit.MILLISECONDS)
        .writeTimeout(0, TimeUnit.MILLISECONDS).addNetworkInterceptor(Attempt::interceptExchange);
    Tls.configureClient(builder, options);
    return builder.build();
  }

  /** After a succession, the request goes to the successor under its unchanged request ID. */
  Attempt sendRequest(Request request, Deadline deadline) throws LedgerException {
    isIdle = false;
    HedgingPolicy hedging = policies.computeIfAbsent(ROUTE.matcher(request.path).replaceFirst("$1"), route -> new HedgingPolicy());
    boolean needsProbe = request.body != null && members.endpoints.size() > 1 && hedging.needsProbe(request.body.length, attemptTimeoutMs);
    Endpoint readyEndpoint = needsProbe ? findReadyEndpoint(request, deadline) : null;
    for (boolean mayBeSubmitted = false; ;) {
      String ledgerId = request.boundLedgerId != null ? request.boundLedgerId : getLedgerId();
      Call call = new Call(this, request, hedging, ledgerId, readyEndpoint);
      try {
        Attempt winner = call.executeRequest(deadline);
        if (acceptResponse(winner.response.header("Ledger-Id", ledgerId != null ? ledgerId : getLedgerId()), winner.json)) {
          return winner;
        }
        // The client has left that ledger, or a concurrent first call has chosen another.
        winner.discardAttempt();
        mayBeSubmitted = true;
      } catch (LedgerException error) {
        if (error.outcome == Outcome.REFUSED) {
          throw error;
        }
        mayBeSubmitted |= error.outcome == Outcome.UNKNOWN;
        boolean isBusy = call.unsuitableEndpoint != null && search.findSuccessor(call.unsuitableEndpoint.url, ledgerId);
        boolean canFollow = request.boundLedgerId == null && ledgerId != null && !ledgerId.equals(getLedgerId());
        if (!isBusy && !canFollow) {
          throw mayBeSubmitted && request.isWrite() ? error.withOutcome(Outcome.UNKNOWN) : error;
        }
      }
    }
  }

  /** Returns null if the probe is rejected, since only the response to request itself decides its outcome. */
  private Endpoint findReadyEndpoint(Request request, Deadline deadline) throws LedgerException {
    try {
      return sendRequest(new Request(Request.Kind.PROBE, "/readyz", null), deadline).endpoint;
    } catch (LedgerException error) {
      if (error.hasCode("timeout")) {
        throw request.isWrite() ? error.withOutcome(Outcome.NOT_SUBMITTED) : error;
      }
      return null;
    }
  }

  /**
   * Every response, result line and event passes through it before the program sees it. It returns false unless
   * ledgerId, which sent json, is the client's ledger. Otherwise later session reads include each committed ID in json.
   */
  synchronized boolean acceptResponse(String ledgerId, JsonObject json) {
    if (!Objects.equals(ledgerId, getLedgerId())) {
      return false;
    }
    for (String id : Codec.listCommittedIds(json)) {
      sessionToken = Codec.isLaterId(id, sessionToken) ? id : sessionToken;
    }
    return true;
  }

  synchronized String getSessionToken() {
    return sessionToken;
  }

  /** The attempt is done, and has named the ledger ledgerId. */
  void recordAttempt(Attempt attempt, String ledgerId) {
    if (attempt.response != null) {
      String answeringId = attempt.response.header("Ledger-Id", ledgerId);
      if (attempt.error == null) {
        attempt.endpoint.hasFailed = false;
        members.bindLedger(answeringId);
      } else if (attempt.json != null) {
        acceptResponse(answeringId, attempt.json);
      }
      members.recordAdvertisement(attempt.endpoint, answeringId, attempt.response.headers());
    }
    if (attempt.error != null && attempt.action != Attempt.Action.STOP && !attempt.error.hasCode("overloaded")) {
      members.recordFailure(attempt.endpoint);
      search.recordFailure(attempt.endpoint, attempt.action == Attempt.Action.UNSUITABLE);
    }
  }

  /** Returns the ledger's ID after a response of the cluster, or null if neither the options nor a response had one. */
  String probeCluster(Deadline deadline) throws LedgerException {
    Date clusterTime = sendRequest(new Request(Request.Kind.PROBE, "/healthz", null), deadline).response.headers().getDate("Date");
    clockOffsetMs = clusterTime == null ? 0 : Math.max(clusterTime.getTime() - System.currentTimeMillis(), 0);
    probeTimeMs = System.currentTimeMillis();
    return getLedgerId();
  }

  /**
   * Returns the later of the local time and the cluster's. It precedes every write, whose attempts thus all name one ledger.
   * It asks a node at the first call, and after the local clock has moved by a day.
   */
  long getClusterTimeMs(Deadline deadline) throws LedgerException {
    if (probeTimeMs == null || Math.abs(System.currentTimeMillis() - probeTimeMs) >= TimeUnit.DAYS.toMillis(1)) {
      probeCluster(deadline);
    }
    return System.currentTimeMillis() + clockOffsetMs;
  }

  String getLedgerId() {
    return members.getLedgerId();
  }

  Headers createHeaders(Endpoint endpoint, String ledgerId) {
    String id = ledgerId != null ? ledgerId : getLedgerId();
    Headers.Builder headers = credentialHeaders.newBuilder().add("Ledger-Id", id == null ? "*" : id);
    return (members.scheme == null ? headers : headers.add("Ledger-Members", endpoint.membersTag)).build();
  }

  void closeTransport() {
    discovery.shutdownNow();
    // A shutdown would reject the task of a call that has not yet noticed the closing.
    attemptThreads.setKeepAliveTime(1, TimeUnit.MILLISECONDS);
    members.closeIdleConnections();
  }

  /** Lists of members arrive only with responses, so an idle client sends a request for them. */
  private void discoverMembers() {
    if (!isIdle) {
      isIdle = true;
      return;
    }
    try {
      sendRequest(new Request(Request.Kind.READ, "/v1/whoami", null), new Deadline(DISCOVERY_TIMEOUT_MS, discovery::isShutdown));
    } catch (LedgerException ignored) {
      // The next interval repeats the request.
    }
  }

  private static Thread createDaemonThread(Runnable task) {
    Thread thread = new Thread(task, "ledgerkv");
    thread.setDaemon(true);
    return thread;
  }
}
