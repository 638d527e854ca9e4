import type { IncomingHttpHeaders } from "node:http";

import { Endpoint } from "./endpoint";
import { isAddressList, MembersFile, type Discovered } from "./members_file";
import type { ClientOptions, Succession } from "./model";
import { openStatement, parseAnnouncement, type Announcement } from "./succession";

const ADVERTISEMENT_PATTERN = /^((\d{1,15})\.[0-9a-z]{1,32}) (.+?)(?: removed=([\d,]*))?$/;

/** Knows the client's ledger, and the endpoints of its present members. docs/internals/clients.md has the rules. */
export class Members {
  /** The preferred one is first. The array is replaced, and never changed. */
  endpoints: Endpoint[];
  /** It is undefined if the client discovers nothing. */
  readonly scheme?: string;
  readonly #configured: Endpoint[];
  readonly #file?: MembersFile;
  #discovered: Discovered;
  #members: Endpoint[] = [];
  #candidates: Endpoint[] = [];
  /** A configured endpoint that is in use although it is no member. There is at most one, so that dead addresses cannot occupy every attempt of a call. */
  #fallback?: Endpoint;
  #fallbackCount = 0;

  constructor(urls: string[], private readonly options: ClientOptions) {
    this.endpoints = this.#configured = urls.map((url) => new Endpoint(url, options));
    this.#discovered = { ledger_id: options.ledgerId, revision: 0, addresses: [], removed_ids: [], predecessor_ids: [] };
    const [scheme, otherScheme] = new Set(urls.map((url) => new URL(url).protocol));
    // Without TLS, nothing would authenticate an address before it receives the token.
    if (options.discoverMembers !== false && !otherScheme && (scheme === "https:" || options.token === undefined)) {
      this.scheme = scheme;
      this.#file = options.membersFile === undefined ? undefined : new MembersFile(options.membersFile, urls);
      const saved = this.#file?.loadMembers();
      if (saved && [undefined, saved.ledger_id, ...saved.predecessor_ids].includes(options.ledgerId)) {
        this.#applyDiscovered(saved);
      }
    }
  }

  get ledgerId(): string | undefined {
    return this.#discovered.ledger_id;
  }

