import { setMaxListeners } from "node:events";
import { validateHeaderValue, type OutgoingHttpHeaders } from "node:http";

import { Attempt, type Request, type Response } from "./attempt";
import { Call } from "./call";
import { isLaterId, listCommittedIds, type Json } from "./codec";
import type { Endpoint } from "./endpoint";
import { LedgerError } from "./errors";
import { HedgingPolicy } from "./hedging";
import { Members } from "./members";
import type { ClientOptions, Succession, TransactionId } from "./model";
import { SuccessorSearch } from "./successor_search";
import { CallWindow } from "./wait_queue";

/** A probe alternates between its own path and this one. A proxy may route only the path of writes, whose status 405 has the same headers. */
const FALLBACK_PROBE_PATH = "/v1/transactions";
/** A call without an answer asks the standby this often whether it was promoted. */
const SILENCE_INTERVAL_MS = 2_000;
const DISCOVERY_TIMEOUT_MS = 2_000;
const DAY_MS = 86_400_000;

/** Connects calls to the nodes of one ledger, and then of its successors. */
export class Transport {
  readonly #members: Members;
  readonly #search: SuccessorSearch;
  readonly #options: ClientOptions;
  readonly #closing = createController();
  readonly #policies = new Map<string, HedgingPolicy>();
  readonly #windows = new Map<string, CallWindow>();
  /** Concurrent first writes share the result of one probe. */
  readonly #probeWindow = new CallWindow(1, 1);
  #leaving = createController();
  #isIdle = true;
  /** `probeTime` is the local time of the last probe, and `clockOffsetMs` how far the cluster's clock was ahead. */
  #probeTime = -Infinity;
  #clockOffsetMs = 0;
  /** Every ledger starts with 1.1. */
  #sessionToken: TransactionId = "1.1";

  constructor(options: ClientOptions) {
    const { endpoints, preferredEndpoint } = options;
    const start = preferredEndpoint === undefined ? Math.floor(Math.random() * endpoints.length) : endpoints.indexOf(preferredEndpoint);
    if (endpoints.length === 0 || start < 0) {
      throw new TypeError(`endpoints is [${endpoints.join(", ")}], expected at least one URL, and preferredEndpoint among them`);
    }
    if (options.ledgerId !== undefined && !/^[0-9a-f]+$/.test(options.ledgerId)) {
      throw new TypeError(`ledgerId is "${options.ledgerId}", expected the lowercase hexadecimal ledger_id of trust.json`);
    }
    // Node takes an empty value for an absent one, and then trusts its default roots.
    if (options.authorities !== undefined && !String(options.authorities).includes("CERTIFICATE-----")) {
      throw new TypeError("authorities has no PEM certificate; omit it to trust the default roots");
    }
    validateHeaderValue("Authorization", options.token ?? "");
    this.#members = new Members([...new Set([...endpoints.slice(start), ...endpoints.slice(0, start)])], options);
    this.#search = new SuccessorSearch(this.#members, options, (succession) => this.#leaveLedger(succession));
    this.#options = options;
    if (this.#members.scheme) {
      Transport.#startDiscovery(new WeakRef(this), options.discoveryIntervalMs ?? 30_000);
    }
  }

  get ledgerId(): string | undefined {
    return this.#members.ledgerId;
  }

  get endpoints(): Endpoint[] {
    return this.#members.endpoints;
  }

  /** It is aborted when the client leaves its present ledger. */
  get leavingSignal(): AbortSignal {
    return this.#leaving.signal;
  }

  /** It is aborted when the client is closed. */
  get closingSignal(): AbortSignal {
    return this.#closing.signal;
  }

  /** It is the highest committed ID of any response or event. */
  get sessionToken(): TransactionId {
    return this.#sessionToken;
  }

  /**
   * Every response and event passes through it before the program sees it. It returns false unless `ledgerId`,
   * which sent `json`, is the client's ledger. Otherwise later session reads include each committed ID in `json`.
   */
  acceptResponse(ledgerId: string | undefined, json: Json): boolean {
    if ((ledgerId ?? this.ledgerId) !== this.ledgerId) {
      return false;
    }
    this.#sessionToken = listCommittedIds(json).reduce((token, id) => (isLaterId(id, token) ? id : token), this.#sessionToken);
    return true;
  }

