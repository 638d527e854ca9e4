package example.hubbard.ledgerkv;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Date;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import okhttp3.Dispatcher;
import okhttp3.Headers;
import okhttp3.OkHttpClient;
import okhttp3.Protocol;

/** Connects calls to the nodes of one ledger. */
final class Transport {
  /** A scan takes longer than a get, so each route has its own latencies. */
  private static final Pattern ROUTE = Pattern.compile("^(/v1/\\w+[/?]?).*");

  final long attemptTimeoutMs;
  /** The preferred one is first. */
  private final List<Endpoint> endpoints = new ArrayList<>();
  private final Headers credentialHeaders;
  private final Map<String, HedgingPolicy> policies = new ConcurrentHashMap<>();
  private final AtomicReference<String> ledgerId;
  /** The local time of the last probe, and how far the cluster's clock was ahead then. */
  private volatile Long probeTimeMs;
  private volatile long clockOffsetMs;

  Transport(ClientOptions options) throws GeneralSecurityException, IOException {
    List<String> urls = new ArrayList<>(new LinkedHashSet<>(options.endpoints));
    if (urls.isEmpty() || options.preferredEndpoint != null && !urls.contains(options.preferredEndpoint)) {
      throw new IllegalArgumentException("endpoints is " + urls + ", expected at least one URL, and preferredEndpoint among them");
    } else if (options.token != null && !options.token.matches("[!-~]+")) {
      // The message of OkHttp would show the token.
      throw new IllegalArgumentException("token is empty, or has a character that is not printable ASCII");
    }
    Collections.rotate(urls, options.preferredEndpoint == null ? new SecureRandom().nextInt(urls.size()) : -urls.indexOf(options.preferredEndpoint));
    attemptTimeoutMs = options.attemptTimeout.toMillis();
    ledgerId = new AtomicReference<>(options.ledgerId);
    credentialHeaders = options.token == null ? Headers.of() : Headers.of("Authorization", "Bearer " + options.token);
    OkHttpClient template = createHttpClient(options);
    urls.forEach(url -> endpoints.add(new Endpoint(url, template, options.token != null)));
  }

  private OkHttpClient createHttpClient(ClientOptions options) throws GeneralSecurityException, IOException {
    Dispatcher dispatcher = new Dispatcher(Executors.newCachedThreadPool(task -> {
      Thread thread = new Thread(task, "ledgerkv");
      thread.setDaemon(true);
      return thread;
    }));
    dispatcher.setMaxRequests(Integer.MAX_VALUE);
    dispatcher.setMaxRequestsPerHost(Integer.MAX_VALUE);
    OkHttpClient.Builder builder = new OkHttpClient.Builder().dispatcher(dispatcher).dns(options.resolver).socketFactory(new NoDelaySocketFactory())
        .protocols(Collections.singletonList(Protocol.HTTP_1_1)).retryOnConnectionFailure(false).followRedirects(false)
        .connectTimeout(attemptTimeoutMs, TimeUnit.MILLISECONDS).readTimeout(attemptTimeoutMs, TimeUnit.MILLISECONDS)
        .writeTimeout(attemptTimeoutMs, TimeUnit.MILLISECONDS).addNetworkInterceptor(Attempt::interceptExchange);
    Tls.configureClient(builder, options);
    return builder.build();
  }

  Attempt sendRequest(Request request, Deadline deadline) throws LedgerException {
    List<Endpoint> ordered = new ArrayList<>();
    List<Endpoint> penalized = new ArrayList<>();
    endpoints.forEach(endpoint -> (endpoint.isPenalized() ? penalized : ordered).add(endpoint));
    ordered.addAll(penalized);
    HedgingPolicy hedging = policies.computeIfAbsent(ROUTE.matcher(request.path).replaceFirst("$1"), route -> new HedgingPolicy());
    Attempt winner = new Call(this, request, hedging, ordered).executeRequest(deadline);
    String answeringId = winner.response.header("Ledger-Id");
    if (answeringId != null && !ledgerId.compareAndSet(null, answeringId) && !answeringId.equals(ledgerId.get())) {
      // A concurrent first call has chosen another ledger.
      winner.cancelAttempt();
      return sendRequest(request, deadline);
    }
    return winner;
  }

  /** Returns the ledger's ID after a response of the cluster, or null if neither the options nor a response had one. */
  String probeCluster(Deadline deadline) throws LedgerException {
    Date clusterTime = sendRequest(new Request(Request.Kind.PROBE, "", null), deadline).response.headers().getDate("Date");
    clockOffsetMs = clusterTime == null ? 0 : Math.max(clusterTime.getTime() - System.currentTimeMillis(), 0);
    probeTimeMs = System.currentTimeMillis();
    return ledgerId.get();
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
    return ledgerId.get();
  }

  Headers createHeaders() {
    String id = ledgerId.get();
    return credentialHeaders.newBuilder().add("Ledger-Id", id == null ? "*" : id).build();
  }

  void closeIdleConnections() {
    endpoints.forEach(Endpoint::closeIdleConnections);
  }
}
