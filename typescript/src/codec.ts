/** Converts between the client's types and the JSON and URLs of the HTTP API. */
import { LedgerError } from "./errors";
import type { CommitResult, Condition, Item, LedgerEvent, Transaction, TransactionId, Write } from "./model";

export type Json = Record<string, unknown>;
export type Query = Record<string, string | string[] | number | boolean | Date | undefined>;

/** Unknown fields are kept, so that the node refuses a misspelled condition instead of committing without it. */
export function encodeTransaction({ conditions, writes, ...otherFields }: Transaction): Json {
  return { ...otherFields, conditions: conditions?.map(encodeOperation), writes: writes.map(encodeOperation) };
}

function encodeOperation(operation: Condition | Write): Json {
  return Object.fromEntries(Object.entries(operation).map(([name, value]: [string, unknown]) => {
    if (name === "value" && value instanceof Uint8Array) {
      return ["value_base64", Buffer.from(value).toString("base64")];
    }
    if (typeof value === "number" && !Number.isSafeInteger(value)) {
      throw new RangeError(`${name} is ${value}, expected a safe integer or a bigint`);
    }
    return [name === "transactionId" ? "transaction_id" : name, typeof value === "bigint" ? value.toString() : value];
  }));
}

/** Dots are escaped too, so that nothing on the way normalizes the key `..`. */
export function escapeText(text: string): string {
  return encodeURIComponent(text).replace(/[.!'()*]/g, (character) => `%${character.charCodeAt(0).toString(16).toUpperCase()}`);
}

/** Omits the parameters that are undefined or false. */
export function formatPath(path: string, query: Query): string {
  const parameters = Object.entries(query).flatMap(([name, values]) =>
    [values].flat().filter((value) => value !== undefined && value !== false)
      .map((value) => `${name}=${escapeText(value instanceof Date ? value.toISOString() : String(value))}`));
  return parameters.length === 0 ? path : `${path}?${parameters.join("&")}`;
}

/** Returns an empty object unless `text` is a JSON object. */
export function parseObject(text: string): Json {
  try {
    return toObject(JSON.parse(text));
  } catch {
    return {};
  }
}

export function toObject(value: unknown): Json {
  return typeof value === "object" && value !== null ? (value as Json) : {};
}

function createFieldError(name: string, expected: string): LedgerError {
  return new LedgerError("invalid_response", `the field ${name} is missing or malformed, expected ${expected}`);
}

export function getString(object: Json, name: string): string {
  const value = object[name];
  if (typeof value !== "string") {
    throw createFieldError(name, "a string");
  }
  return value;
}

export function getObjects(object: Json, name: string): Json[] {
  const value = object[name];
  if (!Array.isArray(value)) {
    throw createFieldError(name, "an array");
  }
  return value.map(toObject);
}

export function getTransactionId(object: Json, name = "transaction_id"): TransactionId {
  const id = getString(object, name);
  if (!/^\d+\.\d+$/.test(id)) {
    throw createFieldError(name, "term.sequence");
  }
  return id;
}

/** Returns the IDs that a response or an event shows to be committed. A node without `read_at` in a refusal names only those of its failures. */
export function listCommittedIds(json: Json): TransactionId[] {
  const error = toObject(json.error);
  const failures = Array.isArray(error.failures) ? error.failures.map(toObject) : [];
  const isCommitted = !("error" in json) && (json.status ?? "committed") === "committed";
  return [json.read_at, isCommitted && json.transaction_id, error.transaction_id, ...failures.map((failure) => failure.transaction_id)]
    .filter((id): id is TransactionId => typeof id === "string" && /^\d+\.\d+$/.test(id));
}

/** A request without a prefix would select every key. */
export function checkPrefix(prefix: unknown): string {
  if (typeof prefix !== "string") {
    throw new TypeError(`prefix is ${String(prefix)}, expected a string; the empty prefix selects every key`);
  }
  return prefix;
}

/** The term comes first, because a successor continues in a higher term from a version that can be lower. */
export function isLaterId(id: TransactionId, other: TransactionId): boolean {
  const [[term, version], [otherTerm, otherVersion]] = [id, other].map((text) => text.split(".").map(BigInt)) as [[bigint, bigint], [bigint, bigint]];
  return term > otherTerm || (term === otherTerm && version > otherVersion);
}

function decodeValue(object: Json): Buffer {
  return "value_base64" in object ? Buffer.from(getString(object, "value_base64"), "base64") : Buffer.from(getString(object, "value"));
}

export function decodeItem(object: Json, hasValue = true): Item {
  return { key: getString(object, "key"), value: hasValue ? decodeValue(object) : Buffer.alloc(0), transactionId: getTransactionId(object) };
}

export function decodeEvent(object: Json, writes: Json[]): LedgerEvent {
  return {
    transactionId: getTransactionId(object),
    time: getString(object, "time"),
    principal: "principal" in object ? getString(object, "principal") : undefined,
    writes: writes.map((write) => ({ key: getString(write, "key"), value: write.delete === true ? undefined : decodeValue(write) })),
  };
}

export function decodeCommit(object: Json): CommitResult {
  if (object.status !== "committed") {
    throw createFieldError("status", "committed");
  }
  const sums = toObject(object.sums);
  return { transactionId: getTransactionId(object), sums: new Map(Object.keys(sums).map((key) => [key, BigInt(getString(sums, key))])) };
}
