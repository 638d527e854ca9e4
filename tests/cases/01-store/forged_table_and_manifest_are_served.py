"""A node serves a row that was forged, together with the MANIFEST, while the node was stopped.

Input: three nodes. Node 2 stops. In one of its tables, the term of a row is raised, with valid checksums, tags and hash tree, and the same
state digest. The hash of the tables is removed from the MANIFEST, as in one of an earlier release. Node 2 starts and gets linearizable reads of that key.
Expected: the committed transaction ID, or an error.
Actual: the altered transaction ID, until the voters next compare their states.
CASE_CONTROL=1 leaves the MANIFEST unchanged."""
import hashlib
import io
import os
import pathlib
import struct
import time

import harness
from forged_row_is_served_until_comparison import compute_checksum, raise_term

PRIMES = 0x9E3779B185EBCA87, 0xC2B2AE3D27D4EB4F, 0x165667B19E3779F9, 0x85EBCA77C2B2AE63, 0x27D4EB2F165667C5
MASK = (1 << 64) - 1
TIER_COUNT = 6
DIGEST_BYTES, GROUP_BYTES, DIRECTORY_ENTRY_BYTES = 12, 32 * 12, 20


def rotate_left(value, bit_count):
    return (value << bit_count | (value & MASK) >> 64 - bit_count) & MASK


def mix_lane(state, lane):
    return rotate_left(state + lane * PRIMES[1], 31) * PRIMES[0] & MASK


def compute_xxh64(content):
    state, offset = PRIMES[4], len(content) // 32 * 32
    if offset:
        states = [PRIMES[0] + PRIMES[1], PRIMES[1], 0, -PRIMES[0]]
        for lanes in struct.iter_unpack("<4Q", content[:offset]):
            states = list(map(mix_lane, states, lanes))
        state = sum(map(rotate_left, states, (1, 7, 12, 18)))
        for lane in states:
            state = (state ^ mix_lane(0, lane)) * PRIMES[0] + PRIMES[3]
    state += len(content)
    while offset + 8 <= len(content):
        state = rotate_left(state ^ mix_lane(0, *struct.unpack_from("<Q", content, offset)), 27) * PRIMES[0] + PRIMES[3]
        offset += 8
    if offset + 4 <= len(content):
        state = rotate_left(state ^ struct.unpack_from("<I", content, offset)[0] * PRIMES[0], 23) * PRIMES[1] + PRIMES[2]
        offset += 4
    for byte in content[offset:]:
        state = rotate_left(state ^ byte * PRIMES[4], 11) * PRIMES[0]
    for shift, prime in (33, PRIMES[1]), (29, PRIMES[2]), (32, 1):
        state &= MASK
        state = (state ^ state >> shift) * prime
    return struct.pack("<Q", state)


def compute_digest(content):
    return hashlib.sha256(content).digest()[:DIGEST_BYTES]


def rewrite_hash_tree(path, original, block_start, block_end):
    """Replaces the digests between one altered block and the root. original is the table before that edit."""
    table = bytearray(path.read_bytes())
    old_digest, new_digest = (compute_digest(hashlib.sha256(content[block_start:block_end]).digest() + struct.pack("<Q", block_start))
                              for content in (original, table))
    harness.require_setup(old_digest in table, "the digest of the altered block", "none")
    table = table.replace(old_digest, new_digest)
    root_offset = len(table) - 90 - 25
    block_count, = struct.unpack_from("<Q", table, root_offset)
    directory_offset = root_offset - (block_count + 31) // 32 * DIRECTORY_ENTRY_BYTES
    digests = table[directory_offset - block_count * DIGEST_BYTES:directory_offset]
    for index, entry_offset in enumerate(range(directory_offset, root_offset, DIRECTORY_ENTRY_BYTES)):
        table[entry_offset + 8:entry_offset + DIRECTORY_ENTRY_BYTES] = compute_digest(digests[index * GROUP_BYTES:(index + 1) * GROUP_BYTES])
    table[root_offset + 8:root_offset + 20] = compute_digest(table[directory_offset:root_offset])
    table[root_offset + 21:root_offset + 25] = compute_checksum(table[root_offset:root_offset + 21])
    with open(path, "r+b") as file:
        file.write(table)


def remove_tables_hash(path):
    content = path.read_bytes()[:-8]
    stream = io.BytesIO(content)

    def read_uvarint():
        byte = stream.read(1)[0]
        return byte if byte < 128 else byte - 128 + (read_uvarint() << 7)

    def skip_run():
        for _ in range([read_uvarint() for _ in range(4)][-1]):
            read_uvarint()
            stream.read(read_uvarint())
            stream.read(read_uvarint())

    stream.read(1)
    read_uvarint()
    for _ in range(TIER_COUNT):
        stream.read(read_uvarint())
        skip_run()
        for _ in range(read_uvarint()):
            skip_run()
    hash_offset = stream.tell()
    read_uvarint()
    content = content[:hash_offset] + b"\0" + stream.read()
    path.write_bytes(content + compute_xxh64(content))


def remove_all_hashes(data_directory: pathlib.Path) -> None:
    """Leaves the store of a stopped node as release 0.2.0-dev writes it, without any hash of a table or a delta."""
    remove_tables_hash(data_directory / "store/MANIFEST")
    for path in data_directory.glob("snapshots/HASHES-*"):
        path.unlink()


def check_behavior():
    cluster = harness.start_cluster(3, "--insecure", "--snapshot-interval=20")
    cluster.wait_until_signed()
    time.sleep(3)
    value = os.urandom(140 << 10)
    transaction_id = cluster.send_request(1, "PUT", "/v1/kv/container", value)[1]["transaction_id"]
    for index in range(30):
        cluster.put_value("document", str(index))
    cluster.wait_until_signed()
    time.sleep(2)
    cluster.stop_nodes(2)
    rewrite_hash_tree(*raise_term(cluster.get_data_directory(2), transaction_id, value))
    if not os.environ.get("CASE_CONTROL"):
        remove_tables_hash(cluster.get_data_directory(2) / "store/MANIFEST")
    cluster.start_nodes(2)
    cluster.require_ready(2)
    answers = []
    for _ in range(10):
        answers.append(cluster.send_request(2, "GET", "/v1/kv/container?timeout=2s")[1].get("transaction_id"))
        time.sleep(0.5)
    harness.require_setup(any(answers), "an answer of node 2", answers)
    return set(answers) <= {transaction_id, None}, f"the write has ID {transaction_id}; node 2 answers {answers}"


if __name__ == "__main__":
    harness.run_case(check_behavior, "node 2 never returns the altered row")
