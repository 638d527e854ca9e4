import { setTimeout as sleep } from "node:timers/promises";

import type { Request, Response } from "./attempt";
import { computeBackoffMs } from "./call";
import {
  checkPrefix, decodeCommit, decodeEvent, decodeItem, encodeTransaction, escapeText, formatPath, getObjects, getString, getTransactionId,
  type Json, type Query,
} from "./codec";
import { LedgerError } from "./errors";
import type {
  CallOptions, ClientOptions, CommitResult, DeletePrefixOptions, Item, LedgerEvent, PendingWrite, Position, PrefixDeleteResult,
  RangeOptions, ReadOptions, Retention, RetentionChange, ScanOptions, Transaction, TransactionId, Value, WatchEvent, WatchOptions, Write,
} from "./model";
import { Session, type RequestId } from "./session";
import { Transport } from "./transport";
import { watchLedger } from "./watch";

const SCAN_PAGE_SIZE = 1000;

/** A connection to one cluster, for any number of concurrent calls. Each write executes at most once, however often it is retried. */
export class Client {
  readonly #transport: Transport;
  readonly #session: Session;
  readonly #timeoutMs: number;

  constructor(options: ClientOptions) {
    this.#transport = new Transport(options);
    this.#session = new Session(options.name ?? "node");
    this.#timeoutMs = options.timeoutMs ?? 10_000;
  }

