#!/usr/bin/env python3
"""audit compare --archive says "ok" for an altered chunk that one node has attested, and states that the other voters attest its records.

Input: three nodes archive several chunks, and stop. The operator of node 3 changes a value in the first archived chunk, signs an attestation
of the new bytes with the key of node 3 alone, and deletes the attestations of nodes 1 and 2 for that chunk. The other chunks stay as they are.
CASE_CONTROL=1 keeps those two attestations.
Expected: exit status 1. The later chunks that nodes 1 and 2 have attested state another root for these records.
Actual: exit status 0, with "node 1 attests the records of the 1 chunks ... only through a later chunk". Release 0.3.0 exits with status 1."""
import base64
import hashlib
import os
import re

from harness import create_directory, replace_chunk_value, require_setup, run_case, run_command, start_cluster, wait_until

FIELD_PRIME = 2**255 - 19
GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
CURVE_D = -121665 * pow(121666, -1, FIELD_PRIME)
GENERATOR = (15112221349535400772501151409588531511454012693041857206046113283949847762202, 4 * pow(5, -1, FIELD_PRIME) % FIELD_PRIME)


def add_points(left, right):
    product = CURVE_D * left[0] * right[0] * left[1] * right[1] % FIELD_PRIME
    return ((left[0] * right[1] + right[0] * left[1]) * pow(1 + product, -1, FIELD_PRIME) % FIELD_PRIME,
            (left[1] * right[1] + left[0] * right[0]) * pow(1 - product, -1, FIELD_PRIME) % FIELD_PRIME)


def encode_generator_multiple(scalar):
    point = (0, 1)
    for bit in bin(scalar)[2:]:
        point = add_points(point, point)
        if bit == "1":
            point = add_points(point, GENERATOR)
    return (point[1] | (point[0] & 1) << 255).to_bytes(32, "little")


def sign_ed25519(seed, message):
    def hash_to_scalar(content):
        return int.from_bytes(hashlib.sha512(content).digest(), "little") % GROUP_ORDER

    digest = hashlib.sha512(seed).digest()
    secret, nonce = int.from_bytes(digest[:32], "little") & (1 << 254) - 8 | 1 << 254, hash_to_scalar(digest[32:] + message)
    commitment = encode_generator_multiple(nonce)
    return commitment + ((nonce + hash_to_scalar(commitment + encode_generator_multiple(secret) + message) * secret) % GROUP_ORDER).to_bytes(32, "little")


def replace_attestation(path, chunk_content, signer_key):
    """Takes a chunk of one segment, whose size is unchanged."""
    _, _, key_name, key_hash, encoded_seed = signer_key.strip().split("+", 4)
    chunk_hash = base64.b64encode(hashlib.sha256(chunk_content).digest()).decode()
    text = "\n".join([*path.read_text().splitlines()[:4], chunk_hash, chunk_hash, ""])
    signature = bytes.fromhex(key_hash) + sign_ed25519(base64.b64decode(encoded_seed)[1:], text.encode())
    path.unlink()
    path.write_text(f"{text}\n\u2014 {key_name} {base64.b64encode(signature).decode()}\n", encoding="utf-8")


def check_behavior():
    archive_directory = create_directory("archive")
    cluster = start_cluster(3, "--insecure", "--chunk-size=16KiB", "--archive", archive_directory)
    cluster.put_value("container/C1", "held by A")
    cluster.import_rows("row", 600)
    cluster.wait_until_signed()
    compare = ["audit", "compare", "--archive", archive_directory, *cluster.get_trust_flags()]
    prefix = archive_directory / cluster.get_ledger_id()
    require_setup(wait_until(lambda: len(list(prefix.glob("attestations/**/*.node-*"))) >= 3 * 4, 30), "attestations of four chunks", None)
    require_setup(wait_until(lambda: run_command(*compare, check=False).returncode == 0, 30), "exit status 0 for the intact archive", "exit status 1")
    cluster.stop_nodes()
    chunk = sorted(prefix.glob("ledger/**/*.chunk"))[0]
    chunk.chmod(0o600)
    replace_chunk_value(chunk, b"held by A", b"held by B")
    attestations = sorted(prefix.glob(f"attestations/**/{re.findall('[0-9]+', chunk.name)[1]}.node-*"))
    require_setup(len(attestations) == 3, "three attestations of the first chunk", attestations)
    replace_attestation(attestations[2], chunk.read_bytes(), (cluster.get_node_directory(3) / "signing.key").read_text())
    if os.environ.get("CASE_CONTROL") != "1":
        for attestation in attestations[:2]:
            attestation.unlink()
    result = run_command(*compare, check=False)
    return result.returncode == 1, f"exit status {result.returncode} with {result.stdout + result.stderr!r}"


run_case(check_behavior, "exit status 1")
