package example.hubbard.ledgerkv;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import okhttp3.Connection;
import okhttp3.EventListener;
import okhttp3.Headers;
import okhttp3.OkHttpClient;
import okhttp3.Response;

/** Checks that an attempt releases its connection although nobody reads its response. The argument is the URL of an endless response. */
public final class ConnectionLeakCheck {
  private ConnectionLeakCheck() {}

  public static void main(String[] arguments) throws InterruptedException {
    boolean hasLeak = hasLeak(arguments[0], Request.Kind.READ, true) | hasLeak(arguments[0], Request.Kind.WATCH, true) | hasLeak(arguments[0], Request.Kind.WATCH, false);
    System.exit(hasLeak ? 1 : 0);
  }

  /** With cancelsBeforeCallback, the cancellation falls between the headers and the callback. Otherwise it follows the callback. */
  private static boolean hasLeak(String url, Request.Kind kind, boolean cancelsBeforeCallback) throws InterruptedException {
    Semaphore releases = new Semaphore(0);
    OkHttpClient template = new OkHttpClient.Builder().addNetworkInterceptor(Attempt::interceptExchange).addInterceptor(chain -> {
      Response response = chain.proceed(chain.request());
      if (cancelsBeforeCallback) {
        ((Attempt) chain.request().tag()).discardAttempt();
      }
      return response;
    }).eventListener(new EventListener() {
      @Override
      public void connectionReleased(okhttp3.Call call, Connection connection) {
        releases.release();
      }
    }).build();
    Semaphore changes = new Semaphore(0);
    Attempt attempt = new Attempt(new Endpoint(url, template, false, null), new Request(kind, "/", null), Headers.of(), changes).startAttempt();
    while (!attempt.isDone) {
      changes.acquire();
    }
    attempt.discardAttempt();
    boolean isReleased = releases.tryAcquire(10, TimeUnit.SECONDS);
    System.out.println(kind + " with cancelsBeforeCallback=" + cancelsBeforeCallback + (isReleased ? " released" : " leaked") + " its connection");
    return !isReleased;
  }
}
