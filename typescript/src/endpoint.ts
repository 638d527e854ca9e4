import { lookup, type LookupAddress } from "node:dns";
import http from "node:http";
import https from "node:https";
import { isIP, type LookupFunction } from "node:net";
import { checkServerIdentity, createSecureContext, type PeerCertificate } from "node:tls";

import type { ClientOptions } from "./model";

/** A node that has failed or was slow is tried after the others for this long. */
const PENALTY_MS = 5_000;
/** It outlasts the call that found a node silent, so that the next one starts elsewhere. */
export const SILENCE_PENALTY_MS = 15_000;

/** One URL with its pool of connections. */
export class Endpoint {
  /** The last tag of the members that this endpoint has sent. */
  membersTag = "0";
  /** It is true from a failure until the next success. */
  hasFailed = false;
  readonly #url: URL;
  readonly #host: string;
  readonly #lookup: LookupFunction;
  /** New connections start at the host's next address in sorted order, since a resolver may rotate its answers. */
  #failedAddress = "";
  #penaltyEnd = 0;
  #agent: http.Agent;
  #refusedUris: string[] = [];

  /** With `certifiedLedgerId`, only a node of that ledger receives a request. */
  constructor(readonly url: string, private readonly options: ClientOptions, private readonly certifiedLedgerId?: string) {
    this.#url = new URL(url);
    if (!["http:", "https:"].includes(this.#url.protocol) || this.#url.href !== `${this.#url.origin}/`) {
      throw new TypeError(`endpoint is ${url}, expected http://HOST:PORT or https://HOST:PORT`);
    }
    this.#host = this.#url.hostname.replace(/^\[|\]$/g, "");
    this.#lookup = options.lookup ?? lookup;
    if (this.#url.protocol === "http:" && options.token !== undefined && !/^(localhost|::1|127(\.\d+){3})$/.test(this.#host)) {
      throw new TypeError(`endpoint ${url} would send the token without TLS, expected https`);
    }
    this.#agent = this.#createAgent();
  }

  get isPenalized(): boolean {
    return performance.now() < this.#penaltyEnd;
  }

  /** `onAddress` receives the address that a new connection tries first. */
  createRequest(options: http.RequestOptions, onAddress: (address: string) => void): http.ClientRequest {
    const lookupInOrder: LookupFunction = (host, lookupOptions, callback) => {
      this.#lookup(host, { ...lookupOptions, all: true }, (error, result) => {
        const sorted = error ? [] : (result as LookupAddress[]).toSorted((left, right) => (left.address < right.address ? -1 : 1));
        const start = sorted.findIndex(({ address }) => address === this.#failedAddress) + 1;
        const ordered = [...sorted.slice(start), ...sorted.slice(0, start)];
        const first = ordered[0] ?? { address: "", family: 0 };
        onAddress(first.address);
        callback(error, lookupOptions.all ? ordered : first.address, first.family);
      });
    };
    const protocol = this.#url.protocol === "https:" ? https : http;
    return protocol.request({ ...options, host: this.#host, port: this.#url.port, agent: this.#agent, lookup: lookupInOrder });
  }

  penalizeEndpoint(durationMs = PENALTY_MS): void {
    this.#penaltyEnd = Math.max(this.#penaltyEnd, performance.now() + durationMs);
  }

  recordFailedAddress(address: string): void {
    this.#failedAddress = address;
  }

  /** `uris` name removed nodes, whose certificates stay valid. */
  refuseCertificates(uris: string[]): void {
    if (uris.join() !== this.#refusedUris.join()) {
      this.#refusedUris = uris;
      this.retireConnections();
    }
  }

  /** Lets running attempts finish, but reuses neither their connections nor their TLS sessions, which would skip the check of the certificate. */
  retireConnections(): void {
    this.#agent.maxFreeSockets = 0;
    this.closeIdleConnections();
    this.#agent = this.#createAgent();
  }

  closeConnections(): void {
    this.#agent.destroy();
  }

  closeIdleConnections(): void {
    Object.values(this.#agent.freeSockets).flat().forEach((socket) => socket?.destroy());
  }

  #createAgent(): http.Agent {
    return this.#url.protocol === "http:" ? new http.Agent({ keepAlive: true }) : new https.Agent({
      keepAlive: true,
      servername: isIP(this.#host) ? "" : this.#host.replace(/\.$/, ""),
      secureContext: createSecureContext({ ca: this.options.authorities, cert: this.options.certificate, key: this.options.key }),
      checkServerIdentity: (host, certificate) => checkServerIdentity(host, certificate) ?? this.#checkMembership(certificate),
    });
  }

  #checkMembership({ subjectaltname }: PeerCertificate): Error | undefined {
    // Node quotes and escapes a name that has a comma, so no name can pose as two.
    const uris = subjectaltname?.split(", ").filter((name) => name.startsWith("URI:")).map((name) => name.slice("URI:".length)) ?? [];
    if (uris.some((uri) => this.#refusedUris.includes(uri))) {
      return new Error("the certificate names a node that was removed");
    } else if (this.certifiedLedgerId !== undefined && !uris.some((uri) => uri.startsWith(`ledgerkv://${this.certifiedLedgerId}/node/`))) {
      return new Error(`the certificate names no node of ledger ${this.certifiedLedgerId}`);
    }
    return undefined;
  }
}
