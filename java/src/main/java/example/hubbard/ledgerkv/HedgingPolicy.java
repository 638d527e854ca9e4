package example.hubbard.ledgerkv;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;

/** Decides when a request that has no response goes to another node too. */
final class HedgingPolicy {
  private static final long MIN_DELAY_MS = 10;
  private static final long INITIAL_LATENCY_MS = 100;
  private static final int SAMPLE_COUNT = 15;
  /** One call in ten may be hedged, so hedges cannot overload a cluster that is slow for everyone. */
  private static final double BUDGET_PER_CALL = 0.1;
  private static final double MAX_BUDGET = 10;
  /** After this many delays the node is presumed dead, and a hedge needs no budget. */
  private static final int FAILOVER_MULTIPLIER = 20;
  /** A large request is given at most this long per byte, so that its copies do not share a slow link. */
  private static final double MAX_MS_PER_BYTE = 0.05;
  /** The latency of a smaller request says nothing about the link's speed. */
  private static final int MIN_LARGE_BYTES = 4 << 10;
  /** With a delay of at most the attempt timeout divided by this, a call passes two paused nodes in time. */
  private static final int TIMEOUT_DIVISOR = 3;

  private final Deque<Long> latencies = new ArrayDeque<>(Collections.singleton(INITIAL_LATENCY_MS));
  private double budget = MAX_BUDGET;
  /** It is that of the last large request. Before the first, the link is presumed slow. */
  private double measuredMsPerByte = MAX_MS_PER_BYTE;

  synchronized long getDelayMs(int sizeBytes, long attemptTimeoutMs) {
    Long[] sorted = latencies.toArray(new Long[0]);
    Arrays.sort(sorted);
    long delayMs = Math.max(MIN_DELAY_MS, 3 * sorted[sorted.length / 2]);
    long limitMs = attemptTimeoutMs / TIMEOUT_DIVISOR;
    return Math.max(Math.max(delayMs, getTransferMs(sizeBytes)), budget >= 1 ? 0 : Math.min(FAILOVER_MULTIPLIER * delayMs, limitMs));
  }

  /** It is true if the hedges of a request would start too late to pass two paused nodes. A probe must then select its node. */
  synchronized boolean needsProbe(int sizeBytes, long attemptTimeoutMs) {
    return sizeBytes >= MIN_LARGE_BYTES && getTransferMs(sizeBytes) > attemptTimeoutMs / TIMEOUT_DIVISOR;
  }

  private long getTransferMs(int sizeBytes) {
    return (long) (Math.min(MAX_MS_PER_BYTE, 2 * measuredMsPerByte) * sizeBytes);
  }

  /** The parameter durationMs is Long.MAX_VALUE if no attempt got a response. */
  synchronized void recordTransfer(int sizeBytes, long durationMs) {
    if (sizeBytes >= MIN_LARGE_BYTES) {
      measuredMsPerByte = Math.min((double) durationMs / sizeBytes, MAX_MS_PER_BYTE);
    }
  }

  synchronized void recordHedge() {
    budget = Math.max(budget - 1, 0);
  }

  synchronized void recordLatency(long latencyMs) {
    budget = Math.min(budget + BUDGET_PER_CALL, MAX_BUDGET);
    latencies.addLast(latencyMs);
    if (latencies.size() > SAMPLE_COUNT) {
      latencies.removeFirst();
    }
  }
}