  get announcement(): Announcement | undefined {
    return parseAnnouncement(this.#discovered.succession);
  }

  /** Keeps the client to the first ledger that answers. */
  bindLedger(ledgerId: string | undefined): void {
    this.#discovered.ledger_id ??= ledgerId;
  }

  /** `headers` answer a request that `source` received for the present ledger. */
  recordAdvertisement(source: Endpoint, headers: IncomingHttpHeaders): void {
    const [, tag, revisionText, addressText, removedText] = ADVERTISEMENT_PATTERN.exec(String(headers["ledger-members"])) ?? [];
    const addresses = addressText?.split(" ");
    if (!this.scheme || !tag || !isAddressList(addresses)) {
      return;
    }
    source.membersTag = tag;
    const next = { ...this.#discovered };
    const announced = parseAnnouncement(headers["ledger-succession"]);
    if (announced && announced.version > (this.announcement?.version ?? -1n)) {
      next.succession = announced.text;
    }
    const revision = Number(revisionText);
    // A source that is not in its own list is a proxy or a translated address, so the list may be unreachable.
    if (revision >= next.revision && (this.#members.length > 0 || addresses.some((address) => this.#hasAddress(source, address)))) {
      // The nodes disagree while their addresses are being changed.
      const isDisputed = revision === next.revision && addresses.some((address) => this.#findEndpoint(address)?.membersTag !== tag);
      const merged = [...new Set([...addresses, ...next.addresses])];
      const removedIds = removedText?.split(",").filter(Boolean).map(Number) ?? [];
      Object.assign(next, { revision, addresses: (isDisputed && isAddressList(merged) ? merged : addresses).toSorted(), removed_ids: removedIds });
    }
    if (next.addresses.length > 0 || this.#configured.includes(source)) {
      next.candidate_addresses = undefined;
    }
    if (JSON.stringify(next) !== JSON.stringify(this.#discovered)) {
      this.#file?.saveMembers(next);
      this.#applyDiscovered(next);
    }
  }

  /** Tries the other configured endpoints in turn while every member fails. The name of one may lead to the present members. */
  recordFailure(source: Endpoint): void {
    source.hasFailed = true;
    if (this.#members.length > 0 && (this.#fallback ?? source) === source) {
      const unlisted = this.#members.every((member) => member.hasFailed) ? this.#configured.filter((endpoint) => !this.#members.includes(endpoint)) : [];
      const fallback = unlisted[this.#fallbackCount++ % unlisted.length];
      if (fallback !== this.#fallback) {
        this.#fallback = fallback;
        this.#updateEndpoints();
      }
    }
  }

  /** Does nothing unless the announced key has signed a successor of the present ledger. The file is saved before any request goes there. */
  adoptSuccessor(signed: unknown, sourceUrl: string, sourceLedgerId: unknown): Succession | undefined {
    const { announcement, ledgerId } = this;
    const succession = announcement && ledgerId !== undefined ? openStatement(signed, announcement.publicKey, ledgerId) : undefined;
    if (!announcement || !succession || this.#discovered.predecessor_ids.includes(succession.successorId)) {
      return undefined;
    }
    // A client that reaches no member directly may not reach those of the successor either. They are only candidates,
    // and not even that if its proxy has answered for them.
    const isDirect = this.#members.length > 0;
    const keepsProxy = !isDirect && sourceLedgerId !== ledgerId && this.#configured.some((endpoint) => endpoint.url === sourceUrl);
    const next = {
      ledger_id: succession.successorId, revision: 0, addresses: isDirect ? succession.addresses.toSorted() : [], removed_ids: [],
      candidate_addresses: isDirect || keepsProxy ? undefined : succession.addresses.toSorted(),
      succession: `0 ${announcement.publicKey}`, predecessor_ids: [...this.#discovered.predecessor_ids, succession.predecessorId],
    };
    this.#file?.saveMembers(next);
    this.endpoints.forEach((endpoint) => endpoint.retireConnections());
    this.#configured.forEach((endpoint) => (endpoint.membersTag = "0"));
    // The discovered endpoints require the certificates of the predecessor.
    [this.#members, this.#candidates, this.#fallback] = [[], [], undefined];
    this.#applyDiscovered(next);
    return succession;
  }

  closeConnections(): void {
    [...this.#configured, ...this.#members, ...this.#candidates].forEach((endpoint) => endpoint.closeConnections());
  }

  #hasAddress(endpoint: Endpoint, address: string): boolean {
    return new URL(endpoint.url).origin === new URL(`${this.scheme}//${address}`).origin;
  }

  #findEndpoint(address: string): Endpoint | undefined {
    return [...this.#members, ...this.#configured, ...this.#candidates].find((endpoint) => this.#hasAddress(endpoint, address));
  }

  #applyDiscovered(next: Discovered): void {
    const getEndpoint = (address: string): Endpoint => this.#findEndpoint(address) ?? new Endpoint(`${this.scheme}//${address}`, this.options, next.ledger_id);
    const [listed, candidates] = [next.addresses.map(getEndpoint), next.candidate_addresses?.map(getEndpoint) ?? []];
    // The client keeps its order, and takes the new members in a random one, which spreads many clients over them.
    const kept = [...this.#members, ...this.#configured].filter((endpoint) => listed.includes(endpoint));
    const start = Math.floor(Math.random() * listed.length);
    [...this.#members, ...this.#candidates].filter((known) => !listed.includes(known) && !candidates.includes(known)).forEach((known) => known.retireConnections());
    this.#candidates = [...candidates.slice(Math.floor(Math.random() * candidates.length)), ...candidates];
    this.#members = [...new Set([...kept, ...listed.slice(start), ...listed])];
    this.#discovered = next;
    const refusedUris = next.removed_ids.map((nodeId) => `ledgerkv://${next.ledger_id}/node/${nodeId}`);
    [...this.#configured, ...this.#members].forEach((endpoint) => endpoint.refuseCertificates(refusedUris));
    this.#updateEndpoints();
  }

  #updateEndpoints(): void {
    this.endpoints = this.#members.length === 0 ? [...new Set([...this.#configured, ...this.#candidates])]
      : [...new Set(this.#fallback ? [...this.#members, this.#fallback] : this.#members)];
  }
}
