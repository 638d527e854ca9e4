import { lookup, type LookupAddress } from "node:dns";
import http from "node:http";
import https from "node:https";
import { isIP, type LookupFunction } from "node:net";
import { createSecureContext } from "node:tls";

import type { ClientOptions } from "./model";

/** A node that has failed or was slow is tried after the others for this long. */
const PENALTY_MS = 5_000;

/** One URL with its pool of connections. */
export class Endpoint {
  readonly #url: URL;
  readonly #host: string;
  readonly #agent: http.Agent;
  readonly #lookup: LookupFunction;
  /** New connections start at the host's next address in sorted order, since a resolver may rotate its answers. */
  #failedAddress = "";
  #penaltyEnd = 0;

  constructor(readonly url: string, options: ClientOptions) {
    this.#url = new URL(url);
    if (!["http:", "https:"].includes(this.#url.protocol) || this.#url.href !== `${this.#url.origin}/`) {
      throw new TypeError(`endpoint is ${url}, expected http://HOST:PORT or https://HOST:PORT`);
    }
    this.#host = this.#url.hostname.replace(/^\[|\]$/g, "");
    this.#lookup = options.lookup ?? lookup;
    if (this.#url.protocol === "https:") {
      this.#agent = new https.Agent({
        keepAlive: true,
        servername: isIP(this.#host) ? "" : this.#host.replace(/\.$/, ""),
        secureContext: createSecureContext({ ca: options.authorities, cert: options.certificate, key: options.key }),
      });
    } else if (options.token === undefined || /^(localhost|::1|127(\.\d+){3})$/.test(this.#host)) {
      this.#agent = new http.Agent({ keepAlive: true });
    } else {
      throw new TypeError(`endpoint ${url} would send the token without TLS, expected https`);
    }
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

  penalizeEndpoint(): void {
    this.#penaltyEnd = performance.now() + PENALTY_MS;
  }

  /** It also closes the idle connections, because a load balancer diverts only new ones. */
  recordFailedAddress(address: string): void {
    this.#failedAddress = address;
    Object.values(this.#agent.freeSockets).flat().forEach((socket) => socket?.destroy());
  }

  closeConnections(): void {
    this.#agent.destroy();
  }
}
