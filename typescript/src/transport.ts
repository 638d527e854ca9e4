import { setMaxListeners } from "node:events";
import { validateHeaderValue, type OutgoingHttpHeaders } from "node:http";

import { Attempt, type Request, type Response } from "./attempt";
import { Call } from "./call";
import { Endpoint } from "./endpoint";
import { HedgingPolicy } from "./hedging";
import type { ClientOptions } from "./model";

/** A node sends a progress event twice a second. */
const WATCH_SILENCE_MS = 3_000;
/** A proxy may route only the path of writes, whose status 405 has the same headers. */
const PROBE_PATHS = ["/healthz", "/v1/transactions"];
const DAY_MS = 86_400_000;

/** Connects calls to the nodes of one ledger. */
export class Transport {
  /** The preferred one is first. */
  readonly endpoints: Endpoint[];
  readonly #options: ClientOptions;
  readonly #closing = new AbortController();
  readonly #policies = new Map<string, HedgingPolicy>();
  #ledgerId?: string;
  /** `probeTime` is the local time of the last probe, and `clockOffsetMs` how far the cluster's clock was ahead. */
  #probeTime = -Infinity;
  #clockOffsetMs = 0;

  constructor(options: ClientOptions) {
    const { endpoints, preferredEndpoint } = options;
    const start = preferredEndpoint === undefined ? Math.floor(Math.random() * endpoints.length) : endpoints.indexOf(preferredEndpoint);
    if (endpoints.length === 0 || start < 0) {
      throw new TypeError(`endpoints is [${endpoints.join(", ")}], expected at least one URL, and preferredEndpoint among them`);
    }
    validateHeaderValue("Authorization", options.token ?? "");
    this.endpoints = [...new Set([...endpoints.slice(start), ...endpoints.slice(0, start)])].map((url) => new Endpoint(url, options));
    this.#options = options;
    this.#ledgerId = options.ledgerId;
    setMaxListeners(0, this.#closing.signal);
  }

  get ledgerId(): string | undefined {
    return this.#ledgerId;
  }

  /** `deadline` is a time of `performance.now`. */
  async sendRequest(request: Request, deadline: number, signal?: AbortSignal): Promise<Response> {
    const attemptTimeoutMs = request.kind === "watch" ? WATCH_SILENCE_MS : (this.#options.attemptTimeoutMs ?? 5_000);
    // A scan takes longer than a get, so each route has its own latencies.
    const route = request.path.replace(/^(\/v1\/\w+[/?]?).*/, "$1");
    const hedging = this.#policies.get(route) ?? new HedgingPolicy();
    this.#policies.set(route, hedging);
    const response = await new Call({
      request, hedging, attemptTimeoutMs, deadline,
      endpoints: this.endpoints.toSorted((left, right) => Number(left.isPenalized) - Number(right.isPenalized)),
      signals: signal ? [signal, this.#closing.signal] : [this.#closing.signal],
      startAttempt: (endpoint, attemptIndex, onChange) => {
        const pathIndex = Math.floor(attemptIndex / this.endpoints.length) % PROBE_PATHS.length;
        const path = request.kind === "probe" ? PROBE_PATHS[pathIndex]! : request.path;
        return new Attempt(endpoint, { ...request, path }, this.#createHeaders(request), attemptTimeoutMs, onChange);
      },
    }).executeRequest();
    const ledgerId = response.message.headers["ledger-id"]?.toString();
    this.#ledgerId ??= ledgerId;
    if (ledgerId !== undefined && ledgerId !== this.#ledgerId) {
      // A concurrent first call has chosen another ledger.
      response.message.destroy();
      return this.sendRequest(request, deadline, signal);
    }
    return response;
  }

  /**
   * Returns the later of the local time and the cluster's. It precedes every write, whose attempts thus all name one ledger.
   * It asks a node at the first call, and after the local clock has moved by a day.
   */
  async getClusterTime(deadline: number, signal?: AbortSignal): Promise<number> {
    if (Math.abs(Date.now() - this.#probeTime) >= DAY_MS) {
      const { message } = await this.sendRequest({ kind: "probe", path: "" }, deadline, signal);
      this.#probeTime = Date.now();
      this.#clockOffsetMs = Math.max(Date.parse(message.headers.date ?? "") - this.#probeTime || 0, 0);
    }
    return Date.now() + this.#clockOffsetMs;
  }

  closeTransport(): void {
    this.#closing.abort();
    this.endpoints.forEach((endpoint) => endpoint.closeConnections());
  }

  #createHeaders(request: Request): OutgoingHttpHeaders {
    return {
      "Ledger-Id": this.#ledgerId ?? "*",
      ...(this.#options.token === undefined ? {} : { Authorization: `Bearer ${this.#options.token}` }),
      ...(request.body === undefined ? {} : { "Content-Type": "application/json" }),
    };
  }
}
