import type { Attempt, Failure, Request, Response } from "./attempt";
import type { Endpoint } from "./endpoint";
import { LedgerError } from "./errors";
import type { HedgingPolicy } from "./hedging";

/** It reaches a live node while two of five are paused. */
const MAX_CONCURRENT_ATTEMPTS = 3;
/** One address can lead to several nodes, of which only some serve another ledger. */
const MIN_UNSUITABLE_COUNT = 5;
const MIN_BACKOFF_MS = 10;
const MAX_BACKOFF_MS = 500;

export function computeBackoffMs(failureCount: number): number {
  return Math.min(MIN_BACKOFF_MS * 2 ** failureCount, MAX_BACKOFF_MS) * (0.5 + Math.random() / 2);
}

export interface CallPlan {
  request: Request;
  /** It returns another array once the members have changed. */
  getEndpoints(): Endpoint[];
  /** It has just answered a probe, and precedes the other endpoints. */
  readyEndpoint?: Endpoint;
  hedging: HedgingPolicy;
  attemptTimeoutMs: number;
  /** It is a time of `performance.now`. */
  deadline: number;
  signals: AbortSignal[];
  startAttempt(endpoint: Endpoint, attemptIndex: number, onChange: () => void): Attempt;
  /** It receives each attempt that has a result. */
  recordAttempt(attempt: Attempt): void;
}

/** Sends one request to as many nodes as it takes to get a final response. Every attempt has the same body. */
export class Call {
  /** It is set if the call failed because no endpoint is suitable, and is the last of them. */
  unsuitableEndpoint?: Endpoint;
  #members: Endpoint[] = [];
  /** `#members` in the order in which to try them. */
  #endpoints: Endpoint[] = [];
  #running: Attempt[] = [];
  #attemptCount = 0;
  #failureCount = 0;
  #lastError?: LedgerError;
  #lastStartTime = 0;
  /** It is set while an attempt is due in place of a failed one. */
  #retryTime? = 0;
  #mayBeSubmitted = false;
  #hasResponse = false;
  #unsuitable: Endpoint[] = [];
  #wakeCall = (): void => {};

  constructor(private readonly plan: CallPlan) {}

  /** The error of a write has an outcome that covers every attempt. */
  async executeRequest(): Promise<Response> {
    const wakeCall = (): void => this.#wakeCall();
    this.plan.signals.forEach((signal) => signal.addEventListener("abort", wakeCall));
    try {
      return await this.#waitForResponse();
    } catch (error) {
      if (error instanceof LedgerError && this.plan.request.kind === "write") {
        const mayBeSubmitted = this.#mayBeSubmitted || this.#running.some((attempt) => attempt.mayBeSubmitted);
        error.outcome ??= mayBeSubmitted ? "unknown" : "not_submitted";
      }
      throw error;
    } finally {
      this.plan.signals.forEach((signal) => signal.removeEventListener("abort", wakeCall));
      this.#running.forEach((attempt) => attempt.cancelAttempt());
    }
  }

  async #waitForResponse(): Promise<Response> {
    for (;;) {
      for (const attempt of this.#running) {
        if (attempt.result) {
          this.plan.recordAttempt(this.#releaseAttempt(attempt));
          this.#updateEndpoints();
          if (!("error" in attempt.result)) {
            this.#recordWinner(attempt);
            return attempt.result;
          }
          this.#scheduleRetry(attempt.endpoint, attempt.result);
        }
      }
      this.#updateEndpoints();
      this.#dropDuplicateResponse();
      const now = performance.now();
      if (this.plan.signals.some((signal) => signal.aborted)) {
        throw new LedgerError("canceled", "the call was aborted, or the client was closed");
      } else if (now >= this.plan.deadline) {
        this.#recordTimeout();
        throw new LedgerError("timeout", `no node answered in time; the last failure was ${this.#lastError?.message ?? "none"}`);
      } else if (now >= this.#getNextAttemptTime()) {
        this.#startAttempt(now);
      }
      let timer: NodeJS.Timeout | undefined;
      await new Promise<void>((resolve) => {
        this.#wakeCall = resolve;
        timer = setTimeout(resolve, Math.min(this.#getNextAttemptTime(), this.plan.deadline) - now);
      });
      clearTimeout(timer);
    }
  }

  #updateEndpoints(): void {
    if (this.#members !== this.plan.getEndpoints()) {
      this.#members = this.plan.getEndpoints();
      const getRank = (endpoint: Endpoint): number => (endpoint === this.plan.readyEndpoint ? -1 : Number(endpoint.isPenalized));
      this.#endpoints = this.#members.toSorted((left, right) => getRank(left) - getRank(right));
    }
  }

  /** A response that is arriving, or a full set of attempts, gets a competitor only once per attempt timeout. */
  #getNextAttemptTime(): number {
    const isBusy = this.#running.length >= MAX_CONCURRENT_ATTEMPTS || this.#running.some((attempt) => attempt.responseTime);
    const hedgeDelayMs = this.plan.hedging.getDelayMs(this.plan.request.body?.length ?? 0, this.plan.attemptTimeoutMs);
    const canHedge = this.#running.length < this.#endpoints.length;
    return this.#retryTime ?? this.#lastStartTime + (isBusy || !canHedge ? Math.max(this.plan.attemptTimeoutMs, hedgeDelayMs) : hedgeDelayMs);
  }

