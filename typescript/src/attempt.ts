import type { ClientRequest, IncomingMessage, OutgoingHttpHeaders } from "node:http";
import { TLSSocket } from "node:tls";

import { parseObject, toObject, type Json } from "./codec";
import { SILENCE_PENALTY_MS, type Endpoint } from "./endpoint";
import { LedgerError } from "./errors";

/** A page has 16 MiB of values at most, and JSON can need six bytes for each. */
export const MAX_RESPONSE_BYTES = 128 << 20;
/** A request makes progress with each part of this size that the socket takes. */
const BODY_PART_BYTES = 16 << 10;

export interface Request {
  /** A probe asks for the ledger's ID and time. A watch is complete once its response starts. */
  kind: "write" | "read" | "probe" | "watch";
  path: string;
  body?: string;
  /** The default is POST with a body, and GET without one. */
  method?: "PUT";
  /** It replaces the attempt timeout. */
  silenceMs?: number;
  /** It runs at the start of each attempt. */
  onAttempt?: () => void;
}

export interface Response {
  attempt: Attempt;
  message: IncomingMessage;
  text: string;
  json: Json;
}

export interface Failure {
  error: LedgerError;
  /** `unsuitable` is a failure that only another node can correct. */
  action: "stop" | "retry" | "unsuitable";
}

/** One exchange with one endpoint. It calls `onChange` when its response starts, and when it has a result. */
export class Attempt {
  readonly startTime = performance.now();
  responseTime?: number;
  /** It is set once the headers have arrived, with any status. */
  response?: IncomingMessage;
  /** It is set once the body has arrived, with any status. */
  json?: Json;
  result?: Response | Failure;
  hasTimedOut = false;
  /** It is false while no byte was sent, and after an answer that rules this attempt out. */
  mayBeSubmitted = false;
  readonly #request: ClientRequest;
  /** It runs until the response starts, because the timeout of a socket doubles during a handshake or a write. */
  readonly #progressTimer: NodeJS.Timeout;
  #address = "";

