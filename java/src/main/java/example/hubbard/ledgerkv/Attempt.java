package example.hubbard.ledgerkv;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.security.cert.CertificateException;
import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.Semaphore;
import javax.net.ssl.SSLPeerUnverifiedException;
import okhttp3.Callback;
import okhttp3.Connection;
import okhttp3.Headers;
import okhttp3.Interceptor;
import okhttp3.MediaType;
import okhttp3.RequestBody;
import okhttp3.Response;
import okio.BufferedSink;
import okio.BufferedSource;

/** One exchange with one endpoint, on a thread of OkHttp. It releases a permit when its response starts, and when it is done. */
final class Attempt implements Callback {
  /** A page has 16 MiB of values at most, and JSON can need six bytes for each. */
  static final long MAX_RESPONSE_BYTES = 128 << 20;
  /** A request makes progress with each part of this size that the socket takes. */
  private static final int BODY_PART_BYTES = 16 << 10;
  private static final Set<Connection> USED_CONNECTIONS = Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

  /** UNSUITABLE follows a failure that only another node can correct. */
  enum Action { STOP, RETRY, UNSUITABLE }

  final Endpoint endpoint;
  final long startMs = Deadline.readClockMs();
  /** It is negative until a response with status 200 starts. */
  volatile long responseMs = -1;
  /** The fields below it are set before it. */
  volatile boolean isDone;
  LedgerException error;
  Action action;
  volatile Response response;
  String text = "";
  /** That of a stream is its first line. */
  JsonObject json;

  private final Request request;
  private final Semaphore changes;
  private final okhttp3.Call call;
  private boolean mayBeSubmitted;
  private boolean isReused;
  private String address;
  /** OkHttp does not close a response whose call is canceled before the callback. Only its thread uses this field. */
  private Response networkResponse;
  /** It is the time of the connection or of the last part of the body, and negative before. */
  private volatile long progressMs = -1;

  Attempt(Endpoint endpoint, Request request, Headers headers, Semaphore changes) {
    this.endpoint = endpoint;
    this.request = request;
    this.changes = changes;
    okhttp3.Request.Builder builder = new okhttp3.Request.Builder().headers(headers).tag(this);
    if (request.body != null) {
      builder.method(request.method, new MonitoredBody());
    }
    call = endpoint.createCall(builder, request.path, request.kind == Request.Kind.WATCH);
  }

  /** This network interceptor runs once the connection is ready, and before the first byte of the request. */
  static Response interceptExchange(Interceptor.Chain chain) throws IOException {
    Attempt attempt = (Attempt) chain.request().tag();
    attempt.endpoint.checkMembership(chain.connection().handshake());
    // With a timeout on the socket, closing a TLS connection waits that long for a silent node. OkHttp's own timer still bounds each read.
    chain.connection().socket().setSoTimeout(0);
    synchronized (attempt) {
      if (attempt.call.isCanceled()) {
        throw new IOException("the attempt was canceled");
      }
      attempt.mayBeSubmitted = true;
      attempt.isReused = !USED_CONNECTIONS.add(chain.connection());
      attempt.address = chain.connection().socket().getInetAddress().getHostAddress();
    }
    attempt.progressMs = Deadline.readClockMs();
    attempt.networkResponse = chain.proceed(chain.request());
    return attempt.networkResponse;
  }

  Attempt startAttempt() {
    call.enqueue(this);
    return this;
  }

  /** Closes the connection of an unfinished attempt or a watch. Returns false only if the request is certain not to execute. */
  synchronized boolean cancelAttempt() {
    if (!isDone || request.kind == Request.Kind.WATCH) {
      call.cancel();
    }
    return mayBeSubmitted;
  }

  /** It is cancelAttempt for an attempt whose response has no reader, and so also closes that of a watch. */
  synchronized boolean discardAttempt() {
    cancelAttempt();
    if (isDone && error == null && request.kind == Request.Kind.WATCH) {
      response.close();
    }
    return mayBeSubmitted;
  }

  /**
   * Fails an attempt that has a connection and no response, if it has made no progress for timeoutMs.
   * The timers of OkHttp cannot, because closing a TLS socket waits for its blocked writer.
   */
  void checkProgress(long timeoutMs) {
    if (!isDone && response == null && progressMs >= 0 && Deadline.readClockMs() - progressMs >= timeoutMs) {
      failConnection(new SocketTimeoutException("no progress for " + timeoutMs + " ms"));
      call.cancel();
    }
  }

  /** Later attempts prefer another endpoint, and another address of this one. A load balancer diverts only new connections. */
  synchronized void penalizeAddress(boolean closesIdleConnections) {
    endpoint.recordFailedAddress(address);
    if (closesIdleConnections) {
      endpoint.closeIdleConnections();
    }
  }

  @Override
  public void onFailure(okhttp3.Call unused, IOException cause) {
    if (networkResponse != null) {
      networkResponse.close();
    }
    failConnection(cause);
  }

