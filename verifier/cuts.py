"""Checks the cuts and the deletes of RETENTION_PRINCIPAL against the rules of the section "Retention"."""

from bisect import bisect_left
from collections import Counter
from dataclasses import dataclass, field

from codec import CheckError, check_fields, decode_integer, parse_json, require_equal, require_range, require_that
from records import DIGEST_MODULUS, Transaction, compute_entry_hash

RETENTION_KEY = b"\xffretention"
CUTS_KEY = b"\xffcuts"
TIME_EVIDENCE_KEY = b"\xfftime"
RETENTION_PRINCIPAL = b"(retention)"
MAXIMUM_AGE_MS = 2 * 36525 * 86400 * 1000


@dataclass(frozen=True)
class CutChange:
    """A value of CUTS_KEY. The dictionaries are indexed by prefix."""

    since: dict[bytes, int]
    through: dict[bytes, int]
    removed_digest: int
    removed_count: int


def parse_cuts(value: bytes, version: int) -> CutChange:
    stored = check_fields(parse_json(value), {"format_version": int, "cuts": list, "removed_digest": str, "removed_count": int})
    require_equal("the format version of the cuts", stored["format_version"], 1)
    try:
        digest = bytes.fromhex(stored["removed_digest"])
    except ValueError as error:
        raise CheckError(f"removed_digest is not hexadecimal: {error}") from error
    require_equal("the size of removed_digest", len(digest), 32)
    change = CutChange({}, {}, decode_integer(digest), stored["removed_count"])
    for element in stored["cuts"]:
        cut = check_fields(element, {"prefix": str, "since": int, "through": int, "dropped": int, "drop_time": int})
        prefix = cut["prefix"].encode(errors="replace")
        require_that(prefix > max(change.through, default=b""), "the prefixes of the cuts do not ascend")
        change.since[prefix] = cut["since"]
        change.through[prefix] = require_range("the version of a cut", cut["through"], cut["since"] + 1, version - 1)
    return change


def _parse_durations(value: bytes) -> dict[bytes, int]:
    """Returns the duration of each policy in microseconds, by prefix."""
    stored = check_fields(parse_json(value), {"format_version": int, "policies": list, "change_id": str}, optional=["change_id"])
    require_equal("the format version of the retention policies", stored["format_version"], 1)
    policies = [check_fields(element, {"prefix": str, "seconds": int, "has_backlog": bool}) for element in stored["policies"]]
    return {policy["prefix"].encode(errors="replace"): policy["seconds"] * 10**6 for policy in policies}


def _parse_ages(value: bytes, version: int) -> list[tuple[int, int]]:
    """Returns each version of a value of TIME_EVIDENCE_KEY with its age in microseconds."""
    stored = check_fields(parse_json(value), {"format_version": int, "versions": list, "ages_ms": list, "uncertain_periods": list})
    require_equal("the format version of the time evidence", stored["format_version"], 1)
    require_equal("the number of ages in the time evidence", len(stored["ages_ms"]), len(stored["versions"]))
    require_that(all(type(number) is int for number in stored["versions"] + stored["ages_ms"]), "the time evidence has a version or an age that is no integer")
    ages, previous_version, previous_age_ms = [], 0, MAXIMUM_AGE_MS
    for stated_version, age_ms in zip(stored["versions"], stored["ages_ms"], strict=True):
        previous_version = require_range("a version in the time evidence", stated_version, previous_version + 1, version - 1)
        previous_age_ms = require_range("an age in the time evidence", age_ms, 0, previous_age_ms)
        ages.append((stated_version, age_ms * 1000))
    return ages


@dataclass
class CutSteps:
    """The records that advance the cut of one prefix, and the version through which each has removed the puts."""

    record_versions: list[int] = field(default_factory=list)
    through_versions: list[int] = field(default_factory=list)


