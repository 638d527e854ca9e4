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
  /** A large request is given the time that it needs at this rate, so that its copies do not share a slow link. */
  private static final int BYTES_PER_MS = 20;

  private final Deque<Long> latencies = new ArrayDeque<>(Collections.singleton(INITIAL_LATENCY_MS));
  private double budget = MAX_BUDGET;

  synchronized long getDelayMs(int sizeBytes) {
    Long[] sorted = latencies.toArray(new Long[0]);
    Arrays.sort(sorted);
    return Math.max(Math.max(MIN_DELAY_MS, 3 * sorted[sorted.length / 2]), sizeBytes / BYTES_PER_MS) * (budget >= 1 ? 1 : FAILOVER_MULTIPLIER);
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
