import type { LookupFunction } from "node:net";

/** A transaction ID has the form `term.sequence`. */
export type TransactionId = string;

/** A position in the ledger is a transaction ID, an RFC 3339 time with microseconds, or a Date. */
export type Position = string | Date;

/** A string is stored as UTF-8. */
export type Value = string | Uint8Array;

export type Condition =
  | { key: string; value: Value }
  | { key: string; transactionId: TransactionId }
  | { key: string; exists: boolean }
  | { prefix: string; exists: boolean };

export type Write =
  | { key: string; value: Value }
  | { key: string; delete: true }
  | { key: string; add: number | bigint; min?: number | bigint; max?: number | bigint };

/** Either all conditions hold and all writes apply, or nothing does. */
export interface Transaction {
  conditions?: Condition[];
  writes: Write[];
}

export interface CommitResult {
  transactionId: TransactionId;
  /** The new value of each key that the transaction added to. */
  sums: Map<string, bigint>;
}

/** A transaction with its request ID. It holds a secret, and may be stored as JSON. */
export interface PendingWrite {
  readonly body: string;
}

export interface Item {
  key: string;
  /** It is empty in a scan with `keysOnly`. */
  value: Buffer;
  transactionId: TransactionId;
}

/** A committed transaction, with those of its writes that the call selected. */
export interface LedgerEvent {
  transactionId: TransactionId;
  /** It has microseconds, which a Date would lose. */
  time: string;
  principal?: string;
  /** A delete has no value. */
  writes: { key: string; value?: Buffer }[];
}

export interface WatchEvent extends LedgerEvent {
  /** Store it, and pass it as `after` to resume. Another ledger refuses it. */
  cursor: string;
}

export interface CallOptions {
  /** It replaces the client's `timeoutMs`, for each page of a call that has several. */
  timeoutMs?: number;
  signal?: AbortSignal;
}

export interface ReadOptions extends CallOptions {
  /** A session read needs no majority, and includes everything that this client has seen. The default is linearizable. */
  consistency?: "linearizable" | "session";
  asOf?: Position;
}

export interface RangeOptions extends ReadOptions {
  startAfter?: string;
  endBefore?: string;
}

export interface ScanOptions extends RangeOptions {
  /** `startAfter` is then the upper bound. */
  reverse?: boolean;
  keysOnly?: boolean;
}

export interface DeletePrefixOptions extends CallOptions {
  /** It must equal the prefix. */
  confirm: string;
  /** A key that was put after this transaction stays. The default is the start of the call. */
  through?: TransactionId;
  startAfter?: string;
}

export interface PrefixDeleteResult {
  deletedCount: number;
  /** It is set if a request was repeated, since an attempt without a response can have deleted further keys. */
  isLowerBound: boolean;
}

/** It removes each key that begins with `prefix`, `seconds` of ledger time after its last put. */
export interface RetentionPolicy {
  prefix: string;
  seconds: number;
  /** Keys from before the policy may remain. */
  hasBacklog: boolean;
  /** The puts under `prefix` through this version have expired. */
  expiredThrough: number;
}

export interface Retention {
  policies: RetentionPolicy[];
  /** It is the last change, and absent if the ledger has never had a policy. */
  transactionId?: TransactionId;
}

export interface RetentionChange {
  prefix: string;
  /** 0 removes the policy. */
  seconds: number;
  /** It must equal `prefix` if the policy is new or shorter. */
  confirm?: string;
  /** It is that of the last `getRetention`. */
  transactionId?: TransactionId;
}

export interface WatchOptions {
  /** It may also be the `cursor` of an event. Without it, the watch starts with the next commit. */
  after?: Position;
  /** It selects the keys of one of `count` consumers, counted from 0. */
  partition?: { index: number; count: number };
  signal?: AbortSignal;
}

export interface Credentials {
  /** The URLs of the nodes, or of proxies before them. */
  endpoints: string[];
  /** Without it, the client keeps to the first ledger that answers. */
  ledgerId?: string;
  token?: string;
  /** These three are PEM. Without `authorities`, Node's own apply. */
  authorities?: string;
  certificate?: string;
  key?: string;
  /** It keeps the discovered members and any successor across restarts. */
  membersFile?: string;
}

/** Says that another ledger has replaced the client's. */
export interface Succession {
  predecessorId: string;
  successorId: string;
  /** Any later transaction of the predecessor is lost, even if it was reported as committed. */
  lastKeptTransactionId: TransactionId;
  addresses: string[];
}

export interface ClientOptions extends Credentials {
  /** The ledger shows it in each record of this client. */
  name?: string;
  /** The nearest of `endpoints`. The default is a random one. */
  preferredEndpoint?: string;
  /** It bounds a call with all of its retries. The default is 10,000. */
  timeoutMs?: number;
  /** An attempt fails after this long without a byte. The default is 5,000. */
  attemptTimeoutMs?: number;
  /** With false, the client uses only `endpoints`, and follows no successor. */
  discoverMembers?: boolean;
  /** An idle client asks for the members this often. The default is 30,000. */
  discoveryIntervalMs?: number;
  /** It is called when the client has begun to follow a promoted standby or a restored cluster. */
  onSuccession?: (succession: Succession) => void;
  /** It replaces `dns.lookup`. */
  lookup?: LookupFunction;
}
