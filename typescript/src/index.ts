export { Client } from "./client";
export { loadCredentials } from "./credentials";
export { LedgerError } from "./errors";
export type { Outcome } from "./errors";
export type * from "./model";
