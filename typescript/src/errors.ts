import type { PendingWrite } from "./model";

/** `refused` and `not_submitted` never commit. `unknown` may have committed, or may yet. */
export type Outcome = "refused" | "not_submitted" | "unknown";

/** Every failure of a call. Decide by `code` and `outcome`, since messages may change. */
export class LedgerError extends Error {
  override readonly name = "LedgerError";
  /** It covers every attempt of a write. A read has none. */
  outcome?: Outcome;
  readonly #details: Record<string, unknown>;
  #pendingWrite?: PendingWrite;

  /** `code` is one of the API's, or `invalid_response`, `untrusted_certificate` or `canceled`. */
  constructor(
    readonly code: string,
    message: string,
    details: Record<string, unknown> = {},
  ) {
    super(`${code}: ${message}`);
    this.#details = details;
  }

  /** The node's `error` object, which has fields such as `failures`. */
  get details(): Record<string, unknown> {
    return this.#details;
  }

  /** With the outcome `unknown`, pass it to `Client.resolveWrite`. The field is private so that no log prints its secret. */
  get pendingWrite(): PendingWrite | undefined {
    return this.#pendingWrite;
  }

  set pendingWrite(write: PendingWrite | undefined) {
    this.#pendingWrite = write;
  }
}