  private void failConnection(IOException cause) {
    if (cause instanceof SSLPeerUnverifiedException || cause.getCause() instanceof CertificateException) {
      failAttempt(new LedgerException("untrusted_certificate", endpoint.url + ": " + cause), Action.UNSUITABLE, true);
    } else {
      if (cause instanceof SocketTimeoutException && response == null) {
        endpoint.penalizeEndpoint(Endpoint.SILENCE_PENALTY_MS);
      } else if (isReused && !call.isCanceled()) {
        endpoint.closeIdleConnections(); // A restart of the server has broken them too.
      }
      // Servers close idle connections, so a reused one that breaks says nothing about its address.
      failAttempt(new LedgerException("unavailable", endpoint.url + ": " + cause), Action.RETRY, !isReused || cause instanceof SocketTimeoutException);
    }
  }

  @Override
  public void onResponse(okhttp3.Call unused, Response received) {
    response = received;
    int status = response.code();
    if (status == 200) {
      responseMs = Deadline.readClockMs();
      changes.release();
    }
    if (status != 200 || request.kind != Request.Kind.WATCH) {
      try (BufferedSource source = response.body().source()) {
        if (source.request(MAX_RESPONSE_BYTES)) {
          throw new IOException("the response exceeds " + MAX_RESPONSE_BYTES + " bytes");
        }
        text = source.readUtf8();
      } catch (IOException cause) {
        failConnection(cause);
        return;
      }
    }
    json = Codec.parseObject(request.kind == Request.Kind.STREAM ? text.split("\n", 2)[0] : text);
    LedgerException failure = Codec.decodeError(json);
    if (status == 200 && failure != null && failure.isTransient()) {
      // A node without a majority answers a stream with status 200.
      failAttempt(failure, Action.RETRY, true);
    } else if (status == 200 && request.kind == Request.Kind.STREAM && failure != null && isFromOldNode(failure)) {
      classifyError(status, failure);
    } else if (status == 200 || status == 405 && request.kind == Request.Kind.PROBE || status == 404 && json.has("read_at")) {
      completeAttempt();
    } else {
      classifyError(status, failure);
    }
  }

  /** Only release 0.2.0 omits the part. It rejects every line of a stream too. */
  private boolean isFromOldNode(LedgerException failure) {
    boolean lacksFeature = request.isWrite() || request.kind == Request.Kind.READ && failure.getMessage().contains("unknown query parameter");
    return lacksFeature && failure.hasCode("invalid_request") && !failure.getDetails().has("part");
  }

  private void classifyError(int status, LedgerException nodeError) {
    String proxyCode = status == 413 ? "too_large" : status >= 500 ? "unavailable" : "invalid_response";
    LedgerException failure = nodeError != null ? nodeError : new LedgerException(proxyCode, endpoint.url + " answered with status " + status);
    String part = Codec.getOptionalString(failure.getDetails(), "part");
    synchronized (this) {
      mayBeSubmitted = !Codec.mayBeAltered(failure) && !Codec.getOptionalString(json, "outcome").equals("not_submitted");
    }
    if (isFromOldNode(failure)) {
      String message = endpoint.url + " runs release 0.2.0, which lacks a feature of this request: " + failure.getMessage();
      failAttempt(new LedgerException("upgrade_required", message), Action.UNSUITABLE, true);
    } else if (status == 421) {
      failAttempt(failure, Action.UNSUITABLE, true);
    } else if (status == 408 || status >= 500 || part.equals("http")) {
      failAttempt(failure, Action.RETRY, true);
    } else {
      // A proxy may route only the second path of a probe.
      boolean isRetried = status == 429 || request.kind == Request.Kind.PROBE && nodeError == null;
      failAttempt(failure, isRetried ? Action.RETRY : Action.STOP, request.kind == Request.Kind.WATCH && nodeError == null);
    }
  }

  /** The first result stands, since the caller's thread can end an attempt too. */
  private synchronized void failAttempt(LedgerException failure, Action nextAction, boolean hasAddressFailed) {
    if (isDone) {
      return;
    } else if (hasAddressFailed && !call.isCanceled()) {
      penalizeAddress(true);
    }
    error = failure;
    action = nextAction;
    isDone = true;
    changes.release();
  }

  private synchronized void completeAttempt() {
    // The attempt has been discarded or has failed meanwhile, so no reader will close the response of a watch.
    if (request.kind == Request.Kind.WATCH && (isDone || call.isCanceled())) {
      response.close();
    }
    isDone = true;
    changes.release();
  }

  /** The body of the request, which updates progressMs. */
  private final class MonitoredBody extends RequestBody {
    @Override
    public MediaType contentType() {
      return MediaType.get("application/json");
    }

    @Override
    public long contentLength() {
      return request.body.length;
    }

    @Override
    public void writeTo(BufferedSink sink) throws IOException {
      for (int offset = 0; offset < request.body.length; offset += BODY_PART_BYTES) {
        sink.write(request.body, offset, Math.min(BODY_PART_BYTES, request.body.length - offset));
        progressMs = Deadline.readClockMs();
      }
    }
  }
}