  #startAttempt(now: number): void {
    const newest = this.#running.at(MAX_CONCURRENT_ATTEMPTS - 1);
    if (newest) {
      this.#releaseAttempt(newest).cancelAttempt();
    }
    if (this.#retryTime === undefined) {
      this.plan.hedging.recordHedge();
    }
    const endpoints = this.#endpoints;
    const start = this.#attemptCount % endpoints.length;
    const candidates = [...endpoints.slice(start), ...endpoints.slice(0, start)];
    const endpoint = candidates.find((candidate) => this.#running.every((attempt) => attempt.endpoint !== candidate)) ?? candidates[0]!;
    this.plan.request.onAttempt?.();
    this.#running.push(this.plan.startAttempt(endpoint, this.#attemptCount++, () => this.#wakeCall()));
    [this.#lastStartTime, this.#retryTime] = [now, undefined];
  }

  /** Two responses that start together share the client's link, so only the first continues. */
  #dropDuplicateResponse(): void {
    const [first, second] = this.#running.filter((attempt) => attempt.responseTime);
    if (first && second && Math.abs(second.responseTime! - first.responseTime!) < this.plan.attemptTimeoutMs / 2) {
      this.#releaseAttempt(second).cancelAttempt();
    }
  }

  #releaseAttempt(attempt: Attempt): Attempt {
    this.#running = this.#running.filter((other) => other !== attempt);
    this.#mayBeSubmitted ||= attempt.mayBeSubmitted;
    this.#hasResponse ||= attempt.response !== undefined;
    return attempt;
  }

  /** The next call starts at another endpoint. A large request that several nodes left unanswered suggests a slow link. */
  #recordTimeout(): void {
    const silent = this.#running.filter((attempt) => !attempt.response);
    // A short timeout is no reason to close the idle connections.
    const maxStartTime = performance.now() - this.plan.attemptTimeoutMs / 2;
    silent.forEach((attempt) => attempt.penalizeAddress(attempt.startTime < maxStartTime));
    if (!this.#hasResponse && silent.length > 1 && silent.length === this.#running.length) {
      this.plan.hedging.recordTransfer(this.plan.request.body?.length ?? 0, Infinity);
    }
  }

  #recordWinner(winner: Attempt): void {
    const latencyMs = (winner.responseTime ?? performance.now()) - winner.startTime;
    this.plan.hedging.recordLatency(latencyMs);
    this.plan.hedging.recordTransfer(this.plan.request.body?.length ?? 0, latencyMs);
    this.#running.filter((attempt) => attempt.startTime < winner.startTime).forEach((attempt) => attempt.endpoint.penalizeEndpoint());
  }

  /** Throws the error if it ends the call. */
  #scheduleRetry(endpoint: Endpoint, { error, action }: Failure): void {
    this.#unsuitable = action === "unsuitable" ? [...this.#unsuitable, endpoint] : [];
    const hasNoSuitableEndpoint = this.#unsuitable.length >= MIN_UNSUITABLE_COUNT && this.#endpoints.every((member) => this.#unsuitable.includes(member));
    if (action === "stop" || hasNoSuitableEndpoint) {
      this.unsuitableEndpoint = hasNoSuitableEndpoint ? endpoint : undefined;
      throw error;
    }
    this.#lastError = error;
    const roundCount = Math.floor(++this.#failureCount / this.#endpoints.length);
    const needsBackoff = error.code === "overloaded" || this.#failureCount % this.#endpoints.length === 0;
    this.#retryTime = performance.now() + (needsBackoff ? computeBackoffMs(roundCount) : 0);
  }
}