  /** `deadline` is a time of `performance.now`. After a succession, the request goes to the successor under its unchanged request ID. */
  async sendRequest(request: Request, deadline: number, signal?: AbortSignal): Promise<Response> {
    // Each route has its own window, so that writes which wait for a majority delay no session read.
    const window = this.#windows.get(getRoute(request)) ?? new CallWindow();
    this.#windows.set(getRoute(request), window);
    try {
      return await window.runCall(deadline, signal, () => this.#executeRequest(request, deadline, signal));
    } catch (error) {
      if (error instanceof LedgerError && request.kind === "write") {
        error.outcome ??= "not_submitted"; // It has only waited for the window or a probe.
      }
      throw error;
    }
  }

  async #executeRequest(request: Request, deadline: number, signal?: AbortSignal): Promise<Response> {
    this.#isIdle = false;
    const needsProbe = this.endpoints.length > 1 && this.#getPolicy(request).needsProbe(request.body?.length ?? 0, this.#getAttemptTimeoutMs(request));
    const readyEndpoint = needsProbe ? await this.#findReadyEndpoint(deadline, signal) : undefined;
    const silenceTimer = setInterval(() => this.#search.askStandby(), SILENCE_INTERVAL_MS);
    try {
      for (let mayBeSubmitted = false; ;) {
        const { leavingSignal } = this;
        const call = this.#createCall(request, deadline, [leavingSignal, this.#closing.signal, ...(signal ? [signal] : [])], readyEndpoint);
        try {
          const response = await call.executeRequest();
          const ledgerId = response.message.headers["ledger-id"]?.toString();
          this.#members.bindLedger(ledgerId);
          if (!leavingSignal.aborted && this.acceptResponse(ledgerId, response.json)) {
            return response;
          }
          // The client has left that ledger, or a concurrent first call has chosen another.
          response.message.destroy();
          mayBeSubmitted = true;
        } catch (error) {
          if (!(error instanceof LedgerError) || error.outcome === "refused") {
            throw error;
          }
          mayBeSubmitted ||= error.outcome === "unknown";
          const isBusy = call.unsuitableEndpoint && await this.#search.findSuccessor(call.unsuitableEndpoint.url, leavingSignal);
          if (!isBusy && !leavingSignal.aborted) {
            throw mayBeSubmitted && request.kind === "write" ? Object.assign(error, { outcome: "unknown" }) : error;
          }
        }
      }
    } finally {
      clearInterval(silenceTimer);
    }
  }

  /**
   * Returns the later of the local time and the cluster's. It precedes every write, whose attempts thus all name one ledger.
   * It asks a node at the first call, and after the local clock has moved by a day.
   */
  async getClusterTime(deadline: number, signal?: AbortSignal): Promise<number> {
    const isProbeDue = (): boolean => Math.abs(Date.now() - this.#probeTime) >= DAY_MS;
    if (isProbeDue()) {
      await this.#probeWindow.runCall(deadline, signal, async () => {
        if (isProbeDue()) {
          const { message } = await this.#executeRequest({ kind: "probe", path: "/healthz" }, deadline, signal);
          this.#probeTime = Date.now();
          this.#clockOffsetMs = Math.max(Date.parse(message.headers.date ?? "") - this.#probeTime || 0, 0);
        }
      });
    }
    return Date.now() + this.#clockOffsetMs;
  }

  closeTransport(): void {
    this.#closing.abort();
    this.#members.closeConnections();
  }

