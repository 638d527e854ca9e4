"""Keeps the balancer's endpoints equal to the members. docs/reference/writing-a-client.md has the rules."""

from __future__ import annotations

import hashlib
import json
import logging
import re
import random
import secrets
import threading
from collections.abc import Callable
from pathlib import Path

from ._balancer import Balancer, Endpoint
from ._codec import DECODING_ERRORS, JsonObject, encode_json
from ._credentials import Credentials
from ._files import read_text_file, replace_file
from ._succession import Announcement, Succession, open_statement, parse_announcement

FORMAT_VERSION = 1
MAX_ADDRESS_COUNT = 64
# A majority of five standby nodes includes one of any three.
MAX_STANDBY_LOOKUPS = 3
LEDGER_ID_PATTERN = re.compile(r"[0-9a-f]+")
_TAG_PATTERN = re.compile(r"([0-9]{1,19})\.[0-9a-z]{1,32}")

_logger = logging.getLogger("ledgerkv")


def _get_displaced_path(path: Path, endpoints: list[str]) -> Path:
    """Returns the file to which a program with other endpoints moves the content of path that belongs to endpoints."""
    return path.with_name(path.name + "." + hashlib.sha256("\n".join(endpoints).encode()).hexdigest()[:8])


def _write_members(path: Path, content: JsonObject) -> None:
    replace_file(path, "." + secrets.token_hex(8), encode_json(content) + b"\n", 0o644)  # Several processes may share it.


