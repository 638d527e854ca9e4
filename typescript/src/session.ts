import { randomBytes } from "node:crypto";

import { WaitQueue } from "./wait_queue";

/** The cluster keeps this many outcomes of a session. */
const RETAINED_OUTCOME_COUNT = 1024;
/** The date and the session's public suffix take the rest of a client ID. */
const MAX_NAME_BYTES = 82;
const DAY_SECONDS = 86_400;

export interface RequestId {
  client_id: string;
  session: string;
  request_number: number;
}

/**
 * Assigns request IDs.
 *
 * Invariant: the numbers in flight span at most RETAINED_OUTCOME_COUNT, so no write evicts the outcome of one that is being retried.
 */
export class Session {
  readonly #secret = randomBytes(16).toString("hex");
  /** A Set keeps the order of insertion, which is ascending. */
  readonly #numbersInFlight = new Set<number>();
  readonly #queue = new WaitQueue(() => this.#tryAcquireNumber(), `a write that is ${RETAINED_OUTCOME_COUNT} requests older is still in flight`);
  #nextNumber = 1;
  #dateSeconds = 0;

  constructor(private readonly name: string) {
    if (Buffer.byteLength(name) > MAX_NAME_BYTES || /~t\d{10}/.test(name)) {
      throw new TypeError(`name is ${JSON.stringify(name)}, expected at most ${MAX_NAME_BYTES} bytes and no date`);
    }
  }

  /** The ID has a recent date, which lets the cluster forget it after 30 days. */
  async acquireId(clusterTimeMs: number, deadline: number, signal?: AbortSignal): Promise<RequestId> {
    const requestNumber = await this.#queue.acquireResource(deadline, signal);
    if (Math.abs(clusterTimeMs / 1000 - this.#dateSeconds) > DAY_SECONDS) {
      this.#dateSeconds = Math.floor(clusterTimeMs / 1000);
    }
    return { client_id: `${this.name}~t${String(this.#dateSeconds).padStart(10, "0")}`, session: this.#secret, request_number: requestNumber };
  }

  releaseId(id: RequestId): void {
    this.#numbersInFlight.delete(id.request_number);
    this.#queue.wakeWaiters();
  }

  #tryAcquireNumber(): number | undefined {
    if (this.#nextNumber - (this.#numbersInFlight.values().next().value ?? this.#nextNumber) >= RETAINED_OUTCOME_COUNT) {
      return undefined;
    }
    this.#numbersInFlight.add(this.#nextNumber);
    return this.#nextNumber++;
  }
}
