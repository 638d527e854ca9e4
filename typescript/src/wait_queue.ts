import { LedgerError } from "./errors";

const MIN_WINDOW = 32;
/** An agent of Node keeps this many idle connections. Only a long round trip justifies a larger window. */
const MAX_NEARBY_WINDOW = 256;
const MAX_WINDOW = 1024;
/** The window may grow until it carries this rate at the latency of the fastest call. */
const TARGET_CALLS_PER_MS = 1;
/** An event loop that was mostly idle for one interval has time for further handshakes. */
const GROWTH_INTERVAL_MS = 25;
const WINDOW_GROWTH_PER_INTERVAL = 16;
const MAX_LOOP_UTILIZATION = 0.5;
/** Each further call needs a connection, and a handshake costs as much as several calls. */
const WINDOW_GROWTH_PER_CALL = 0.25;
/** After this long without a call, a server may have closed the connections. */
const WINDOW_IDLE_MS = 10_000;
/** A call waits for this share of its remaining time. Under a lasting overload, every call would otherwise start just before its deadline. */
const MAX_WAIT_SHARE = 0.75;

/** Gives a bounded resource to calls in the order of their arrival. */
export class WaitQueue<T> {
  readonly #waiters = new Set<(resource: T) => void>();

  /** `tryAcquire` returns undefined while the resource is exhausted. `cause` is the message of a call that stops waiting. */
  constructor(private readonly tryAcquire: () => T | undefined, private readonly cause: string) {}

  get hasWaiters(): boolean {
    return this.#waiters.size > 0;
  }

  /** `deadline` is a time of `performance.now`. */
  async acquireResource(deadline: number, signal?: AbortSignal): Promise<T> {
    return (this.hasWaiters ? undefined : this.tryAcquire()) ?? new Promise<T>((resolve, reject) => {
      const removeWaiter = (): void => {
        this.#waiters.delete(grantResource);
        clearTimeout(timer);
        signal?.removeEventListener("abort", failWaiter);
      };
      const grantResource = (resource: T): void => {
        removeWaiter();
        resolve(resource);
      };
      const failWaiter = (): void => {
        removeWaiter();
        reject(new LedgerError(signal?.aborted ? "canceled" : "timeout", this.cause));
      };
      const waitMs = MAX_WAIT_SHARE * Math.max(deadline - performance.now(), 0);
      // Node fires a timer of 2³¹ ms or more at once.
      const timer = waitMs < 2 ** 31 ? setTimeout(failWaiter, waitMs) : undefined;
      this.#waiters.add(grantResource);
      signal?.addEventListener("abort", failWaiter);
      if (signal?.aborted) {
        failWaiter();
      }
    });
  }

  /** It must follow each release of the resource. */
  wakeWaiters(): void {
    for (const grantResource of this.#waiters) {
      const resource = this.tryAcquire();
      if (resource === undefined) {
        return;
      }
      grantResource(resource);
    }
  }
}

/** Bounds the calls in flight, and so the connections and handshakes. The bound grows as calls complete, and while the event loop is idle. */
export class CallWindow {
  readonly #queue = new WaitQueue(() => (this.#callCount + 1 <= this.#size ? ++this.#callCount : undefined), "earlier calls of this client are still in flight");
  #size: number;
  #callCount = 0;
  #releaseTime = 0;
  #minLatencyMs?: number;
  #growthTimer?: NodeJS.Timeout;

  constructor(private readonly minSize = MIN_WINDOW, private readonly maxSize = MAX_WINDOW) {
    this.#size = minSize;
  }

  async runCall<T>(deadline: number, signal: AbortSignal | undefined, call: () => Promise<T>): Promise<T> {
    if (this.#callCount === 0 && performance.now() - this.#releaseTime > WINDOW_IDLE_MS) {
      [this.#size, this.#minLatencyMs] = [this.minSize, undefined];
    }
    const admission = this.#queue.acquireResource(deadline, signal);
    this.#scheduleGrowth();
    await admission;
    try {
      const startTime = performance.now();
      const result = await call();
      this.#minLatencyMs = Math.min(this.#minLatencyMs ?? Infinity, performance.now() - startTime);
      this.#growWindow(WINDOW_GROWTH_PER_CALL);
      return result;
    } finally {
      this.#callCount--;
      this.#releaseTime = performance.now();
      this.#queue.wakeWaiters();
    }
  }

  #growWindow(callCount: number): void {
    if (this.#queue.hasWaiters) {
      this.#size = Math.min(this.#size + callCount, this.maxSize, Math.max(MAX_NEARBY_WINDOW, TARGET_CALLS_PER_MS * (this.#minLatencyMs ?? 0)));
    }
  }

  /** At a long round trip, calls complete too rarely to grow the window before its waiters time out. */
  #scheduleGrowth(): void {
    if (this.#growthTimer || !this.#queue.hasWaiters) {
      return;
    }
    const startUtilization = performance.eventLoopUtilization();
    this.#growthTimer = setTimeout(() => {
      this.#growthTimer = undefined;
      if (performance.eventLoopUtilization(startUtilization).utilization < MAX_LOOP_UTILIZATION) {
        this.#growWindow(WINDOW_GROWTH_PER_INTERVAL);
        this.#queue.wakeWaiters();
      }
      this.#scheduleGrowth();
    }, GROWTH_INTERVAL_MS).unref();
  }
}