class MemberDiscovery:
    """Needs endpoints that all have one scheme."""

    def __init__(self, balancer: Balancer, credentials: Credentials) -> None:
        self._balancer = balancer
        self._credentials = credentials
        self._configured = balancer.endpoints
        self._lock = threading.Lock()
        self._revision = 0
        self._removed_ids: list[int] = []
        # Empty until a node has listed the address at which this client reached it.
        self._members: list[Endpoint] = []
        # The members of a successor, which a client without _members tries after its configured endpoints, until either answers.
        self._candidates: list[Endpoint] = []
        # A configured endpoint that is in use although it is no member. There is at most
        # one, so that addresses which drop packets cannot occupy every attempt of a call.
        self._fallback: Endpoint | None = None
        self._fallback_count = 0
        self._last_save: threading.Thread | None = None
        self._announcement: Announcement | None = None
        # The ledgers that the client has left, oldest first.
        self._predecessor_ids: list[str] = []

    def load_members(self) -> str | None:
        """Returns the ledger ID of the members file, if the file applies."""
        path = self._credentials.members_file
        if path is None:
            return None
        try:
            saved = self._read_saved_members(path)
            ledger_id: str = saved["ledger_id"]
            if saved["format_version"] != FORMAT_VERSION or not LEDGER_ID_PATTERN.fullmatch(ledger_id):
                raise ValueError(f"expected format_version {FORMAT_VERSION} and a hexadecimal ledger_id")
            if saved["endpoints"] == sorted(self._credentials.endpoints) and self._credentials.ledger_id in (None, ledger_id, *saved.get("predecessor_ids", [])):
                announcement = parse_announcement(saved.get("succession"))
                # A client behind a proxy saves no address.
                if saved["addresses"] or not announcement:
                    members = self._find_endpoints(saved["addresses"], ledger_id)
                    self._refuse_nodes(ledger_id, [int(node_id) for node_id in saved.get("removed_ids", [])], members)
                    self._set_members(int(saved["revision"]), members, shuffles_added=True)
                elif saved.get("candidate_addresses"):
                    self._candidates = self._find_endpoints(saved["candidate_addresses"], ledger_id)
                    self._set_members(0, [], shuffles_added=False)
                self._announcement, self._predecessor_ids = announcement, [str(earlier_id) for earlier_id in saved.get("predecessor_ids", [])]
                return ledger_id
        except FileNotFoundError:
            pass
        except (OSError, *DECODING_ERRORS) as error:
            _logger.warning("ignoring the saved members in %s: %r", path, error)
        return None

    def apply_advertisement(self, source: Endpoint, ledger_id: str, header: str) -> None:
        header, _, removed_text = header.partition(" removed=")
        tag, *addresses = header.split(" ")
        match = _TAG_PATTERN.fullmatch(tag)
        if match is None:
            return
        with self._lock:
            if ledger_id in self._predecessor_ids:
                return
            try:
                members = self._find_endpoints(addresses, ledger_id)
                removed_ids = [int(text) for text in removed_text.split(",") if text]
            except ValueError:
                return
            source.members_tag, revision = tag, int(match[1])
            # A source that is not in its own list is a proxy or a translated address, so the list may be unreachable.
            if not self._members and source not in members or revision < self._revision:
                if self._candidates and source in self._configured:
                    self._candidates = []
                    self._set_members(0, [], shuffles_added=False)
                    self._start_save(ledger_id, 0, [])
                return
            self._candidates = []
            if revision == self._revision and any(member.members_tag != tag for member in members):
                # The nodes disagree while their config.toml files are being changed.
                members = list(dict.fromkeys(members + self._members))[:MAX_ADDRESS_COUNT]
            is_changed = set(members) != set(self._members or self._configured) or removed_ids != self._removed_ids
            self._refuse_nodes(ledger_id, removed_ids, members)
            # With an announcement, the file must show that the endpoints are members, and no proxy.
            if is_changed or self._announcement and not self._members:
                self._start_save(ledger_id, revision, members)
            # The first list moves no client from the endpoint that it was given.
            self._set_members(revision, members, shuffles_added=bool(self._members))

    def record_announcement(self, ledger_id: str, header: str) -> None:
        announced = parse_announcement(header)
        with self._lock:
            if announced and ledger_id not in self._predecessor_ids and (self._announcement is None or announced.version > self._announcement.version):
                self._announcement = announced
                self._start_save(ledger_id, self._revision, self._members)

    def select_lookup_source(self, source: Endpoint, is_foreign: bool, is_silent: bool = False) -> Endpoint | None:
        """Returns the endpoint to ask for a statement after source has failed, or None if the cluster probably still serves."""
        announced, endpoints = self._announcement, self._balancer.endpoints
        if announced and is_foreign:
            return Endpoint(source.url)  # A discovered endpoint refuses the certificate of another ledger's node.
        if announced and announced.standby_addresses and (is_silent or 2 * sum(endpoint.has_failed for endpoint in endpoints) > len(endpoints)):
            return Endpoint(f"{source.scheme}://{random.choice(announced.standby_addresses)}")
        return None

    def has_left_ledger(self, tag: str) -> bool:
        """Reports whether the client has followed a successor of the ledger with that client tag."""
        return any(f"@{ledger_id}".startswith(tag) for ledger_id in self._predecessor_ids)

    def select_standby_endpoints(self) -> list[Endpoint]:
        addresses = self._announcement.standby_addresses if self._announcement else ()
        return [Endpoint(f"{self._configured[0].scheme}://{address}") for address in random.sample(addresses, min(len(addresses), MAX_STANDBY_LOOKUPS))]

    def adopt_successor(self, signed: object, source_url: str, source_ledger_id: str, ledger_id: str, set_ledger_id: Callable[[str], None]) -> Succession | None:
        """Does nothing unless the announced key has signed a successor of ledger_id. The file is saved before any request goes there."""
        with self._lock:
            adopted = open_statement(signed, self._announcement.public_key, ledger_id) if self._announcement else None
            if not self._announcement or not adopted or ledger_id in self._predecessor_ids or adopted.successor_id in self._predecessor_ids:
                return None
            # A client that reaches no member directly may not reach the successor's either. They are only candidates,
            # and not even that if its proxy has answered for them.
            is_direct = bool(self._members)
            keeps_proxy = not is_direct and source_ledger_id != ledger_id and any(endpoint.url == source_url for endpoint in self._configured)
            # The discovered endpoints require the predecessor's certificates.
            self._revision, self._members, self._candidates, self._fallback = 0, [], [], None
            listed = [] if keeps_proxy else self._find_endpoints(list(adopted.addresses), adopted.successor_id)
            members, self._candidates = (listed, []) if is_direct else ([], listed)
            self._announcement, self._predecessor_ids = Announcement(0, self._announcement.public_key), [*self._predecessor_ids, ledger_id]
            self._refuse_nodes(adopted.successor_id, [], members)
            self._start_save(adopted.successor_id, 0, members)
            self.wait_for_save()
            for endpoint in self._configured:
                endpoint.members_tag = "0"
            set_ledger_id(adopted.successor_id)
            self._set_members(0, members, shuffles_added=is_direct)
            return adopted

    def record_failure(self, source: Endpoint) -> None:
        """Tries the other configured endpoints in turn while every member fails. The name of one may lead to the current members."""
        with self._lock:
            source.has_failed = True
            if not self._members or self._fallback not in (None, source):
                return
            unlisted = [endpoint for endpoint in self._configured if endpoint not in self._members]
            self._fallback = None
            if unlisted and all(member.has_failed for member in self._members):
                self._fallback = unlisted[self._fallback_count % len(unlisted)]
                self._fallback_count += 1
            self._set_members(self._revision, self._members, shuffles_added=False)

    def is_single_node(self, endpoint: Endpoint) -> bool:
        """Reports whether endpoint is one of several members. Any other address may be that of a load balancer."""
        with self._lock:
            return len(self._members) > 1 and endpoint in self._members

    def wait_for_save(self) -> None:
        if last_save := self._last_save:
            last_save.join()

    def _find_endpoints(self, addresses: list[str], ledger_id: str) -> list[Endpoint]:
        if not isinstance(addresses, list) or not 0 < len(addresses) <= MAX_ADDRESS_COUNT:
            raise ValueError(f"addresses is {addresses!r:.64}, expected 1 to {MAX_ADDRESS_COUNT} addresses")
        existing = {endpoint.url: endpoint for endpoint in self._configured + self._members + self._candidates}
        parsed = (Endpoint(f"{self._configured[0].scheme}://{address}", ledger_id) for address in addresses)
        return list({endpoint.url: existing.get(endpoint.url, endpoint) for endpoint in parsed}.values())

    def _refuse_nodes(self, ledger_id: str, removed_ids: list[int], members: list[Endpoint]) -> None:
        self._removed_ids = removed_ids
        for endpoint in self._configured + members:
            endpoint.refused_uris = frozenset(f"ledgerkv://{ledger_id}/node/{node_id}" for node_id in removed_ids)

    def _set_members(self, revision: int, members: list[Endpoint], shuffles_added: bool) -> None:
        self._revision, self._members = revision, members
        self._balancer.replace_endpoints([*members, self._fallback] if self._fallback else members or self._configured + self._candidates, shuffles_added)

    def _read_saved_members(self, path: Path) -> JsonObject:
        saved: JsonObject = json.loads(read_text_file(path))
        endpoints = sorted(self._credentials.endpoints)
        return saved if saved["endpoints"] == endpoints else dict(json.loads(read_text_file(_get_displaced_path(path, endpoints))))

    def _displace_other_members(self, path: Path) -> None:
        try:
            saved = json.loads(read_text_file(path))
            displaced_path = _get_displaced_path(path, saved["endpoints"])
        except (OSError, *DECODING_ERRORS):
            return  # An absent or damaged file has nothing to keep.
        if saved["endpoints"] != sorted(self._credentials.endpoints):
            _write_members(displaced_path, saved)

    def _is_saved_as_left(self, ledger_id: str) -> bool:
        """Reports whether another process with this file has already followed a successor."""
        try:
            saved = self._read_saved_members(self._credentials.members_file) if self._credentials.members_file else {}
            return saved["endpoints"] == sorted(self._credentials.endpoints) and ledger_id in saved["predecessor_ids"]
        except (OSError, *DECODING_ERRORS):
            return False

    def _start_save(self, ledger_id: str, revision: int, members: list[Endpoint]) -> None:
        """Writes the file in the background, after any earlier write. The interpreter waits for that before it exits."""
        previous_save = self._last_save
        content: dict[str, object] = {
            "format_version": FORMAT_VERSION,
            "endpoints": sorted(self._credentials.endpoints),
            "ledger_id": ledger_id,
            "revision": revision,
            "addresses": sorted(member.address for member in members),
            "removed_ids": self._removed_ids,
        }
        if self._candidates:
            content["candidate_addresses"] = sorted(candidate.address for candidate in self._candidates)
        if self._announcement:
            content |= {"succession": self._announcement.format_text(), "predecessor_ids": self._predecessor_ids}

        def save_members() -> None:
            if previous_save:
                previous_save.join()
            try:
                if (path := self._credentials.members_file) and not self._is_saved_as_left(ledger_id):
                    self._displace_other_members(path)
                    _write_members(path, content)
            except OSError as error:
                _logger.warning("cannot save the discovered members, so a restart will use the earlier endpoints: %s", error)

        thread = threading.Thread(target=save_members, name="ledgerkv-members", daemon=False)
        thread.start()
        self._last_save = thread