class CutChecker:
    """A cut concerns earlier puts. So a first pass collects the cuts, and a second sums the puts that each removes. Neither holds any key."""

    def __init__(self, first_pass: "CutChecker | None" = None) -> None:
        self.steps: dict[bytes, CutSteps] = {}
        self._followed_steps = first_pass.steps if first_pass else {}
        self._is_second_pass = first_pass is not None
        # The newest put of each transaction of deletes that only the record times can justify.
        self.deleted_versions: set[int] = set()
        self._ages: list[tuple[int, int]] = []
        # Both are None while the files may lack the last write of their key.
        self._durations: dict[bytes, int] | None = None
        self._through: dict[bytes, int] | None = None
        # Each of those and each version of a cut gets the time of the last transaction through it.
        cut_versions = {version for steps in self._followed_steps.values() for version in steps.through_versions}
        self._untimed_versions = sorted(cut_versions | (first_pass.deleted_versions if first_pass else set()), reverse=True)
        self._times: dict[int, int] = {}
        self._last_time = 0
        self._digests: Counter[int] = Counter()
        self._counts: Counter[int] = Counter()

    def apply_transaction(self, version: int, time: int, transaction: Transaction, first_version: int) -> CutChange | None:
        """first_version is that of the oldest file. Returns the change if the transaction writes CUTS_KEY."""
        if first_version == 1:
            self._durations, self._through = self._durations or {}, self._through or {}
        while self._untimed_versions and self._untimed_versions[-1] < version:
            self._times[self._untimed_versions.pop()] = self._last_time
        self._last_time, change = time, None
        if transaction.principal == RETENTION_PRINCIPAL:
            self._check_deletes(time, transaction)
        for write in transaction.writes:
            if write.key == CUTS_KEY:
                change = parse_cuts(write.value or b"", version)
                self._check_cuts(version, time, change, first_version)
            elif write.key == RETENTION_KEY:
                self._durations = _parse_durations(write.value or b"")
            elif write.key == TIME_EVIDENCE_KEY:
                self._ages = _parse_ages(write.value or b"", version)
            if write.replaced_hash is not None and (removal := self._find_removal(write.key, write.previous_version)):
                require_that(removal > version, f"the write of {write.key!r:.200} replaces a value that version {removal} has removed")
                self._add_to_removal(removal, -write.replaced_hash, -1)
            if write.value is not None and (removal := self._find_removal(write.key, version)):
                self._add_to_removal(removal, compute_entry_hash(version, write.key, write.value), 1)
        return change

    def _check_deletes(self, time: int, transaction: Transaction) -> None:
        writes = [write for write in transaction.writes if not write.key.startswith(b"\xff")]
        require_that(all(write.value is None for write in writes), "principal (retention) puts a key, expected only deletes")
        if not writes or self._durations is None:
            return
        prefixes = [prefix for prefix in self._durations if all(write.key.startswith(prefix) for write in writes)]
        require_that(bool(prefixes), f"principal (retention) deletes {writes[0].key!r:.200} or a later key without a retention policy")
        duration = self._durations[prefixes[0]]
        put_version = max((write.previous_version for write in writes if write.replaced_hash is not None), default=0)
        if put_version > max((version for version, age in self._ages if age >= duration), default=0):
            self.deleted_versions.add(put_version)
            age = time - self._times.get(put_version, 0)
            require_that(age >= duration, f"a delete under {prefixes[0]!r:.80} removes version {put_version} after only {age} microseconds")

    def _find_removal(self, key: bytes, put_version: int) -> int | None:
        """Returns the first record whose cuts cover the put."""
        removals = [
            steps.record_versions[index]
            for prefix, steps in self._followed_steps.items()
            if key.startswith(prefix) and (index := bisect_left(steps.through_versions, put_version)) < len(steps.record_versions)
        ]
        return min(removals, default=None)

    def _add_to_removal(self, removal: int, entry_hash: int, count: int) -> None:
        self._digests[removal] = (self._digests[removal] + entry_hash) % DIGEST_MODULUS
        self._counts[removal] += count

    def _check_cuts(self, version: int, time: int, change: CutChange, first_version: int) -> None:
        previous, has_all_puts = self._through or {}, self._through is not None
        for prefix, through in previous.items():
            require_range(f"the cut of {prefix!r:.80}", change.through.get(prefix, 0), through)
        for prefix, through in change.through.items():
            if through == previous.get(prefix):
                continue
            steps = self.steps.setdefault(prefix, CutSteps())
            steps.record_versions.append(version)
            steps.through_versions.append(through)
            has_all_puts = has_all_puts and previous.get(prefix, 0) + 1 >= first_version
            if self._durations is not None and self._through is not None:
                require_that(prefix in self._durations, f"the cut of {prefix!r:.80} advances without a retention policy")
                age = time - self._times.get(through, 0)
                require_that(age >= self._durations[prefix], f"the cut of {prefix!r:.80} removes version {through} after only {age} microseconds")
        self._through = change.through
        digest, count = self._digests.pop(version, 0), self._counts.pop(version, 0)
        if self._is_second_pass and has_all_puts:
            require_equal("removed_count", change.removed_count, count)
            require_equal("removed_digest", hex(change.removed_digest), hex(digest))
