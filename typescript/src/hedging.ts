const MIN_DELAY_MS = 10;
const INITIAL_LATENCY_MS = 100;
const SAMPLE_COUNT = 15;
/** One call in ten may be hedged, so hedges cannot overload a cluster that is slow for everyone. */
const BUDGET_PER_CALL = 0.1;
const MAX_BUDGET = 10;
/** After this many delays the node is presumed dead, and a hedge needs no budget. */
const FAILOVER_MULTIPLIER = 20;
/** A large request is given at most this long per byte, so that its copies do not share a slow link. */
const MAX_MS_PER_BYTE = 0.05;
/** The latency of a smaller request says nothing about the link's speed. */
const MIN_LARGE_BYTES = 4 << 10;
/** With a delay of at most this share of the attempt timeout, a call passes two paused nodes in time. */
const MAX_TIMEOUT_SHARE = 1 / 3;

/** Decides when a request that has no response goes to another node too. */
export class HedgingPolicy {
  readonly #latencies: number[] = [INITIAL_LATENCY_MS];
  #budget = MAX_BUDGET;
  /** It is that of the last large request. Before the first, the link is presumed slow. */
  #measuredMsPerByte = MAX_MS_PER_BYTE;

  getDelayMs(sizeBytes: number, attemptTimeoutMs: number): number {
    const median = this.#latencies.toSorted((left, right) => left - right)[this.#latencies.length >> 1] ?? 0;
    const [delayMs, limitMs] = [Math.max(MIN_DELAY_MS, 3 * median), MAX_TIMEOUT_SHARE * attemptTimeoutMs];
    return Math.max(delayMs, this.#getTransferMs(sizeBytes), this.#budget >= 1 ? 0 : Math.min(FAILOVER_MULTIPLIER * delayMs, limitMs));
  }

  /** It is true if the hedges of a request would start too late to pass two paused nodes. A probe must then select its node. */
  needsProbe(sizeBytes: number, attemptTimeoutMs: number): boolean {
    return sizeBytes >= MIN_LARGE_BYTES && this.#getTransferMs(sizeBytes) > MAX_TIMEOUT_SHARE * attemptTimeoutMs;
  }

  recordHedge(): void {
    this.#budget = Math.max(this.#budget - 1, 0);
  }

  /** `durationMs` is Infinity if no attempt got a response. */
  recordTransfer(sizeBytes: number, durationMs: number): void {
    if (sizeBytes >= MIN_LARGE_BYTES) {
      this.#measuredMsPerByte = Math.min(durationMs / sizeBytes, MAX_MS_PER_BYTE);
    }
  }

  recordLatency(latencyMs: number): void {
    this.#budget = Math.min(this.#budget + BUDGET_PER_CALL, MAX_BUDGET);
    if (this.#latencies.push(latencyMs) > SAMPLE_COUNT) {
      this.#latencies.shift();
    }
  }

  #getTransferMs(sizeBytes: number): number {
    return Math.min(MAX_MS_PER_BYTE, 2 * this.#measuredMsPerByte) * sizeBytes;
  }
}
