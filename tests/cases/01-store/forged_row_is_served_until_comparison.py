"""K13. A node serves a row that was altered with a valid checksum and tag, until it next compares its state with the voters.

Input: three nodes. In a delta of node 2, the term of one row is raised, with a valid checksum, a valid block tag and the
same state digest. Node 2 then gets one linearizable read of that key per second.
Expected: the committed transaction ID, or an error.
Actual: the altered transaction ID.
CASE_CONTROL=1 leaves the delta unchanged."""
import os
import time

import harness

CRC_TABLE = []
for entry in range(256):
    for _ in range(8):
        entry = entry >> 1 ^ (0x82F63B78 if entry & 1 else 0)
    CRC_TABLE.append(entry)


def compute_checksum(content):
    checksum = 0xFFFFFFFF
    for byte in content:
        checksum = checksum >> 8 ^ CRC_TABLE[(checksum ^ byte) & 0xFF]
    return (checksum ^ 0xFFFFFFFF).to_bytes(4, "little")


def compute_tag(table, block_offset, checksum_offset):
    """Returns the low half of the XXH64 of the table's ID, the block's offset and its checksum."""
    primes = 0x9E3779B185EBCA87, 0xC2B2AE3D27D4EB4F, 0x165667B19E3779F9, 0x85EBCA77C2B2AE63, 0x27D4EB2F165667C5

    def rotate_left(value, bit_count):
        value %= 1 << 64
        return (value << bit_count | value >> 64 - bit_count) % (1 << 64)

    state = primes[4] + 20
    for lane in int.from_bytes(table[-90:-82], "little"), block_offset:
        state = rotate_left(state ^ rotate_left(lane * primes[1], 31) * primes[0], 27) * primes[0] + primes[3]
    state = rotate_left(state ^ int.from_bytes(table[checksum_offset:checksum_offset + 4], "little") * primes[0], 23) * primes[1] + primes[2]
    for shift, prime in (33, primes[1]), (29, primes[2]), (32, 1):
        state %= 1 << 64
        state = (state ^ state >> shift) * prime
    return (state % (1 << 32)).to_bytes(4, "little")


def raise_term(data_directory, transaction_id, value):
    """The row exceeds a page, so it ends its block, which an encoding byte and a CRC-32C follow.

    Returns the path of the table, its earlier content, and the start and end offsets of the block."""
    row = bytes(map(int, transaction_id.split("."))) + value
    path = next((path for path in data_directory.glob("snapshots/*.delta") if row in path.read_bytes()), None)
    harness.require_setup(path, "a delta with the row", "none")
    original = path.read_bytes()
    table = bytearray(original)
    offset = table.index(row)
    checksum_offset = offset + len(row) + 1
    start = next(start for start in [offset - offset % 4096, *range(offset, -1, -1)] if compute_checksum(table[start:checksum_offset]) == table[checksum_offset:checksum_offset + 4])
    tag_range = slice(checksum_offset + 4, checksum_offset + 8)
    has_tag = table[tag_range] == compute_tag(table, start, checksum_offset)
    table[offset] += 1
    table[checksum_offset:checksum_offset + 4] = compute_checksum(table[start:checksum_offset])
    if has_tag:
        table[tag_range] = compute_tag(table, start, checksum_offset)
    with open(path, "r+b") as file:
        file.write(table)
    return path, original, start, checksum_offset + 4


def check_behavior():
    cluster = harness.start_cluster(3, "--insecure", "--snapshot-interval=20")
    cluster.wait_until_signed()
    time.sleep(3)
    value = os.urandom(140 << 10)
    transaction_id = cluster.send_request(1, "PUT", "/v1/kv/container", value)[1]["transaction_id"]
    for index in range(50):
        cluster.put_value("document", str(index))
    cluster.wait_until_signed()
    time.sleep(2)
    if not os.environ.get("CASE_CONTROL"):
        raise_term(cluster.get_data_directory(2), transaction_id, value)
    answers = []
    for _ in range(10):
        answers.append(cluster.send_request(2, "GET", "/v1/kv/container?timeout=2s")[1].get("transaction_id"))
        time.sleep(1)
    harness.require_setup(any(answers), "an answer of node 2", answers)
    return set(answers) <= {transaction_id, None}, f"the write has ID {transaction_id}; node 2 answers {answers}"


if __name__ == "__main__":
    harness.run_case(check_behavior, "node 2 never returns the altered row")
