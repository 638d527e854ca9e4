"""Input: an addition is pending in an outbox of the current Python client, and in a disk image of it.
Each copy sends it to a node of release 0.2.0-dev, as a principal of its own.
Expected: the addition executes once, and the second copy stops with outbox_copied.
Actual: it executes twice, because that node neither claims the entry nor searches the other principals.

The case needs LEDGERKV_TEST_VERSION_2_BINARY. With CASE_CONTROL=1 both copies send as one principal."""
import os
import sys

from earlier_client_repeats_outbox_entry import check_copies
from harness import require_setup, run_case


def check_earlier_node():
    sys.argv[1] = os.environ.get("LEDGERKV_TEST_VERSION_2_BINARY")
    require_setup(sys.argv[1], "LEDGERKV_TEST_VERSION_2_BINARY", "it is unset")
    return check_copies("python")


run_case(check_earlier_node, "the counter is 1")