  /** The timer refers to the transport weakly, so that it keeps neither an unused client nor the process alive. */
  static #startDiscovery(reference: WeakRef<Transport>, intervalMs: number): void {
    const timer = setInterval(() => {
      const transport = reference.deref();
      if (!transport || transport.#closing.signal.aborted) {
        clearInterval(timer);
        return;
      }
      if (transport.#isIdle) {
        transport.sendRequest({ kind: "read", path: "/v1/whoami" }, performance.now() + DISCOVERY_TIMEOUT_MS).catch(() => {});
      } else {
        transport.#isIdle = true;
      }
    }, intervalMs / 2).unref();
  }

  /** It returns undefined if the probe is rejected, since only the response to the request itself decides its outcome. */
  async #findReadyEndpoint(deadline: number, signal?: AbortSignal): Promise<Endpoint | undefined> {
    try {
      return (await this.#executeRequest({ kind: "probe", path: "/readyz" }, deadline, signal)).attempt.endpoint;
    } catch (error) {
      if (!(error instanceof LedgerError) || error.code === "timeout") {
        throw error;
      }
      return undefined;
    }
  }

  #getAttemptTimeoutMs(request: Request): number {
    return request.silenceMs ?? this.#options.attemptTimeoutMs ?? 5_000;
  }

  #getPolicy(request: Request): HedgingPolicy {
    const route = getRoute(request);
    const hedging = this.#policies.get(route) ?? new HedgingPolicy();
    this.#policies.set(route, hedging);
    return hedging;
  }

  #createCall(request: Request, deadline: number, signals: AbortSignal[], readyEndpoint?: Endpoint): Call {
    const attemptTimeoutMs = this.#getAttemptTimeoutMs(request);
    const { leavingSignal } = this;
    return new Call({
      request, attemptTimeoutMs, deadline, signals, readyEndpoint,
      hedging: this.#getPolicy(request),
      getEndpoints: () => this.endpoints,
      startAttempt: (endpoint, attemptIndex, onChange) => {
        const isOddRound = Math.floor(attemptIndex / this.endpoints.length) % 2 === 1;
        const path = request.kind === "probe" && isOddRound ? FALLBACK_PROBE_PATH : request.path;
        return new Attempt(endpoint, { ...request, path }, this.#createHeaders(request, endpoint), attemptTimeoutMs, onChange);
      },
      recordAttempt: (attempt) => leavingSignal.aborted || this.#recordAttempt(attempt),
    });
  }

  #recordAttempt({ endpoint, response, json, result }: Attempt): void {
    const ledgerId = response?.headers["ledger-id"]?.toString();
    const failure = result && "error" in result ? result : undefined;
    if (!failure) {
      endpoint.hasFailed = false;
      this.#members.bindLedger(ledgerId);
    } else if (json) {
      this.acceptResponse(ledgerId, json);
    }
    if (response && this.ledgerId !== undefined && (ledgerId ?? this.ledgerId) === this.ledgerId) {
      this.#members.recordAdvertisement(endpoint, response.headers);
    }
    if (failure && failure.action !== "stop" && failure.error.code !== "overloaded") {
      this.#members.recordFailure(endpoint);
      this.#search.recordFailure(endpoint, failure.action === "unsuitable");
    }
  }

  #leaveLedger(succession: Succession): void {
    const leaving = this.#leaving;
    this.#leaving = createController();
    leaving.abort();
    // An exception of the program must not interrupt the adoption of a further successor.
    queueMicrotask(() => this.#options.onSuccession?.(succession));
  }

  #createHeaders(request: Request, endpoint: Endpoint): OutgoingHttpHeaders {
    return {
      "Ledger-Id": this.ledgerId ?? "*",
      ...(this.#members.scheme ? { "Ledger-Members": endpoint.membersTag } : {}),
      ...(this.#options.token === undefined ? {} : { Authorization: `Bearer ${this.#options.token}` }),
      ...(request.body === undefined ? {} : { "Content-Type": "application/json" }),
    };
  }
}

/** A scan takes longer than a get, so each route has its own latencies. A session read needs no majority. */
function getRoute({ path }: Request): string {
  return path.replace(/^(\/v1\/\w+[/?]?).*/, "$1") + (path.includes("consistency=session") ? " session" : "");
}

function createController(): AbortController {
  const controller = new AbortController();
  setMaxListeners(0, controller.signal);
  return controller;
}
