"""Two altered bytes in a snapshot manifest that still parses prevent the drop of an unreadable WAL segment, and writes stop.

Input: as in unreadable_segment_beside_damaged_delta_stops_writes, but the deltas are intact. Two digits of state_digest in the oldest manifest of node 1 are replaced.
Expected: a write commits, since a majority is connected (docs/reference/guarantees.md#fault-model).
Actual: the manifest fails the verification of the store. Node 1 closes its replica and waits for node 2, so no write commits.
The case needs strace. CASE_CONTROL=1 replaces one digit."""
import re

import harness
from unreadable_segment_beside_damaged_delta_stops_writes import IS_CONTROL, check_writes


def alter_manifest(snapshot_directory):
    path = min(snapshot_directory.glob("*.manifest"))
    content = bytearray(path.read_bytes())
    digest_offset = re.search(rb'"state_digest":\s*"', content).end()
    for offset in range(digest_offset, digest_offset + (1 if IS_CONTROL else 2)):
        content[offset] = ord("1" if content[offset] == ord("0") else "0")
    path.write_bytes(content)


harness.run_case(lambda: check_writes(alter_manifest), "two connected nodes of three accept a write")
