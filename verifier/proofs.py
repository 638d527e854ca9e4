"""Receipts and consistency proofs."""

from dataclasses import replace

from codec import JSONObject, check_fields, decode_base64, decode_hash, parse_json, require_equal, require_range, require_that
from genesis import Genesis
from merkle import compute_consistency_roots, compute_inclusion_root, compute_prefix_roots, hash_leaf
from records import Kind, Record, decode_record
from trust import Checkpoint, check_no_fork, check_signers, parse_stated_root, verify_checkpoint

PROOF_FORMAT_VERSION = 1


def _open_proof(genesis: Genesis, data: bytes, field_types: dict[str, type]) -> tuple[JSONObject, Checkpoint]:
    common_types: dict[str, type] = {"format_version": int, "checkpoint": str, "chain": list}
    fields = check_fields(parse_json(data), common_types | field_types, optional=["chain"])
    require_equal("format_version", fields["format_version"], PROOF_FORMAT_VERSION)
    return fields, verify_checkpoint(genesis, fields["checkpoint"], fields.get("chain", []))


def verify_receipt(genesis: Genesis, data: bytes) -> tuple[Record, Checkpoint]:
    fields, checkpoint = _open_proof(genesis, data, {"transaction_id": str, "record": str, "inclusion_proof": list})
    body = decode_base64("record", fields["record"])
    record = decode_record(body)
    require_equal("transaction_id", fields["transaction_id"], f"{record.term}.{record.version}")
    require_range("the record's version", record.version, 1, checkpoint.tree_size)
    proof = [decode_hash("a hash of inclusion_proof", text) for text in fields["inclusion_proof"]]
    root = compute_inclusion_root(hash_leaf(body), record.version - 1, checkpoint.tree_size, proof)
    require_equal("the root of inclusion_proof", root, checkpoint.root)
    checkpoint = replace(
        checkpoint, prefix_roots=compute_prefix_roots(hash_leaf(body), record.version - 1, checkpoint.tree_size, proof)
    )
    if record.kind == Kind.CHECKPOINT and isinstance(record.content, bytes):
        checkpoint.signed_roots.append(parse_stated_root(record.content))
    check_no_fork(checkpoint)
    return record, checkpoint


def verify_consistency(genesis: Genesis, data: bytes, kept: Checkpoint) -> Checkpoint:
    fields, checkpoint = _open_proof(genesis, data, {"from_version": int, "consistency_proof": list})
    require_equal("from_version", fields["from_version"], kept.tree_size)
    require_that(
        checkpoint.tree_size >= kept.tree_size,
        f"the ledger was truncated: tree size {checkpoint.tree_size}, kept tree size {kept.tree_size}",
    )
    check_signers(checkpoint, kept)
    proof = [decode_hash("a hash of consistency_proof", text) for text in fields["consistency_proof"]]
    old_root, new_root = compute_consistency_roots(kept.root, kept.tree_size, checkpoint.tree_size, proof)
    require_equal("the old root of consistency_proof", old_root, kept.root)
    require_equal("the new root of consistency_proof", new_root, checkpoint.root)
    return checkpoint
