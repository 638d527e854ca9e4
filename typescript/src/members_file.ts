import { createHash, randomBytes } from "node:crypto";
import { closeSync, existsSync, fsyncSync, openSync, readFileSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { dirname } from "node:path";

import { parseObject, type Json } from "./codec";
import { isAddress } from "./succession";

const FORMAT_VERSION = 1;
const MAX_ADDRESS_COUNT = 64;

/** What a client has learned about its cluster. The names are those of `discovered.json`, which the other clients share. */
export interface Discovered {
  ledger_id?: string;
  revision: number;
  /** It is empty until a node has listed the address at which this client reached it. */
  addresses: string[];
  /** The members of a successor, which a client without `addresses` tries after its configured endpoints, until either answers. */
  candidate_addresses?: string[];
  removed_ids: number[];
  succession?: string;
  /** The ledgers that the client has left, oldest first. */
  predecessor_ids: string[];
}

export function isAddressList(value: unknown): value is string[] {
  return Array.isArray(value) && value.length <= MAX_ADDRESS_COUNT && value.every(isAddress);
}

/** Keeps `Discovered` across restarts, for each list of configured endpoints. A failure is only a warning. */
export class MembersFile {
  readonly #endpoints: string[];

  constructor(private readonly path: string, endpoints: string[]) {
    this.#endpoints = endpoints.toSorted();
  }

  loadMembers(): Discovered | undefined {
    try {
      const path = this.#readOtherContent() ? this.#getDisplacedPath(this.#endpoints) : this.path;
      if (!existsSync(path)) {
        return undefined;
      }
      const { format_version, endpoints, ledger_id, revision, succession, ...lists } = parseObject(readFileSync(path, "utf8"));
      const [addresses, removedIds, predecessorIds] = [lists.addresses ?? [], lists.removed_ids ?? [], lists.predecessor_ids ?? []];
      const hasLists = isAddressList(addresses) && Array.isArray(removedIds) && Array.isArray(predecessorIds);
      if (format_version !== FORMAT_VERSION || typeof ledger_id !== "string" || !/^[0-9a-f]+$/.test(ledger_id) || typeof revision !== "number" || !hasLists) {
        throw new TypeError(`expected format_version ${FORMAT_VERSION}, a ledger_id, a revision and addresses`);
      }
      return JSON.stringify(endpoints) !== JSON.stringify(this.#endpoints) ? undefined : {
        ledger_id, revision, addresses, removed_ids: removedIds.map(Number), predecessor_ids: predecessorIds.map(String),
        candidate_addresses: isAddressList(lists.candidate_addresses) ? lists.candidate_addresses : undefined,
        succession: typeof succession === "string" ? succession : undefined,
      };
    } catch (error) {
      process.emitWarning(`ledgerkv ignores the saved members in ${this.path}: ${String(error)}`);
      return undefined;
    }
  }

  saveMembers(discovered: Discovered): void {
    // Another process with this file may already have followed a successor.
    if (this.loadMembers()?.predecessor_ids.includes(discovered.ledger_id ?? "")) {
      return;
    }
    const other = this.#readOtherContent();
    if (other) {
      this.#writeJson(this.#getDisplacedPath(other.endpoints as unknown[]), other);
    }
    this.#writeJson(this.path, { format_version: FORMAT_VERSION, endpoints: this.#endpoints, ...discovered });
  }

  /** Returns the content of the file if it belongs to other endpoints. */
  #readOtherContent(): Json | undefined {
    try {
      const json = parseObject(readFileSync(this.path, "utf8"));
      return Array.isArray(json.endpoints) && JSON.stringify(json.endpoints) !== JSON.stringify(this.#endpoints) ? json : undefined;
    } catch {
      return undefined;
    }
  }

  /** A program with other endpoints moves the content of the file there before it saves its own. */
  #getDisplacedPath(endpoints: unknown[]): string {
    return `${this.path}.${createHash("sha256").update(endpoints.join("\n")).digest("hex").slice(0, 8)}`;
  }

  #writeJson(path: string, json: Json): void {
    const temporaryPath = `${path}.${randomBytes(8).toString("hex")}`;
    try {
      writeFileSync(temporaryPath, `${JSON.stringify(json)}\n`, { flush: true });
      renameSync(temporaryPath, path);
      if (process.platform !== "win32") {
        const directory = openSync(dirname(this.path), "r");
        try {
          fsyncSync(directory);
        } finally {
          closeSync(directory);
        }
      }
    } catch (error) {
      process.emitWarning(`ledgerkv cannot save the discovered members, so a restart will use the earlier endpoints: ${String(error)}`);
      if (existsSync(temporaryPath)) {
        rmSync(temporaryPath);
      }
    }
  }
}
