"""Checks the transactions against the rules of the section "Rules"."""

from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass

from codec import CheckError, check_fields, parse_json, require_equal, require_that
from records import Transaction

RULES_KEY = b"\xffrules"


@dataclass(frozen=True)
class Pattern:
    """The text before and after {id}."""

    start: bytes
    end: bytes

    def find_id(self, key: bytes) -> bytes | None:
        """Returns None unless key begins with this pattern."""
        if not key.startswith(self.start):
            return None
        matched_id = key[len(self.start) :].partition(b"/")[0]
        return matched_id if key.startswith(self.start + matched_id + self.end) else None


@dataclass(frozen=True)
class Rule:
    name: str
    write: Pattern
    requires_absent: Pattern


def _parse_pattern(text: str) -> Pattern:
    start, separator, end = text.encode(errors="replace").partition(b"{id}")
    require_that(bool(start and separator), f"the pattern {text!r:.80} lacks a prefix or its ID")
    return Pattern(start, end)


def parse_rules(value: bytes) -> list[Rule]:
    stored = check_fields(parse_json(value), {"format_version": int, "rules": list})
    require_equal("the format version of the rules", stored["format_version"], 1)
    rules = []
    for element in stored["rules"]:
        fields = check_fields(element, {"name": str, "write": str, "requires_absent": str})
        rule = Rule(fields["name"], _parse_pattern(fields["write"]), _parse_pattern(fields["requires_absent"]))
        require_that(not rule.write.end and rule.requires_absent.end.startswith(b"/"), f"the rule {rule.name!r:.80} has invalid text after its ID")
        rules.append(rule)
    return rules


class RuleChecker:
    """A rule also concerns keys that were written before it. So a first pass collects the patterns, and a second follows their keys."""

    def __init__(self, followed_patterns: Collection[Pattern] = ()) -> None:
        self.seen_patterns: set[Pattern] = set()
        self._followed_patterns = followed_patterns
        self._rules: list[Rule] = []
        # The version of the last put of each followed key that exists.
        self._existing_keys: dict[bytes, int] = {}
        self._key_counts: Counter[tuple[Pattern, bytes]] = Counter()

    def apply_transaction(self, version: int, transaction: Transaction) -> None:
        for rule in self._rules:
            for write in transaction.writes:
                matched_id = rule.write.find_id(write.key)
                if matched_id is not None and self._key_counts[rule.requires_absent, matched_id]:
                    raise CheckError(f"the write of {write.key!r:.200} violates the rule {rule.name!r:.80}")
        for write in transaction.writes:
            if write.key == RULES_KEY:
                self._rules = parse_rules(write.value or b"")
                self.seen_patterns.update(rule.requires_absent for rule in self._rules)
            elif (write.value is not None) != (write.key in self._existing_keys):
                self._toggle_key(write.key, write.value is not None)
            if write.key in self._existing_keys:
                self._existing_keys[write.key] = version

    def apply_cuts(self, through_versions: dict[bytes, int]) -> None:
        for prefix, through in through_versions.items():
            if any(pattern.start.startswith(prefix) or prefix.startswith(pattern.start) for pattern in self._followed_patterns):
                for key in [key for key, version in self._existing_keys.items() if version <= through and key.startswith(prefix)]:
                    self._toggle_key(key, False)

    def _toggle_key(self, key: bytes, exists: bool) -> None:
        for pattern in self._followed_patterns:
            if (matched_id := pattern.find_id(key)) is None:
                continue
            self._key_counts[pattern, matched_id] += 1 if exists else -1
            if not self._key_counts[pattern, matched_id]:
                del self._key_counts[pattern, matched_id]
            if exists:
                self._existing_keys[key] = 0
            else:
                self._existing_keys.pop(key, None)
