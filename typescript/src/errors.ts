import type { PendingWrite } from "./model";

/** `refused` and `not_submitted` never commit. `unknown` may have committed, or may yet. */
export type Outcome = "refused" | "not_submitted" | "unknown";

const TRANSIENT_CODES = ["timeout", "unavailable", "overloaded", "quorum_lost", "internal", "request_timeout"];
/** A gateway causes these while its link is down. */
const GATEWAY_CODES = ["invalid_response", "untrusted_certificate"];

/** Returns whether a watch that has started continues after `error`. docs/internals/clients.md has the table. */
export function isTemporary(error: unknown): boolean {
  return error instanceof LedgerError && (TRANSIENT_CODES.includes(error.code) || GATEWAY_CODES.includes(error.code));
}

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
