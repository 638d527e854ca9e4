"""Input: that of relaying_node_ignores_pin_without_certificate, but the leader and the relay run 0.2.0-dev.
Expected: 403 or 503.
Actual: the write commits as "gates". The relay does not supply the principals, so the relaying node does not learn of the pin.

With CASE_CONTROL=1 no link is cut. The case needs LEDGERKV_TEST_VERSION_2_BINARY."""
import os

from harness import require_setup, run_case
from relaying_node_ignores_pin_without_certificate import pin_by_hash
from relaying_node_ignores_pinned_certificate import check_write


def check_mixed_cluster():
    peer_binary = os.environ.get("LEDGERKV_TEST_VERSION_2_BINARY")
    require_setup(peer_binary, "LEDGERKV_TEST_VERSION_2_BINARY", None)
    return check_write(pin_by_hash, peer_binary)


run_case(check_mixed_cluster, "status 403 or 503")
