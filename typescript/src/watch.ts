import type { IncomingMessage } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";

import { MAX_RESPONSE_BYTES } from "./attempt";
import { computeBackoffMs } from "./call";
import { checkPrefix, decodeEvent, formatPath, getObjects, getTransactionId, parseObject, toObject, type Json } from "./codec";
import { isTemporary, LedgerError } from "./errors";
import type { WatchEvent, WatchOptions } from "./model";
import type { Transport } from "./transport";

/** A node sends a progress event twice a second. */
const MIN_SILENCE_MS = 3_000;
/** TLS delivers only whole records of 16 KiB, so the limit doubles after each silent connection until a slow link meets it. */
const MAX_SILENCE_MS = 24_000;

/** Resumes after the last complete event, on any node, until the request itself is refused or the caller stops. */
export async function* watchLedger(transport: Transport, prefix: string | string[], { after, partition, signal }: WatchOptions): AsyncGenerator<WatchEvent> {
  if (Array.isArray(prefix) && prefix.length === 0) {
    throw new TypeError("prefix is an empty array; the empty prefix selects every key");
  }
  const filter = { prefix: [prefix].flat().map(checkPrefix), partition: partition && `${partition.index}/${partition.count}` };
  let [hasStarted, silenceMs] = [false, MIN_SILENCE_MS];
  for (let failureCount = 0; ; await sleep(computeBackoffMs(failureCount++))) {
    const response = await transport.sendRequest({ kind: "watch", path: formatPath("/v1/watch", { ...filter, after }), silenceMs }, Infinity, signal).catch((error: unknown) => {
      if (!hasStarted || !isTemporary(error)) {
        throw error;
      }
    });
    if (!response) {
      continue;
    }
    const { attempt, message } = response;
    const closeStream = (): void => void message.destroy();
    const { ledgerId } = transport;
    const signals = [signal, transport.leavingSignal, transport.closingSignal];
    signals.forEach((cause) => cause?.addEventListener("abort", closeStream));
    let eventCount = 0;
    try {
      for await (const { type, data } of readEvents(message)) {
        // The buffered events of a ledger that the client has left are dropped.
        if (!transport.acceptResponse(ledgerId, data)) {
          break;
        }
        if (type === "error") {
          const details = toObject(data.error);
          const error = new LedgerError(typeof details.code === "string" ? details.code : "unavailable", String(details.message), details);
          if (isTemporary(error) || error.code === "wrong_ledger") {
            break;
          }
          throw error;
        }
        if (type === "") {
          yield { ...decodeEvent(data, getObjects(data, "writes")), cursor: `${getTransactionId(data)}@${ledgerId}` };
        }
        if (type === "" || type === "progress") {
          [after, hasStarted] = [getTransactionId(data), true];
          // Every connection starts with a progress event, so one event shows no health.
          if (++eventCount > 1) {
            [failureCount, silenceMs] = [0, MIN_SILENCE_MS];
          }
        }
      }
      if (!signals.some((cause) => cause?.aborted)) {
        attempt.penalizeAddress();
      }
      if (attempt.hasTimedOut && eventCount <= 1) {
        silenceMs = Math.min(2 * silenceMs, MAX_SILENCE_MS);
      }
    } finally {
      signals.forEach((cause) => cause?.removeEventListener("abort", closeStream));
      closeStream();
    }
  }
}

/** Yields the complete server-sent events of `message`. A broken or silent connection ends them. */
async function* readEvents(message: IncomingMessage): AsyncGenerator<{ type: string; data: Json }> {
  let [incompleteLine, type, data] = ["", "", ""];
  const parts = message.setEncoding("utf8")[Symbol.asyncIterator]() as AsyncIterator<string>;
  for (let part; (part = await parts.next().catch(() => undefined)) && !part.done;) {
    const lines = part.value.split("\n");
    lines[0] = incompleteLine + lines[0];
    incompleteLine = lines.pop()!;
    if (incompleteLine.length > MAX_RESPONSE_BYTES) {
      throw new LedgerError("invalid_response", `a line of the watch exceeds ${MAX_RESPONSE_BYTES} bytes`);
    }
    for (const line of lines) {
      if (line.startsWith("event: ")) {
        type = line.slice("event: ".length);
      } else if (line.startsWith("data: ")) {
        data = line.slice("data: ".length);
      } else if (line === "" && data !== "") {
        yield { type, data: parseObject(data) };
        [type, data] = ["", ""];
      }
    }
  }
}
