"""Verifies a ledgerkv ledger, receipt or consistency proof, as docs/internals/ledger-format.md specifies.

Prints one JSON object. The exit status is 0 on success, 1 if a check failed and 2 for wrong usage.
"""

import argparse
import base64
import codecs
import json
import sys
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import asdict
from pathlib import Path

from chunks import DirectoryVerifier, Position, check_ledger_directory
from codec import CheckError, JSONObject, require_that
from cuts import CutChecker
from genesis import Genesis, parse_genesis
from proofs import verify_consistency, verify_receipt
from records import Kind, Record, Transaction
from replay import Replay
from rules import RuleChecker
from trust import Checkpoint, check_signers, verify_kept_checkpoint

MAXIMUM_INPUT_SIZE = 16 << 20
COPIED_STATE_WARNING = (
    "not verified: that the copied values are the parent's; compare audit replay of both ledgers at the restored version"
)


class UsageError(Exception):
    """An argument names no usable input, so nothing was checked."""


class StoreOnce(argparse.Action):
    """Refuses a second value, which would otherwise replace the first."""

    def __call__(
        self,
        parser: argparse.ArgumentParser,
        namespace: argparse.Namespace,
        values: str | Sequence[object] | None,
        option_string: str | None = None,
    ) -> None:
        if getattr(namespace, self.dest) not in (None, values):
            parser.error(f"{option_string} takes one value")
        setattr(namespace, self.dest, values)


@contextmanager
def report_as_usage_error(argument_name: str) -> Iterator[None]:
    try:
        yield
    except (CheckError, OSError) as error:
        raise UsageError(f"{argument_name}: {error}") from error


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 verifier", description=__doc__)
    parser.set_defaults(child=None, checkpoint=None, checkpoints=[])
    commands = parser.add_subparsers(dest="command", required=True)
    ledger = commands.add_parser("ledger", help="verify a ledger directory")
    receipt = commands.add_parser("receipt", help="verify a receipt")
    consistency = commands.add_parser("consistency", help="verify a consistency proof")
    for command, metavar in ((ledger, "LEDGER_DIR"), (receipt, "FILE"), (consistency, "FILE")):
        command.add_argument("path", type=Path, metavar=metavar)
        command.add_argument(
            "--trust", action=StoreOnce, type=Path, metavar="FILE", required=True, help="the ledger's trust.json"
        )
    kept_help = "a kept checkpoint or receipt"
    ledger.add_argument(
        "--checkpoint", action="append", dest="checkpoints", default=[], type=Path, metavar="FILE", help=kept_help + "; repeatable"
    )
    for command in (receipt, consistency):
        command.add_argument(
            "--checkpoint", action=StoreOnce, type=Path, metavar="FILE", required=command is consistency, help=kept_help
        )
    ledger.add_argument(
        "--child", action=StoreOnce, type=Path, metavar="FILE", help="the trust.json of a ledger that was restored from this one"
    )
    policy = ledger.add_mutually_exclusive_group()
    policy.add_argument("--allow-unsigned", action="store_true", help="accept transactions without any signature")
    policy.add_argument("--require-signed", action="store_true", help="also fail if the unsigned tail has a transaction")
    return parser.parse_args()


def read_input(path: Path, position: Position) -> bytes:
    position.file = str(path)
    with path.open("rb") as file:
        data = file.read(MAXIMUM_INPUT_SIZE + 1)
    require_that(len(data) <= MAXIMUM_INPUT_SIZE, f"the file has more than {MAXIMUM_INPUT_SIZE} bytes")
    if data.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)):
        data = data.decode("utf-16", errors="replace").encode()
    else:
        data = data.removeprefix(codecs.BOM_UTF8)
    return data.replace(b"\r\n", b"\n")


def describe_field(name: str, data: bytes | None) -> JSONObject:
    """Data that is not UTF-8 goes in the field NAME_base64."""
    try:
        return {name: None if data is None else data.decode()}
    except UnicodeDecodeError as error:
        return {f"{name}_base64": base64.b64encode(error.object).decode()}


def describe_record(record: Record) -> JSONObject:
    result: JSONObject = {"transaction_id": f"{record.term}.{record.version}", "time": record.time}
    if record.time_bound_ms is not None:
        result["time_bound_ms"] = record.time_bound_ms
    if isinstance(transaction := record.content, Transaction):
        result |= describe_field("principal", transaction.principal)
        result["writes"] = [describe_field("key", write.key) | describe_field("value", write.value) for write in transaction.writes]
    return result


