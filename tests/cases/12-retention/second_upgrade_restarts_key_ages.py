#!/usr/bin/env python3
"""After a return to release 0.3.0, the next upgrade resets the age of every key that was put in between.

Input: three nodes of this release have a policy of 30 s, and write the time evidence. They go back to release 0.3.0 node by node, and a key is put.
At an age of 22 s they are upgraded again, node by node. CASE_CONTROL=1 starts with release 0.3.0, so that the upgrade is the first.
The case needs LEDGERKV_TEST_RELEASE_0_3_0_BINARY.
Expected: the key is absent at an age of 40 s.
Actual: it stays for 30 s from the upgrade."""
import os
import sys
import time

from harness import require_setup, run_case, start_cluster, wait_until

DURATION_SECONDS = 30


def check_behavior():
    current_binary, previous_binary = sys.argv[1], os.environ.get("LEDGERKV_TEST_RELEASE_0_3_0_BINARY")
    require_setup(previous_binary, "LEDGERKV_TEST_RELEASE_0_3_0_BINARY names release 0.3.0", None)
    sys.argv[1] = previous_binary if os.environ.get("CASE_CONTROL") == "1" else current_binary
    cluster = start_cluster(3, "--insecure")

    def restart_nodes(binary):
        sys.argv[1] = binary
        for node_id in cluster.node_ids:
            cluster.stop_nodes(node_id)
            cluster.start_nodes(node_id)
            cluster.require_ready(*cluster.node_ids)

    cluster.run_client("retention", "set", "event/", f"{DURATION_SECONDS}s", "--confirm", "event/")
    has_no_backlog = wait_until(lambda: not cluster.send_request(1, "GET", "/v1/retention")[1]["policies"][0]["has_backlog"], 20)
    require_setup(has_no_backlog, "the backlog of an empty prefix ends within 20 s", "has_backlog is true")
    restart_nodes(previous_binary)
    cluster.put_value("event/1", "handoff")
    put_time = time.monotonic()
    while time.monotonic() - put_time < 22:
        time.sleep(0.5)
        cluster.put_value("other", "1")
    restart_nodes(current_binary)
    require_setup(cluster.get_value("event/1"), "the key exists after the upgrade", None)
    is_absent = wait_until(lambda: cluster.get_value("event/1") is None, 40)
    age_seconds = time.monotonic() - put_time
    return is_absent and age_seconds < 40, f"the key is {'absent' if is_absent else 'present'} at an age of {age_seconds:.1f} s"


run_case(check_behavior, "the key is absent at an age of 40 s")
