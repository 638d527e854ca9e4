"""Input: an addition is pending in an outbox of the Python client of release 0.2.0-dev, and in a disk image of it.
The original sends it and 1,100 more entries to a current node. The image then sends it as another principal.
Expected: the addition executes once, and the image stops with outbox_copied.
Actual: it executes twice, because its claim has expired, and that client asks for no search among the principals.

The case needs commit 1ef112a in the checkout's history. With CASE_CONTROL=1 both copies send as one principal."""
from earlier_client_repeats_outbox_entry import check_earlier_client
from harness import run_case

run_case(lambda: check_earlier_client(later_entry_count=1100), "the counter is 1")
