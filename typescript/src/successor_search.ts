import { Attempt } from "./attempt";
import { Endpoint } from "./endpoint";
import type { Members } from "./members";
import type { ClientOptions, Succession } from "./model";

const LOOKUP_INTERVAL_MS = 1_500;
const LOOKUP_TIMEOUT_MS = 2_000;
/** A lookup needs three round trips, and one in the background delays no call. */
const BACKGROUND_LOOKUP_TIMEOUT_MS = 8_000;
/** A majority of five standby nodes includes one of any three. */
const MAX_STANDBY_LOOKUPS = 3;

/** Asks for succession statements when the cluster seems lost or replaced. It sends no token, and trusts only the signatures in an answer. */
export class SuccessorSearch {
  #nextLookupTime = 0;

  constructor(private readonly members: Members, private readonly options: ClientOptions, private readonly onAdoption: (succession: Succession) => void) {}

  /** `isForeign` says that `source` has shown another ledger. */
  recordFailure(source: Endpoint, isForeign: boolean): void {
    const { endpoints } = this.members;
    if (isForeign) {
      this.#startLookup(source.url);
    } else if (2 * endpoints.filter((endpoint) => endpoint.hasFailed).length > endpoints.length) {
      this.askStandby();
    }
  }

  askStandby(): void {
    const addresses = this.members.announcement?.standbyAddresses ?? [];
    if (addresses.length > 0) {
      this.#startLookup(`${this.members.scheme}//${addresses[Math.floor(Math.random() * addresses.length)]}`);
    }
  }

  /**
   * It precedes the failure of a call at the foreign endpoint `url`, and returns whether that was too busy to answer.
   * Another ledger at the old addresses may know no statement, so it asks the standby too, until `leavingSignal` is aborted.
   */
  async findSuccessor(url: string, leavingSignal: AbortSignal): Promise<boolean> {
    const isBusy = await this.#followStatements(url);
    const addresses = this.members.announcement?.standbyAddresses ?? [];
    const start = Math.floor(Math.random() * addresses.length);
    for (let index = 0; index < Math.min(addresses.length, MAX_STANDBY_LOOKUPS) && !isBusy && !leavingSignal.aborted; index++) {
      await this.#followStatements(`${this.members.scheme}//${addresses[(start + index) % addresses.length]}`);
    }
    return isBusy;
  }

  /** Adopts each successor that the node at `url` proves. Returns whether that node was too busy to answer. */
  async #followStatements(url: string, timeoutMs = LOOKUP_TIMEOUT_MS): Promise<boolean> {
    if (!this.members.announcement) {
      return false;
    }
    // A discovered endpoint would refuse the certificate of another ledger.
    const endpoint = new Endpoint(url, this.options);
    let reportResult = (): void => {};
    const attempt = new Attempt(endpoint, { kind: "read", path: "/v1/succession" }, { "Ledger-Id": "*" }, LOOKUP_TIMEOUT_MS, () => attempt.result && reportResult());
    const timer = setTimeout(() => reportResult(), timeoutMs);
    await new Promise<void>((resolve) => (reportResult = resolve));
    clearTimeout(timer);
    const { result, response } = attempt;
    attempt.cancelAttempt();
    endpoint.closeConnections();
    if (!result || "error" in result) {
      return !result || result.error.code === "timeout" || response?.statusCode === 429 || response?.statusCode === 503;
    }
    for (const signed of Array.isArray(result.json.statements) ? result.json.statements : []) {
      const succession = this.members.adoptSuccessor(signed, url, result.message.headers["ledger-id"]);
      if (succession) {
        this.onAdoption(succession);
      }
    }
    return false;
  }

  #startLookup(url: string): void {
    if (performance.now() >= this.#nextLookupTime) {
      this.#nextLookupTime = performance.now() + LOOKUP_INTERVAL_MS * (0.5 + Math.random());
      void this.#followStatements(url, BACKGROUND_LOOKUP_TIMEOUT_MS);
    }
  }
}
