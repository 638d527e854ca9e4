import { readFileSync, statSync } from "node:fs";
import { join } from "node:path";

import type { Credentials } from "./model";

/** Reads a directory that `ledgerkv principal add` wrote. Each file is optional. */
export function loadCredentials(directory: string): Credentials {
  statSync(directory);
  const readText = (name: string): string | undefined => {
    const path = join(directory, name);
    if (!statSync(path, { throwIfNoEntry: false })) {
      return undefined;
    }
    const content = readFileSync(path);
    let text: string;
    try {
      text = new TextDecoder("utf-8", { fatal: true }).decode(content).trim();
    } catch (cause) {
      throw new TypeError(`${path} is not UTF-8`, { cause });
    }
    if (text === "") {
      throw new TypeError(`${path} is empty`);
    }
    return text;
  };
  return {
    endpoints: readText("endpoints")?.split(/[\s,]+/) ?? [],
    ledgerId: readText("ledger_id"),
    token: readText("token"),
    authorities: readText("ca.crt"),
    certificate: readText("client.crt"),
    key: readText("client.key"),
    membersFile: join(directory, "discovered.json"),
  };
}
