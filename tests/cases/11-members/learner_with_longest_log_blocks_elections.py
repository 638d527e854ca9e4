"""A learner that holds its own uncommitted promotion stops an intact majority from electing a leader.

Input: three voters with links of 50 ms, and learner 4 near leader 1. All nodes lose power when the handover that promotes node 4
has reached only that node. Node 1 stays down. The operator runs "rejoin --confirm-no-disk-restored".
Expected: nodes 2, 3 and 4, whose disks are intact, accept writes (docs/operations/rejoin.md#resuming-without-the-missing-nodes).
Actual: nodes 2 and 3 adopt the end of node 4's log as their minimum vote position. Node 4 is still a learner in Raft, so it does not
campaign, and its open replica answers no log request. Lowering the position needs an answer from node 1.
--control or CASE_CONTROL=1 delays the power loss until the promotion is complete."""
import os
import pathlib
import sys
import time

import harness

sys.path.append(str(pathlib.Path(__file__).resolve().parents[1] / "04-elections"))
from full_disk_with_longest_log_blocks_elections_links import PeerLinks

IS_CONTROL = "--control" in sys.argv or bool(os.environ.get("CASE_CONTROL"))
sys.argv = [argument for argument in sys.argv if argument != "--control"]


def check_behavior():
    cluster = harness.Cluster(3, "--insecure")
    links = PeerLinks(cluster)
    links.delay_seconds.update({(sender_id, receiver_id): 0.05 for sender_id in cluster.node_ids for receiver_id in cluster.node_ids})
    links.start_nodes(1, 2, 3)
    cluster.require_ready(1, 2, 3)
    cluster.run_client("member", "transfer-leader", "1")
    cluster.put_value("container", "held by A")
    directory_flags = ["--cluster-dir", cluster.config_directory]
    harness.run_command("member", "add", *directory_flags, *cluster.reserve_address_flags(4))
    cluster.wait_until_signed()

    # The leader rewrites this file when it logs the handover.
    members_path = cluster.get_node_directory(1) / "members.json"
    previous_content = members_path.read_text()
    cluster.start_nodes(4)
    has_handover = harness.wait_until(lambda: members_path.read_text() != previous_content, 20, 0.001)
    harness.require_setup(has_handover, "node 1 logs the handover", cluster.get_status(4))
    learner_path = cluster.get_node_directory(4) / "members.json"
    has_handover = harness.wait_until(lambda: learner_path.read_text() == members_path.read_text(), 1, 0.001)
    harness.require_setup(has_handover, "node 4 logs the handover", learner_path.read_text())
    if IS_CONTROL:
        harness.run_command("member", "list", "--wait=20s", *directory_flags)
        time.sleep(0.5)
    links.allow_only()  # The messages in transit are lost with the power.
    cluster.kill_nodes()

    cluster.start_nodes(2, 3, 4, host="rebooted")
    time.sleep(3)
    result = cluster.run_client("rejoin", "--confirm-no-disk-restored", check=False, kill_after=20)
    if harness.wait_until(lambda: cluster.send_request(2, "PUT", "/v1/kv/probe?timeout=1s", b"1")[0] == 200, 20, 0.5):
        content = cluster.send_request(2, "GET", "/v1/kv/container")[1]
        return content.get("value") == "held by A", f"a write commits, and a read returns {content}"
    details = {node_id: cluster.get_status(node_id).get("detail") for node_id in (2, 3, 4)}
    return False, f"rejoin prints {result.stdout} and has {harness.format_result(result)}; no write commits in 20 s more; status: {details}"


harness.run_case(check_behavior, "the confirmed majority accepts a write")
