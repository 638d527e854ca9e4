"""Until an upgrade from release 0.2.0 is finalized, a read by time trusts a record that one slow clock backdated beside a silent voter.

Input: three upgraded nodes at cluster version 2. A key is written, and all nodes are killed. After 12 s two return, one with a clock that is 8 s slow.
The time T is noted, and 2 s later the key is written again. The third node then returns.
CASE_CONTROL=1 finalizes the upgrade first. The case needs LEDGERKV_TEST_PREVIOUS_BINARY, and Linux on x86-64.
Expected: a read as of T returns the first value, or fails with 409 time_uncertain.
Actual: status 200 with the second value, which was sent after T."""
import datetime
import os
import sys
import time

import harness

sys.path.insert(0, "tests/cases/01-store")
from slow_clock_backdates_records_clock import set_clock_offset


def check_behavior() -> tuple[bool, str]:
    current_binary, previous_binary = sys.argv[1], os.environ.get("LEDGERKV_TEST_PREVIOUS_BINARY")
    harness.require_setup(previous_binary, "LEDGERKV_TEST_PREVIOUS_BINARY names release 0.2.0", None)
    sys.argv[1] = str(previous_binary)
    cluster = harness.start_cluster(3, "--insecure")
    sys.argv[1] = current_binary
    for node_id in cluster.node_ids:
        cluster.stop_nodes(node_id)
        cluster.start_nodes(node_id)
        cluster.require_ready(*cluster.node_ids)
    if os.environ.get("CASE_CONTROL") == "1":
        cluster.run_client("upgrade", "finalize")
    cluster.put_value("container", "first")
    cluster.kill_nodes()
    time.sleep(12)
    cluster.start_nodes(2)
    set_clock_offset(cluster.processes[2].pid, -8)
    cluster.start_nodes(1)
    cluster.require_ready(1, 2)
    as_of = datetime.datetime.now(datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
    time.sleep(2)
    is_committed = harness.wait_until(lambda: cluster.send_request(1, "PUT", "/v1/kv/container", "second")[0] == 200, 40)
    harness.require_setup(is_committed, "a write commits on two nodes", cluster.read_diagnostics(1)[-400:])
    cluster.start_nodes(3)
    cluster.require_ready(*cluster.node_ids)
    time.sleep(2)
    status, content = cluster.send_request(1, "GET", f"/v1/kv/container?as_of={as_of}")
    harness.require_setup(status in (200, 409), "status 200 or 409 for the read", f"{status} {content}")
    return content.get("value") != "second", f"the read as of {as_of} gets {status} {content}"


harness.run_case(check_behavior, "the first value, or status 409")
