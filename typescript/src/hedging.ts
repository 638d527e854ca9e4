const MIN_DELAY_MS = 10;
const INITIAL_LATENCY_MS = 100;
const SAMPLE_COUNT = 15;
/** One call in ten may be hedged, so hedges cannot overload a cluster that is slow for everyone. */
const BUDGET_PER_CALL = 0.1;
const MAX_BUDGET = 10;
/** After this many delays the node is presumed dead, and a hedge needs no budget. */
const FAILOVER_MULTIPLIER = 20;
/** A large request is given this long per byte, so that its copies do not share a slow link. */
const MS_PER_BYTE = 0.05;

/** Decides when a request that has no response goes to another node too. */
export class HedgingPolicy {
  readonly #latencies: number[] = [INITIAL_LATENCY_MS];
  #budget = MAX_BUDGET;

  getDelayMs(sizeBytes: number): number {
    const median = this.#latencies.toSorted((left, right) => left - right)[this.#latencies.length >> 1] ?? 0;
    return Math.max(MIN_DELAY_MS, 3 * median, MS_PER_BYTE * sizeBytes) * (this.#budget >= 1 ? 1 : FAILOVER_MULTIPLIER);
  }

  recordHedge(): void {
    this.#budget = Math.max(this.#budget - 1, 0);
  }

  recordLatency(latencyMs: number): void {
    this.#budget = Math.min(this.#budget + BUDGET_PER_CALL, MAX_BUDGET);
    if (this.#latencies.push(latencyMs) > SAMPLE_COUNT) {
      this.#latencies.shift();
    }
  }
}
