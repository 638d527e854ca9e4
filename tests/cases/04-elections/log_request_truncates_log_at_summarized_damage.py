"""A log request that meets harmless damage in an old WAL segment turns its source into a lost disk, and writes stop.

Input: five nodes. Node 3 is down during 6 MB of writes, so its peers retain summarized segments. One byte of such a segment of node 1 is inverted.
Node 3 reboots without a link to leader 5. Nodes 4 and 5 then fail, while node 2 is paused for 4 s.
Expected: node 1 drops the segment, whose entries its store holds (docs/reference/guarantees.md#storage-faults), and nodes 1 to 3 accept writes.
Actual: node 1 reads the segment for the log request of node 3, ends its log at the damage, and waits for nodes 4 and 5 as a lost disk.
--control or CASE_CONTROL=1 restarts node 3 without a reboot, so that it sends no log request and a leader reads the damaged segment."""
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
PAUSE_SECONDS = 4


def check_behavior():
    cluster = harness.Cluster(5, "--insecure", "--snapshot-interval=10")
    links = PeerLinks(cluster)
    links.start_nodes(*cluster.node_ids)
    cluster.require_ready(*cluster.node_ids)
    cluster.wait_until_signed()
    cluster.stop_nodes(3)
    for _ in range(60):
        cluster.put_value("document", "v" * 100_000)
    cluster.wait_until_signed()
    # The restart empties the cache of entries. The damage follows the scrub of that start.
    cluster.stop_nodes(1)
    links.start_nodes(1)
    cluster.require_ready(1)
    time.sleep(8)
    summary_paths = sorted(cluster.get_data_directory(1).glob("wal/*.summary"))
    harness.require_setup(summary_paths, "a summarized segment", os.listdir(cluster.get_data_directory(1) / "wal"))
    harness.invert_byte(summary_paths[0].with_suffix(""), 300_000)
    cluster.run_client("member", "transfer-leader", "5")
    cluster.wait_until_signed()

    links.allow_only(*(pair for pair in itertools.combinations(cluster.node_ids, 2) if pair != (3, 5)))
    links.start_nodes(3, host="a" if IS_CONTROL else "rebooted")
    has_rejoined = harness.wait_until(lambda: cluster.read_log(3).count("msg=rejoined") == (1 if IS_CONTROL else 2), 20)
    harness.require_setup(has_rejoined, "node 3 completes its recovery query", cluster.read_log(3)[-400:])
    time.sleep(1)
    harness.require_setup("corrupt" not in cluster.read_log(1), "node 1 has not read the damage yet", cluster.read_diagnostics(1)[-400:])
    cluster.processes[2].send_signal(signal.SIGSTOP)
    cluster.kill_nodes(4, 5)
    time.sleep(PAUSE_SECONDS)
    cluster.processes[2].send_signal(signal.SIGCONT)

    has_committed = harness.wait_until(lambda: cluster.send_request(2, "PUT", "/v1/kv/probe?timeout=1s", b"1")[0] == 200, 40, 0.5)
    messages = re.findall(r'msg=("[^"]*"|\w+).*corrupt', cluster.read_log(1))
    return has_committed, f"a write commits within 40 s: {has_committed}; node 1 logs {messages}, and reports: {cluster.get_status(1).get('detail')}"


harness.run_case(check_behavior, "three connected nodes with every committed entry accept a write")
