/** Lets the conformance suite control the client. internal/testkit/conformance/protocol.go has the protocol. */
import type { LookupFunction } from "node:net";
import { createInterface } from "node:readline";

import { Client, LedgerError, loadCredentials, type Item, type LedgerEvent, type PendingWrite, type Transaction } from "../src";

interface Configuration {
  credentials?: string;
  endpoints?: string[];
  preferred_endpoint?: string;
  timeout_seconds: number;
  attempt_timeout_seconds: number;
  discovery_interval_seconds: number;
  host_addresses?: string[];
  rotates_addresses?: boolean;
}

interface Command {
  operation: string;
  key: string;
  session: boolean;
  position: string;
  number: number;
  confirm: string;
  entries?: { transaction: Transaction }[];
  scan: { start_after: string; end_before: string; reverse: boolean; keys_only: boolean };
  watch: { prefixes: string[] | null; partition_index: number; partition_count: number; cursor: string };
}

function createMockLookup({ host_addresses: addresses, rotates_addresses: rotates }: Configuration): LookupFunction | undefined {
  let queryCount = 0;
  return addresses && ((_host, _options, callback) => {
    const start = rotates ? queryCount++ % addresses.length : 0;
    callback(null, [...addresses.slice(start), ...addresses.slice(0, start)].map((address) => ({ address, family: 4 })));
  });
}

const configuration = JSON.parse(process.argv.at(-1)!) as Configuration;
const credentials = configuration.credentials ? loadCredentials(configuration.credentials) : { endpoints: [] };
const client = new Client({
  ...credentials,
  endpoints: configuration.endpoints ?? credentials.endpoints,
  preferredEndpoint: configuration.preferred_endpoint,
  timeoutMs: 1000 * configuration.timeout_seconds,
  attemptTimeoutMs: 1000 * configuration.attempt_timeout_seconds,
  discoveryIntervalMs: 1000 * configuration.discovery_interval_seconds,
  lookup: createMockLookup(configuration),
});
let pendingWrite: PendingWrite | undefined;

/** Converts the API's fields to the client's, and keeps 64-bit integers exact. */
function parseCommand(line: string): Command {
  return JSON.parse(line.replace(/"(add|min|max)":(-?\d+)/g, '"$1":"$2"'), (name, value: Record<string, string>) => {
    if (["add", "min", "max"].includes(name)) {
      return BigInt(value as unknown as string);
    } else if (value?.value_base64 !== undefined) {
      return { key: value.key, value: Buffer.from(value.value_base64, "base64") };
    }
    return value?.transaction_id === undefined ? value : { key: value.key, transactionId: value.transaction_id };
  }) as Command;
}

function printMessage(message: object): void {
  console.log(JSON.stringify(message));
}

function printItem({ key, value, transactionId }: Partial<Item>): void {
  printMessage({ key, value: value?.toString("base64"), delete: !value, transaction_id: transactionId });
}

async function printEvents(events: AsyncIterable<LedgerEvent>, eventCount = Infinity): Promise<void> {
  for await (const { writes, transactionId } of events) {
    writes.forEach((write) => printItem({ ...write, transactionId }));
    if (--eventCount === 0) {
      return;
    }
  }
}

async function executeCommand({ operation, key, session, position, number, confirm, entries, scan, watch }: Command): Promise<void> {
  const asOf = position || undefined;
  const range = { asOf, startAfter: scan.start_after, endBefore: scan.end_before };
  switch (operation) {
    case "commit":
      for (const { transaction } of entries ?? []) {
        const { transactionId, sums } = await client.commitTransaction(transaction);
        const members = [...sums].map(([name, sum]) => `${JSON.stringify(name)}:${sum}`).join();
        console.log(`{"transaction_id":"${transactionId}"${members && `,"sums":{${members}}`}}`);
      }
      return;
    case "update":
      await Promise.all(Array.from({ length: number }, () =>
        client.updateKeys([key], (items) => [{ key, value: `${items.get(key)?.value.toString() ?? ""}x` }])));
      return;
    case "resolve":
      return printMessage({ transaction_id: (await client.resolveWrite(pendingWrite!)).transactionId });
    case "get": {
      const item = await client.getItem(key, { asOf, consistency: session ? "session" : undefined });
      return item && printItem(item);
    }
    case "scan":
      for await (const item of client.scanItems(key, { ...range, reverse: scan.reverse, keysOnly: scan.keys_only })) {
        printItem(item);
      }
      return;
    case "count_keys":
      return printMessage({ sequence: await client.countKeys(key, { ...range, reverse: scan.reverse }) });
    case "delete_prefix": {
      if (position) {
        return printMessage({ sequence: await client.deletePrefix(key, { confirm, through: position, startAfter: scan.start_after }) });
      }
      const deleted = await client.deletePrefixWithResult(key, { confirm, startAfter: scan.start_after });
      return printMessage({ sequence: deleted.deletedCount, reference: deleted.isLowerBound ? "lower bound" : "" });
    }
    case "set_retention":
      await client.putRetention({ prefix: key, seconds: number, confirm, transactionId: (await client.getRetention()).transactionId });
      return (await client.getRetention()).policies.forEach((policy) => printMessage({ key: policy.prefix, sequence: policy.seconds }));
    case "history":
      return printEvents(client.iterateHistory(key, { before: asOf }));
    case "watch": {
      const partition = watch.partition_count > 0 ? { index: watch.partition_index, count: watch.partition_count } : undefined;
      return printEvents(client.watchPrefix(watch.prefixes ?? key, { after: watch.cursor || asOf, partition }), number);
    }
    case "get_cursor":
      for await (const { cursor } of client.watchPrefix(key, { after: asOf })) {
        if (--number === 0) {
          return printMessage({ key: cursor });
        }
      }
      return;
    case "get_endpoints":
      return client.getEndpoints().toSorted().forEach((url) => printMessage({ key: url }));
    case "get_receipt":
      return printMessage({ value: Buffer.from(await client.getReceipt(position)).toString("base64") });
    default:
      throw new Error(`unknown operation ${operation}`);
  }
}

function listFailures(failure: LedgerError | undefined): object[] | undefined {
  if (failure?.details.failures_complete !== true) {
    return undefined;
  }
  const checks = failure.details.failures as { value?: string; value_base64?: string }[];
  return checks.map((check) => ({ ...check, value: check.value === undefined ? check.value_base64 : Buffer.from(check.value).toString("base64") }));
}

async function runDriver(): Promise<void> {
  for await (const line of createInterface({ input: process.stdin })) {
    try {
      await executeCommand(parseCommand(line));
      printMessage({ done: true });
    } catch (error) {
      const failure = error instanceof LedgerError ? error : undefined;
      pendingWrite = failure?.pendingWrite;
      printMessage({ done: true, error: String(error), code: failure?.code, outcome: failure?.outcome, failures: listFailures(failure) });
    }
  }
}

void runDriver();
