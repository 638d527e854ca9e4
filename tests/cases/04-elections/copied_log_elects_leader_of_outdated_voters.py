"""A node that has copied two membership changes is elected by a majority of the voters that preceded both.

Input: voters 1 to 3. Nodes 4 and 5 are added while node 3 is down. Node 3 reboots, and completes its recovery query without a link to
leader 1. Node 2 then loses that link too. Nodes 1, 4 and 5 commit writes, and are paused for some seconds.
Expected: two of five voters elect no leader, and every acknowledged write survives (docs/reference/guarantees.md#fault-model).
Actual: node 3 copies the log of node 2 without its commit index, so Raft still has the voters 1 to 3. Node 2 elects it.
--control or CASE_CONTROL=1 stops node 3 after the membership changes."""
import itertools
import os
import re
import signal
import sys
import time

import harness
from full_disk_with_longest_log_blocks_elections_links import PeerLinks

IS_CONTROL = "--control" in sys.argv or bool(os.environ.get("CASE_CONTROL"))
sys.argv = [argument for argument in sys.argv if argument != "--control"]


def check_behavior():
    cluster = harness.Cluster(3, "--insecure")
    address_flags = {node_id: cluster.reserve_address_flags(node_id) for node_id in (4, 5)}
    links = PeerLinks(cluster)
    links.start_nodes(1, 2, 3)
    cluster.require_ready(1, 2, 3)
    cluster.node_ids += address_flags
    all_pairs = list(itertools.combinations(cluster.node_ids, 2))
    cluster.run_client("member", "transfer-leader", "1")
    cluster.wait_until_signed()
    if not IS_CONTROL:
        cluster.kill_nodes(3)
    for node_id, flags in address_flags.items():
        harness.run_command("member", "add", *flags, "--cluster-dir", cluster.config_directory)
        cluster.start_nodes(node_id)
        harness.run_command("member", "list", "--wait=20s", "--cluster-dir", cluster.config_directory)
    cluster.wait_until_signed()
    if IS_CONTROL:
        cluster.kill_nodes(3)
    cluster.run_client("member", "transfer-leader", "1")
    cluster.wait_until_signed()

    links.allow_only(*(pair for pair in all_pairs if pair != (1, 3)))
    links.start_nodes(3, host="rebooted")
    has_rejoined = harness.wait_until(lambda: cluster.read_log(3).count("msg=rejoined") == 2, 20, 0.01)
    harness.require_setup(has_rejoined, "node 3 completes its recovery query", cluster.read_log(3)[-400:])
    links.allow_only((2, 3), (1, 4), (1, 5), (4, 5))
    acknowledged_ids = {f"row/{index}": cluster.put_value(f"row/{index}", "1") for index in range(10)}
    for node_id in (1, 4, 5):
        cluster.processes[node_id].send_signal(signal.SIGSTOP)
    has_minority_leader = harness.wait_until(lambda: cluster.get_status(3).get("role") == "leader", 6, 0.01)
    time.sleep(1)
    for node_id in (1, 4, 5):
        cluster.processes[node_id].send_signal(signal.SIGCONT)
    links.allow_only(*all_pairs)
    time.sleep(3)

    panics = {node_id: match[0] for node_id in cluster.node_ids if (match := re.search("panic.{0,120}", cluster.read_log(node_id)))}
    exited_ids = [node_id for node_id, process in cluster.processes.items() if process.poll() is not None]
    cluster.start_nodes(*exited_ids)
    cluster.wait_until_ready(*cluster.node_ids, timeout=4)
    write_result = cluster.send_request(2, "PUT", "/v1/kv/probe?timeout=2s", b"1")
    read_statuses = {node_id: cluster.send_request(node_id, "GET", "/v1/kv/row/9?timeout=1s")[0] for node_id in cluster.node_ids}
    passed = not has_minority_leader and not exited_ids and set(read_statuses.values()) == {200}
    return passed, (f"leader of nodes 2 and 3: {has_minority_leader}; exited nodes: {exited_ids} {panics}; statuses of a read of "
                    f"write {acknowledged_ids['row/9']}: {read_statuses}; next write: {write_result}")


harness.run_case(check_behavior, "two of five voters elect no leader, and all nodes return an acknowledged write")
