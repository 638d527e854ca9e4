import { createPublicKey, verify } from "node:crypto";

import type { Succession } from "./model";

const ADDRESS = String.raw`(?:[\w.-]{1,253}|\[[0-9A-Fa-f:.]{1,45}\]):\d{1,5}`;
const ADDRESS_PATTERN = new RegExp(`^${ADDRESS}$`);
const ANNOUNCEMENT_PATTERN = new RegExp(String.raw`^(\d{1,19}) ([A-Za-z0-9+/]{43}=)((?: ${ADDRESS}){0,16})$`);
const STATEMENT_PATTERN = new RegExp(
  String.raw`^([A-Za-z0-9+/]{86}==) (ledgerkv-succession-v1 ([0-9a-f]{32}) ([0-9a-f]{32}) (\d{1,20}\.\d{1,20}) [0-9a-f]{64}((?: ${ADDRESS})+))$`,
);

/** The value of the header `Ledger-Succession`. */
export interface Announcement {
  text: string;
  version: bigint;
  publicKey: string;
  standbyAddresses: string[];
}

export function isAddress(text: unknown): text is string {
  return typeof text === "string" && ADDRESS_PATTERN.test(text) && URL.canParse(`http://${text}`);
}

export function parseAnnouncement(text: unknown): Announcement | undefined {
  const match = typeof text === "string" ? ANNOUNCEMENT_PATTERN.exec(text) : null;
  return match ? { text: match[0], version: BigInt(match[1]!), publicKey: match[2]!, standbyAddresses: match[3]!.split(" ").filter(isAddress) } : undefined;
}

/** Returns undefined unless `publicKey` has signed a successor of the ledger `predecessorId`. */
export function openStatement(signed: unknown, publicKey: string, predecessorId: string): Succession | undefined {
  const match = typeof signed === "string" ? STATEMENT_PATTERN.exec(signed) : null;
  if (!match || match[3] !== predecessorId || match[4] === predecessorId) {
    return undefined;
  }
  const key = createPublicKey({ format: "jwk", key: { kty: "OKP", crv: "Ed25519", x: Buffer.from(publicKey, "base64").toString("base64url") } });
  if (!verify(null, Buffer.from(match[2]!), key, Buffer.from(match[1]!, "base64"))) {
    return undefined;
  }
  return { predecessorId, successorId: match[4]!, lastKeptTransactionId: match[5]!, addresses: match[6]!.split(" ").filter(isAddress) };
}
