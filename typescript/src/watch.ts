import type { IncomingMessage } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";

import { MAX_RESPONSE_BYTES } from "./attempt";
import { computeBackoffMs } from "./call";
import { checkPrefix, decodeEvent, formatPath, getObjects, getTransactionId, parseObject, type Json } from "./codec";
import { LedgerError } from "./errors";
import type { WatchEvent, WatchOptions } from "./model";
import type { Transport } from "./transport";

/** Resumes after the last complete event, on any node, until the request itself is refused or the caller stops. */
export async function* watchLedger(transport: Transport, prefix: string | string[], { after, partition, signal }: WatchOptions): AsyncGenerator<WatchEvent> {
  if (Array.isArray(prefix) && prefix.length === 0) {
    throw new TypeError("prefix is an empty array; the empty prefix selects every key");
  }
  const filter = { prefix: [prefix].flat().map(checkPrefix), partition: partition && `${partition.index}/${partition.count}` };
  for (let failureCount = 0; ; await sleep(computeBackoffMs(failureCount++))) {
    const { message } = await transport.sendRequest({ kind: "watch", path: formatPath("/v1/watch", { ...filter, after }) }, Infinity, signal);
    const closeStream = (): void => void message.destroy();
    const { ledgerId, leavingSignal } = transport;
    [signal, leavingSignal].forEach((cause) => cause?.addEventListener("abort", closeStream));
    try {
      for await (const { type, data } of readEvents(message)) {
        // The buffered events of a ledger that the client has left are dropped.
        if (type === "error" || !transport.acceptResponse(ledgerId, data)) {
          break; // If the cause lasts, the next request is refused with it.
        }
        if (type === "") {
          yield { ...decodeEvent(data, getObjects(data, "writes")), cursor: `${getTransactionId(data)}@${ledgerId}` };
        }
        if (type === "" || type === "progress") {
          [after, failureCount] = [getTransactionId(data), 0];
        }
      }
    } finally {
      [signal, leavingSignal].forEach((cause) => cause?.removeEventListener("abort", closeStream));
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