  constructor(
    readonly endpoint: Endpoint,
    readonly request: Request,
    headers: OutgoingHttpHeaders,
    timeoutMs: number,
    private readonly onChange: () => void,
  ) {
    const method = request.method ?? (request.body === undefined ? "GET" : "POST");
    const exchange = endpoint.createRequest({ method, path: request.path, headers, timeout: timeoutMs }, (address) => (this.#address = address));
    this.#request = exchange;
    const expireAttempt = (): void => {
      if (!this.result && !this.response) {
        endpoint.penalizeEndpoint(SILENCE_PENALTY_MS);
      }
      this.#failAttempt(new LedgerError("timeout", `${endpoint.url} sent nothing for ${timeoutMs} ms`), "retry", true);
      this.hasTimedOut = true;
      exchange.destroy();
    };
    this.#progressTimer = setTimeout(expireAttempt, timeoutMs);
    exchange.on("socket", (socket) => {
      const recordConnection = (): void => {
        this.mayBeSubmitted = true;
        this.#address = socket.remoteAddress ?? "";
        this.#progressTimer.refresh();
      };
      if (exchange.reusedSocket) {
        recordConnection();
      } else {
        socket.once(socket instanceof TLSSocket ? "secureConnect" : "connect", recordConnection);
      }
    });
    exchange.on("timeout", expireAttempt);
    exchange.on("error", (cause) => this.#failConnection(cause));
    exchange.on("response", (message) => void this.#receiveResponse(message).catch((cause: Error) => this.#failConnection(cause)));
    if (request.body === undefined || request.body.length <= BODY_PART_BYTES) {
      exchange.end(request.body);
    } else {
      const body = Buffer.from(request.body);
      exchange.setHeader("Content-Length", body.length);
      this.#sendBody(body);
    }
  }

  /** Later attempts prefer another endpoint, and another address of this one. A load balancer diverts only new connections. */
  penalizeAddress(closesIdleConnections = true): void {
    if (closesIdleConnections) {
      this.endpoint.closeIdleConnections();
    }
    this.endpoint.recordFailedAddress(this.#address);
    this.endpoint.penalizeEndpoint();
  }

  /** It closes the connection, which makes the node withdraw a request that it has not submitted. */
  cancelAttempt(): void {
    this.result ??= { error: new LedgerError("canceled", "the attempt was canceled"), action: "retry" };
    clearTimeout(this.#progressTimer);
    this.#request.destroy();
  }

  #sendBody(remainder: Buffer): void {
    if (remainder.length <= BODY_PART_BYTES) {
      this.#request.end(remainder);
      return;
    }
    this.#request.write(remainder.subarray(0, BODY_PART_BYTES), (error) => {
      if (this.result) {
        // A node may refuse a request before it has read the body. The connection is then unusable.
        this.#request.destroy();
      } else if (!error) {
        this.#progressTimer.refresh();
        this.#sendBody(remainder.subarray(BODY_PART_BYTES));
      }
    });
  }

  #failConnection(cause: Error): void {
    const socket = this.#request.socket;
    if (socket instanceof TLSSocket && socket.authorizationError) {
      this.#failAttempt(new LedgerError("untrusted_certificate", `${this.endpoint.url}: ${cause.message}`), "unsuitable", true);
    } else {
      // Servers close idle connections, so a reused one that breaks says nothing about its address, but the other idle ones may be broken too.
      if (!this.result) {
        this.endpoint.closeIdleConnections();
      }
      this.#failAttempt(new LedgerError("unavailable", `${this.endpoint.url}: ${cause.message}`), "retry", !this.#request.reusedSocket);
    }
  }

  #failAttempt(error: LedgerError, action: Failure["action"], hasAddressFailed: boolean): void {
    if (this.result) {
      return;
    }
    this.result = { error, action };
    clearTimeout(this.#progressTimer);
    if (hasAddressFailed) {
      this.#request.socket?.destroy();
      this.penalizeAddress();
    }
    this.onChange();
  }

  async #receiveResponse(message: IncomingMessage): Promise<void> {
    const status = message.statusCode ?? 0;
    const parts: Buffer[] = [];
    this.response = message;
    clearTimeout(this.#progressTimer);
    if (status === 200) {
      this.responseTime = performance.now();
    }
    if (status !== 200 || this.request.kind !== "watch") {
      this.onChange();
      let sizeBytes = 0;
      for await (const part of message as AsyncIterable<Buffer>) {
        if ((sizeBytes += part.length) > MAX_RESPONSE_BYTES) {
          throw new Error(`the response exceeds ${MAX_RESPONSE_BYTES} bytes`);
        }
        parts.push(part);
      }
    }
    const text = Buffer.concat(parts).toString();
    const json = parseObject(text);
    this.json = json;
    if (status === 200 || (this.request.kind === "probe" && status === 405) || (status === 404 && "read_at" in json)) {
      this.result ??= { attempt: this, message, text, json };
      this.onChange();
    } else {
      this.#classifyError(status, json);
    }
  }

  #classifyError(status: number, json: Json): void {
    const details = toObject(json.error);
    const isFromNode = typeof details.code === "string";
    let code = isFromNode ? String(details.code) : status === 413 ? "too_large" : status >= 500 ? "unavailable" : "invalid_response";
    let message = isFromNode ? String(details.message) : `${this.endpoint.url} answered with status ${status}`;
    // A proxy may have altered this attempt, so only a rejection of the content holds for the others too.
    const isAltered = ["invalid_request", "too_large"].includes(code) && details.part !== "content";
    // Only release 0.2.0 omits the part.
    const isOldNode = code === "invalid_request" && !details.part && (this.request.kind === "write" || (this.request.kind === "read" && message.includes("unknown query parameter")));
    if (isOldNode) {
      [code, message] = ["upgrade_required", `${this.endpoint.url} runs release 0.2.0, which lacks a feature of this request: ${message}`];
    }
    const error = new LedgerError(code, message, details);
    if (json.outcome === "refused" && !isAltered) {
      error.outcome = "refused";
    }
    this.mayBeSubmitted = !isAltered && json.outcome !== "not_submitted";
    if (status === 421 || isOldNode) {
      this.#failAttempt(error, "unsuitable", true);
    } else if (status === 408 || status >= 500 || details.part === "http") {
      this.#failAttempt(error, "retry", true);
    } else {
      // A proxy may route only the second path of a probe.
      this.#failAttempt(error, status === 429 || (this.request.kind === "probe" && !isFromNode) ? "retry" : "stop", this.request.kind === "watch" && !isFromNode);
    }
  }
}