def read_kept_checkpoint(genesis: Genesis, path: Path, position: Position) -> Checkpoint:
    with report_as_usage_error("--checkpoint"):
        data = read_input(path, position)
    return verify_receipt(genesis, data)[1] if data.lstrip().startswith(b"{") else verify_kept_checkpoint(genesis, data)


def run_command(arguments: argparse.Namespace, position: Position) -> JSONObject:
    with report_as_usage_error("--trust"):
        genesis = parse_genesis(read_input(arguments.trust, position))
    kept_paths = [arguments.checkpoint] if arguments.checkpoint else arguments.checkpoints
    all_kept = [read_kept_checkpoint(genesis, path, position) for path in kept_paths]
    kept, link = max(all_kept, key=lambda checkpoint: checkpoint.tree_size, default=None), None
    if arguments.child:
        with report_as_usage_error("--child"):
            child = parse_genesis(read_input(arguments.child, position))
        link = genesis.find_child_link(child)
        require_that(link is not None, "that ledger was not restored from this one")

    if arguments.command == "receipt":
        record, checkpoint = verify_receipt(genesis, read_input(arguments.path, position))
        result: JSONObject = {"signed_version": checkpoint.tree_size}
        if kept:
            check_signers(checkpoint, kept)
            result |= {"kept_version": kept.tree_size, "extends_kept": kept.tree_size in checkpoint.prefix_roots}
        return result | describe_record(record)
    if arguments.command == "consistency" and kept:
        return {"signed_version": verify_consistency(genesis, read_input(arguments.path, position), kept).tree_size}
    position.file = str(arguments.path)
    with report_as_usage_error("LEDGER_DIR"):
        check_ledger_directory(arguments.path)
    rules, cuts = RuleChecker(), CutChecker()
    replay = Replay(genesis, all_kept, link, rules, cuts)
    DirectoryVerifier(replay, position).verify_directory(arguments.path)
    if rules.seen_patterns or cuts.steps or cuts.deleted_versions:
        replay = Replay(genesis, all_kept, link, RuleChecker(rules.seen_patterns), CutChecker(cuts))
        DirectoryVerifier(replay, position).verify_directory(arguments.path)
    signed_version = max(replay.signed_tree.size, kept.tree_size if kept else 0)
    unsigned_kinds = [kind for _, kind in replay.unsigned_leaves][signed_version - replay.signed_tree.size :]
    unsigned_count = unsigned_kinds.count(Kind.TRANSACTION)
    position.file, position.offset, position.version = "", 0, 0
    # A trust.json authenticates restored keys, and that of --child the records that were restored.
    restored_count = genesis.parent.key_count if genesis.parent and not genesis.parent.genesis and not signed_version else 0
    if unsigned_count > restored_count:
        require_that(not arguments.require_signed, f"no signature covers the last {unsigned_count} transactions")
        require_that(
            signed_version > 0 or link is not None or arguments.allow_unsigned,
            f"no signature covers any of the {unsigned_count} transactions; --allow-unsigned checks only their consistency",
        )
    accepted_version, accepted_count, root = replay.tree.size, replay.transaction_count, replay.tree.compute_root()
    if signed_version and not arguments.allow_unsigned:
        accepted_version, accepted_count = signed_version, accepted_count - unsigned_count
        root = kept.root if kept and kept.tree_size == signed_version else replay.signed_tree.compute_root()
    warnings: JSONObject = {}
    if any(parent and not parent.genesis for parent in (genesis.parent, link)):
        warnings["warnings"] = [COPIED_STATE_WARNING]
    discarded: JSONObject = {}
    if link:
        count = unsigned_kinds[max(link.version - signed_version, 0) :].count(Kind.TRANSACTION)
        discarded["discarded"] = {"signed_count": replay.discarded_count - count, "unsigned_count": count}
    return warnings | discarded | {
        "first_version": replay.first_version,
        "accepted_version": accepted_version,
        "accepted_transaction_count": accepted_count,
        "last_version": replay.tree.size,
        "signed_version": signed_version,
        "unsigned_record_count": len(unsigned_kinds),
        "unsigned_transaction_count": unsigned_count,
        "transaction_count": replay.transaction_count,
        "tree_root": root.hex(),
    }


def run_verifier() -> int:
    position = Position(file="")
    try:
        print(json.dumps({"ok": True} | run_command(parse_arguments(), position)))
    except (CheckError, OSError, UsageError) as error:
        print(json.dumps({"ok": False, "error": asdict(position) | {"message": str(error)}}))
        return 2 if isinstance(error, UsageError) else 1
    return 0


if __name__ == "__main__":
    sys.exit(run_verifier())
