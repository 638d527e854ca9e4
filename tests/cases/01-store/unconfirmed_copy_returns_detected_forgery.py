"""A node detects a forged table, and serves its row after a catch-up from a peer that has copied the forged delta.

Input: node 1 of three is down, and node 3 is behind the WAL of node 2. A table of the running node 2 is rewritten with valid checksums, tags
and hash tree. Node 3 starts and copies the delta that links to that table before any read of the row.
Expected: the committed transaction ID, or an error (docs/internals/storage-faults.md#comparing-the-state).
Actual: node 2 detects the edit, catches up from node 3 with its own delta, and answers with the altered transaction ID.
CASE_CONTROL=1 leaves the hash tree unchanged, so that the delta fails its verification."""
import harness
from detected_forgery_is_served_after_repair import EXPECTED, check_behavior

harness.run_case(lambda: check_behavior("copied"), EXPECTED)
