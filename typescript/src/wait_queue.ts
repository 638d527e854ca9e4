import { LedgerError } from "./errors";

const MIN_WINDOW = 32;
/** An agent of Node keeps this many idle connections. */
const MAX_WINDOW = 256;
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

/** Bounds the calls in flight, and so the connections and handshakes. The bound grows only as calls complete. */
export class CallWindow {
  readonly #queue = new WaitQueue(() => (this.#callCount + 1 <= this.#size ? ++this.#callCount : undefined), "earlier calls of this client are still in flight");
  #size: number;
  #callCount = 0;
  #releaseTime = 0;

  constructor(private readonly minSize = MIN_WINDOW, private readonly maxSize = MAX_WINDOW) {
    this.#size = minSize;
  }

  async runCall<T>(deadline: number, signal: AbortSignal | undefined, call: () => Promise<T>): Promise<T> {
    if (this.#callCount === 0 && performance.now() - this.#releaseTime > WINDOW_IDLE_MS) {
      this.#size = this.minSize;
    }
    await this.#queue.acquireResource(deadline, signal);
    try {
      const result = await call();
      this.#size = Math.min(this.#size + (this.#queue.hasWaiters ? WINDOW_GROWTH_PER_CALL : 0), this.maxSize);
      return result;
    } finally {
      this.#callCount--;
      this.#releaseTime = performance.now();
      this.#queue.wakeWaiters();
    }
  }
}
