"""A node returns records of another history from an archive that has lost the chunk between two histories.

Input: as in combined_archive_answers_with_other_history, but the archive has no chunk with version 256, and the other history precedes that gap.
Expected: the node's own record, or an error ("Authentic records" in docs/reference/guarantees.md).
Actual: the chunks before the gap are accepted on their attestations, which the same keys have signed.
CASE_CONTROL=1 replaces nothing."""
import harness
from combined_archive_answers_with_other_history import check_behavior

harness.run_case(lambda: check_behavior(lost_version=256), "node 1 returns its own record or an error")
