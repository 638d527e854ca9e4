import { readFileSync, statSync } from "node:fs";
import { join } from "node:path";

import type { Credentials } from "./model";
import { normalizePem } from "./pem";

/** Reads a directory that `ledgerkv principal add` wrote. Each file is optional. */
export function loadCredentials(directory: string): Credentials {
  statSync(directory);
  const readText = (name: string, decode = decodeText): string | undefined => {
    const path = join(directory, name);
    return statSync(path, { throwIfNoEntry: false }) && decode(readFileSync(path), path);
  };
  return {
    endpoints: readText("endpoints")?.split(/[\s,]+/) ?? [],
    ledgerId: readText("ledger_id"),
    token: readText("token"),
    authorities: readText("ca.crt", normalizePem),
    certificate: readText("client.crt", normalizePem),
    key: readText("client.key", normalizePem),
    membersFile: join(directory, "discovered.json"),
  };
}

/** Accepts the byte order marks and UTF-16 that Windows programs write. */
function decodeText(content: Buffer, path: string): string {
  const encoding = { fffe: "utf-16le", feff: "utf-16be" }[content.toString("hex", 0, 2)] ?? "utf-8";
  let text: string;
  try {
    text = new TextDecoder(encoding, { fatal: true }).decode(content).trim();
  } catch (cause) {
    throw new TypeError(`${path} is not ${encoding.toUpperCase()}`, { cause });
  }
  if (text === "") {
    throw new TypeError(`${path} is empty`);
  }
  return text;
}
