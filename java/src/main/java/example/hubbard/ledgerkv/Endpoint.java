package example.hubbard.ledgerkv;

import java.net.InetAddress;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import javax.net.ssl.SSLPeerUnverifiedException;
import okhttp3.ConnectionPool;
import okhttp3.Handshake;
import okhttp3.HttpUrl;
import okhttp3.OkHttpClient;

/** One URL with its pool of connections. */
final class Endpoint {
  /** It outlasts the call that found a node silent, so that the next one starts elsewhere. */
  static final long SILENCE_PENALTY_MS = 15_000;
  /** A node that has failed or was slow is tried after the others for this long. */
  private static final long PENALTY_MS = 5_000;
  private static final int MAX_IDLE_CONNECTIONS = 64;
  /** The type of a subject alternative name that is a URI. */
  private static final Integer URI_NAME_TYPE = 6;
  private static final Pattern LOOPBACK_HOST = Pattern.compile("localhost|::1|127(\\.[0-9]+){3}");

  final String url;
  /** The last tag of the members that this endpoint has sent. */
  volatile String membersTag = "0";
  /** It is true from a failure until the next success. */
  volatile boolean hasFailed;
  /** They name removed nodes, whose certificates stay valid. */
  volatile Set<String> refusedUris = Collections.emptySet();
  private final String certifiedLedgerId;
  private final HttpUrl origin;
  private final OkHttpClient httpClient;
  private final OkHttpClient watchClient;
  /** New connections take the host's next address in sorted order, since a resolver may rotate its answers. */
  private volatile String failedAddress = "";
  private volatile String dialedAddress = "";
  private volatile long penaltyEndMs;

  /** Unless certifiedLedgerId is null, only a node of that ledger receives a request. */
  Endpoint(String url, OkHttpClient template, boolean hasToken, String certifiedLedgerId) {
    this.certifiedLedgerId = certifiedLedgerId;
    this.url = url;
    HttpUrl parsed = HttpUrl.parse(url);
    if (parsed == null || !parsed.equals(parsed.resolve("/")) || !parsed.username().isEmpty()) {
      throw new IllegalArgumentException("endpoint is " + url + ", expected http://HOST:PORT or https://HOST:PORT");
    } else if (hasToken && !parsed.isHttps() && !LOOPBACK_HOST.matcher(parsed.host()).matches()) {
      throw new IllegalArgumentException("endpoint " + url + " would send the token without TLS, expected https");
    }
    // A certificate never has the trailing dot of an absolute name, but the resolver needs it.
    origin = parsed.newBuilder().host(parsed.host().replaceFirst("\\.$", "")).build();
    httpClient = template.newBuilder().connectionPool(new ConnectionPool(MAX_IDLE_CONNECTIONS, 4, TimeUnit.MINUTES))
        .dns(host -> host.equals(origin.host()) ? selectAddress(template.dns().lookup(parsed.host())) : template.dns().lookup(host)).build();
    watchClient = httpClient.newBuilder().readTimeout(Watch.MIN_SILENCE_MS, TimeUnit.MILLISECONDS).build();
  }

  okhttp3.Call createCall(okhttp3.Request.Builder request, String path, boolean isWatch) {
    return (isWatch ? watchClient : httpClient).newCall(request.url(origin.resolve(path)).build());
  }

  boolean usesTls() {
    return origin.isHttps();
  }

  boolean hasUrl(String otherUrl) {
    return HttpUrl.get(url).equals(HttpUrl.get(otherUrl));
  }

  /** It precedes each request, so it also applies to a connection that was opened before a removal. */
  void checkMembership(Handshake handshake) throws SSLPeerUnverifiedException {
    if (handshake == null || certifiedLedgerId == null && refusedUris.isEmpty()) {
      return;
    }
    List<String> uris = new ArrayList<>();
    try {
      // The host name has been verified, so the certificate has such names.
      ((X509Certificate) handshake.peerCertificates().get(0)).getSubjectAlternativeNames().stream()
          .filter(name -> URI_NAME_TYPE.equals(name.get(0))).forEach(name -> uris.add(name.get(1).toString()));
    } catch (CertificateParsingException cause) {
      throw new SSLPeerUnverifiedException("the certificate has malformed names: " + cause.getMessage());
    }
    if (!Collections.disjoint(uris, refusedUris)) {
      throw new SSLPeerUnverifiedException("the certificate names a node that was removed");
    } else if (certifiedLedgerId != null && uris.stream().noneMatch(uri -> uri.startsWith("ledgerkv://" + certifiedLedgerId + "/node/"))) {
      throw new SSLPeerUnverifiedException("the certificate names no node of ledger " + certifiedLedgerId);
    }
  }

  boolean isPenalized() {
    return Deadline.readClockMs() < penaltyEndMs;
  }

  void penalizeEndpoint() {
    penalizeEndpoint(PENALTY_MS);
  }

  synchronized void penalizeEndpoint(long durationMs) {
    penaltyEndMs = Math.max(penaltyEndMs, Deadline.readClockMs() + durationMs);
  }

  /** The address is null without a connection. */
  void recordFailedAddress(String address) {
    failedAddress = address == null ? dialedAddress : address;
    penalizeEndpoint();
  }

  void closeIdleConnections() {
    ConnectionPool pool = httpClient.connectionPool();
    pool.evictAll();
    // The pool's cleanup thread waits on it for minutes, and ends once it finds the pool empty.
    synchronized (pool) {
      pool.notifyAll();
    }
  }

  private List<InetAddress> selectAddress(List<InetAddress> addresses) {
    List<InetAddress> sorted = new ArrayList<>(addresses);
    sorted.sort(Comparator.comparing(InetAddress::getHostAddress));
    InetAddress selected = sorted.stream().filter(address -> address.getHostAddress().compareTo(failedAddress) > 0).findFirst().orElse(sorted.get(0));
    dialedAddress = selected.getHostAddress();
    return Collections.singletonList(selected);
  }
}