  /** Returns once a majority of the nodes has synced the transaction. */
  async commitTransaction(transaction: Transaction, options: CallOptions = {}): Promise<CommitResult> {
    const [content, deadline] = [encodeTransaction(transaction), this.#getDeadline(options)];
    let id: RequestId;
    try {
      id = await this.#session.acquireId(await this.#transport.getClusterTime(deadline, options.signal), deadline, options.signal);
    } catch (error) {
      throw Object.assign(error as LedgerError, { outcome: "not_submitted" });
    }
    try {
      return await this.#sendWrite({ body: JSON.stringify({ ...content, ...id }) }, deadline, options.signal);
    } finally {
      this.#session.releaseId(id);
    }
  }

  /** Sends a write whose outcome was `unknown` again, under its request ID. Any client of the ledger can do so. */
  async resolveWrite(write: PendingWrite, options: CallOptions = {}): Promise<CommitResult> {
    const deadline = this.#getDeadline(options);
    try {
      await this.#transport.getClusterTime(deadline, options.signal);
      return await this.#sendWrite(write, deadline, options.signal);
    } catch (error) {
      // An attempt of the earlier call may have been submitted.
      throw error instanceof LedgerError && error.outcome !== "refused" ? Object.assign(error, { outcome: "unknown", pendingWrite: write }) : error;
    }
  }

  putValue(key: string, value: Value, options?: CallOptions): Promise<CommitResult> {
    return this.commitTransaction({ writes: [{ key, value }] }, options);
  }

  deleteKey(key: string, options?: CallOptions): Promise<CommitResult> {
    return this.commitTransaction({ writes: [{ key, delete: true }] }, options);
  }

  /** Commits the writes that `computeWrites` derives from `keys`, and repeats both steps if one of those keys changes in between. */
  async updateKeys(keys: string[], computeWrites: (items: Map<string, Item>) => Write[] | Promise<Write[]>, options: CallOptions = {}): Promise<CommitResult> {
    const deadline = this.#getDeadline(options);
    const getRemainingOptions = (): CallOptions => ({ ...options, timeoutMs: deadline - performance.now() });
    for (let conflictCount = 0; ; await sleep(computeBackoffMs(conflictCount++))) {
      const items = await this.getItems(keys, getRemainingOptions());
      const conditions = keys.map((key) => (items.has(key) ? { key, transactionId: items.get(key)!.transactionId } : { key, exists: false }));
      const writes = await computeWrites(items);
      try {
        return await this.commitTransaction({ conditions, writes }, getRemainingOptions());
      } catch (error) {
        if (!(error instanceof LedgerError && error.code === "condition_failed")) {
          throw error;
        }
      }
    }
  }

  /** Returns undefined if the key does not exist. */
  async getItem(key: string, options: ReadOptions = {}): Promise<Item | undefined> {
    const { message, json } = await this.#readPath(`/v1/kv/${escapeText(key)}`, {}, options);
    return message.statusCode === 404 ? undefined : decodeItem(json);
  }

  /** Returns those of the keys that exist, at one version. */
  async getItems(keys: string[], options: ReadOptions = {}): Promise<Map<string, Item>> {
    const { json } = await this.#readPath("/v1/reads", {}, options, JSON.stringify({ keys }));
    return new Map(getObjects(json, "items").map((item) => [getString(item, "key"), decodeItem(item)]));
  }

  /** Yields the keys under `prefix`, all at one version. */
  async *scanItems(prefix: string, options: ScanOptions = {}): AsyncGenerator<Item> {
    for await (const page of this.#scanPages({ prefix, reverse: options.reverse, keys_only: options.keysOnly, limit: SCAN_PAGE_SIZE }, options)) {
      yield* getObjects(page, "items").map((item) => decodeItem(item, !options.keysOnly));
    }
  }

  async countKeys(prefix: string, options: ScanOptions = {}): Promise<number> {
    let keyCount = 0;
    for await (const page of this.#scanPages({ prefix, reverse: options.reverse, count_only: true }, options)) {
      keyCount += Number(page.count);
    }
    return keyCount;
  }

  /** Yields the writes of `key`, newest first. */
  async *iterateHistory(key: string, options: CallOptions & { before?: Position } = {}): AsyncGenerator<LedgerEvent> {
    for (let { before } = options; ;) {
      const { json } = await this.#readPath(`/v1/history/${escapeText(key)}`, { before }, options);
      const events = getObjects(json, "items").map((item) => decodeEvent(item, [{ ...item, key }]));
      yield* events;
      if ("incomplete" in json) {
        throw new LedgerError("history_unavailable", getString(json, "incomplete"));
      } else if (json.has_more !== true) {
        return;
      }
      before = events.at(-1)?.transactionId ?? before;
    }
  }

  /** Yields each transaction that writes under `prefix`, or under any of several, in order and exactly once, through failures of nodes. */
  async *watchPrefix(prefix: string | string[], options: WatchOptions = {}): AsyncGenerator<WatchEvent> {
    yield* watchLedger(this.#transport, prefix, options);
  }

  /** Returns the JSON that `ledgerkv receipt verify` checks. */
  async getReceipt(id: TransactionId, options: CallOptions = {}): Promise<string> {
    return (await this.#readPath(`/v1/transactions/${encodeURIComponent(id)}/receipt`, {}, options)).text;
  }

  /** It is `deletePrefixWithResult` for a caller that needs only a lower bound of the count. */
  async deletePrefix(prefix: string, options: DeletePrefixOptions): Promise<number> {
    return (await this.deletePrefixWithResult(prefix, options)).deletedCount;
  }

  /** Deletes the keys under `prefix` in many transactions, and may be repeated. */
  async deletePrefixWithResult(prefix: string, options: DeletePrefixOptions): Promise<PrefixDeleteResult> {
    checkPrefix(prefix);
    const through = options.through ?? getTransactionId((await this.#readPath("/v1/kv", { prefix, keys_only: true, limit: 1 }, options)).json, "read_at");
    let attemptCount = 0, hasRestarted = false, { ledgerId } = this.#transport;
    const target = { path: "/v1/delete-prefix", onAttempt: (): void => { attemptCount++; } };
    for (let deletedCount = 0, requestCount = 1, { startAfter } = options; ; requestCount++) {
      const mayHaveDeleted = hasRestarted || deletedCount > 0 || attemptCount >= requestCount;
      const page = await this.#sendChange(target, { prefix, confirm: options.confirm, through, start_after: startAfter }, options).catch((error: unknown) => {
        // The outcome covers the call. An attempt without a response may have deleted the keys before a protected one.
        const isPartial = error instanceof LedgerError && (mayHaveDeleted || (attemptCount > requestCount && error.code === "rule_violated"));
        throw isPartial ? Object.assign(error, { outcome: "unknown" }) : error;
      });
      const previousId = ledgerId;
      ledgerId = this.#transport.ledgerId;
      if (previousId !== undefined && previousId !== ledgerId) {
        // A successor may lack the deletes of the earlier pages.
        [deletedCount, startAfter, hasRestarted] = [0, options.startAfter, true];
        continue;
      }
      deletedCount += Number(page.deleted_count);
      if (page.has_more !== true) {
        return { deletedCount, isLowerBound: hasRestarted || attemptCount > requestCount };
      }
      startAfter = getString(page, "next_start_after");
    }
  }

  /** It needs the right `admin` or `audit` on every key. */
  async getRetention(options: CallOptions = {}): Promise<Retention> {
    const { json } = await this.#readPath("/v1/retention", {}, options);
    const policies = getObjects(json, "policies").map((policy) => ({
      prefix: getString(policy, "prefix"), seconds: Number(policy.seconds), hasBacklog: policy.has_backlog === true, expiredThrough: Number(policy.expired_through),
    }));
    return { policies, transactionId: "transaction_id" in json ? getTransactionId(json, "transaction_id") : undefined };
  }

  /** It needs the right `admin` on every key, and may be repeated. */
  async putRetention({ transactionId, ...change }: RetentionChange, options: CallOptions = {}): Promise<TransactionId> {
    checkPrefix(change.prefix);
    return getTransactionId(await this.#sendChange({ path: "/v1/retention", method: "PUT" }, { ...change, transaction_id: transactionId }, options), "transaction_id");
  }

  /** Returns the URLs in use, which follow the cluster's members. */
  getEndpoints(): string[] {
    return this.#transport.endpoints.map((endpoint) => endpoint.url);
  }

  /** Ends every running call with the code `canceled`. An idle client does not keep the process alive, so this is optional. */
  closeClient(): void {
    this.#transport.closeTransport();
  }

  #getDeadline(options: CallOptions): number {
    const timeoutMs = options.timeoutMs ?? this.#timeoutMs;
    if (Number.isNaN(Number(timeoutMs))) {
      throw new RangeError(`timeoutMs is ${timeoutMs}, expected a number`);
    }
    return performance.now() + Number(timeoutMs);
  }

  async #sendWrite(write: PendingWrite, deadline: number, signal?: AbortSignal): Promise<CommitResult> {
    try {
      return decodeCommit((await this.#transport.sendRequest({ kind: "write", path: "/v1/transactions", body: write.body }, deadline, signal)).json);
    } catch (error) {
      if (error instanceof LedgerError && (error.outcome ??= "unknown") === "unknown") {
        error.pendingWrite = write;
      }
      throw error;
    }
  }

  /** Sends a change that needs no request ID. */
  async #sendChange(target: Pick<Request, "path" | "method" | "onAttempt">, body: Json, options: CallOptions): Promise<Json> {
    const deadline = this.#getDeadline(options);
    await this.#transport.getClusterTime(deadline, options.signal);
    const { json } = await this.#transport.sendRequest({ ...target, kind: "write", body: JSON.stringify(body) }, deadline, options.signal);
    return json;
  }

  async #readPath(path: string, query: Query, options: ReadOptions, body?: string): Promise<Response> {
    const minId = options.consistency === "session" && options.asOf === undefined ? this.#transport.sessionToken : undefined;
    const fullPath = formatPath(path, { as_of: options.asOf, consistency: minId && "session", min_transaction_id: minId, ...query });
    return await this.#transport.sendRequest({ kind: "read", path: fullPath, body }, this.#getDeadline(options), options.signal);
  }

  async *#scanPages(query: Query, options: RangeOptions): AsyncGenerator<Json> {
    checkPrefix(query.prefix);
    for (let { startAfter, asOf } = options; ;) {
      const bounds = { start_after: startAfter || undefined, end_before: options.endBefore || undefined };
      const { json } = await this.#readPath("/v1/kv", { ...query, ...bounds }, { ...options, asOf });
      yield json;
      if (json.has_more !== true) {
        return;
      }
      asOf = getTransactionId(json, "read_at");
      startAfter = "next_start_after" in json ? getString(json, "next_start_after") : getString(getObjects(json, "items").at(-1) ?? {}, "key");
    }
  }
}
