package example.hubbard.ledgerkv;

import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** When a call ends: at a time of the monotonic clock, or once its owner is closed. */
final class Deadline {
  /** A waiting call notices within this time that its owner was closed. */
  static final long POLL_MS = 50;
  private static final long CLOCK_ORIGIN_NS = System.nanoTime();
  private static final long MIN_BACKOFF_MS = 10;
  private static final long MAX_BACKOFF_MS = 500;

  private final long endMs;
  private final BooleanSupplier isClosed;

  Deadline(long timeoutMs, BooleanSupplier isClosed) {
    this.endMs = readClockMs() + timeoutMs;
    this.isClosed = isClosed;
  }

  static long readClockMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - CLOCK_ORIGIN_NS);
  }

  static long computeBackoffMs(int failureCount) {
    long limitMs = Math.min(MIN_BACKOFF_MS << Math.min(failureCount, Short.SIZE), MAX_BACKOFF_MS);
    return limitMs / 2 + ThreadLocalRandom.current().nextLong(limitMs / 2);
  }

  void checkDeadline(String lastFailure) throws LedgerException {
    if (isClosed.getAsBoolean() || Thread.currentThread().isInterrupted()) {
      throw new LedgerException("canceled", "the thread was interrupted, or the client, outbox or watch was closed");
    } else if (readClockMs() >= endMs) {
      throw new LedgerException("timeout", "no node answered in time; the last failure was " + lastFailure);
    }
  }

  /** Waits for a permit, for maxMs at most. It can return early, so the caller checks its condition and the deadline again. */
  void waitForSignal(Semaphore signal, long maxMs) {
    try {
      signal.tryAcquire(Math.min(Math.min(maxMs, POLL_MS), endMs - readClockMs()), TimeUnit.MILLISECONDS);
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
    }
  }

  void sleepForBackoff(int failureCount, String lastFailure) throws LedgerException {
    for (long wakeMs = readClockMs() + computeBackoffMs(failureCount); readClockMs() < wakeMs;) {
      checkDeadline(lastFailure);
      waitForSignal(new Semaphore(0), wakeMs - readClockMs());
    }
  }
}
