"""Input: that of reassigned_certificate_duplicates_write, with nodes and commands of release 0.2.0-dev and the current Python client.
Expected: each counter is 1.
Actual: each is 2, because those nodes ignore the header Ledger-Principal.

The case needs LEDGERKV_TEST_VERSION_2_BINARY. CASE_CONTROL=1 changes no principal."""
import os
import sys

from harness import require_setup, run_case
from reassigned_certificate_duplicates_write import check_counters


def check_earlier_node():
    sys.argv[1] = os.environ.get("LEDGERKV_TEST_VERSION_2_BINARY")
    require_setup(sys.argv[1], "LEDGERKV_TEST_VERSION_2_BINARY", "it is unset")
    return check_counters()


run_case(check_earlier_node, "every counter is 1")
