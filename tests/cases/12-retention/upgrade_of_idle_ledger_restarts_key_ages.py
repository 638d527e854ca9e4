#!/usr/bin/env python3
"""The upgrade from release 0.3.0 discards the part of each key's age that follows the ledger's last record.

Input: three nodes of release 0.3.0 have a policy of 30 s. A key is put, and nothing else is written. At an age of 22 s the nodes are upgraded
node by node. CASE_CONTROL=1 writes another key twice a second meanwhile. The case needs LEDGERKV_TEST_RELEASE_0_3_0_BINARY.
Expected: the key is absent at an age of 40 s. A majority runs throughout, and every clock is correct.
Actual: it stays for 30 s from the upgrade."""
import os
import sys
import time

from harness import require_setup, run_case, start_cluster, wait_until


def check_behavior():
    current_binary, previous_binary = sys.argv[1], os.environ.get("LEDGERKV_TEST_RELEASE_0_3_0_BINARY")
    require_setup(previous_binary, "LEDGERKV_TEST_RELEASE_0_3_0_BINARY names release 0.3.0", None)
    sys.argv[1] = previous_binary
    cluster = start_cluster(3, "--insecure")
    cluster.run_client("retention", "set", "event/", "30s", "--confirm", "event/")
    has_no_backlog = wait_until(lambda: not cluster.send_request(1, "GET", "/v1/retention")[1]["policies"][0]["has_backlog"], 20)
    require_setup(has_no_backlog, "the backlog of an empty prefix ends within 20 s", "has_backlog is true")
    cluster.put_value("event/1", "handoff")
    put_time = time.monotonic()
    while time.monotonic() - put_time < 22:
        time.sleep(0.5)
        if os.environ.get("CASE_CONTROL") == "1":
            cluster.put_value("other", "1")
    sys.argv[1], leader_id = current_binary, cluster.get_status()["leader_id"]
    for node_id in sorted(cluster.node_ids, key=lambda node_id: node_id == leader_id):  # The leader is last.
        cluster.stop_nodes(node_id)
        cluster.start_nodes(node_id)
        cluster.require_ready(*cluster.node_ids)
    is_absent = wait_until(lambda: cluster.get_value("event/1") is None, 40)
    age_seconds = time.monotonic() - put_time
    return is_absent and age_seconds < 40, f"the key is {'absent' if is_absent else 'present'} at an age of {age_seconds:.1f} s"


run_case(check_behavior, "the key is absent at an age of 40 s")
