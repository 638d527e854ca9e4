"""On an overloaded link with one long queue for all peer connections, a connected majority commits nothing for long periods.

Input: two of five nodes are down. 100 clients write values of 2 kB with a timeout of 3 s. Then the kernel limits all peer traffic together to 40 kB/s, with a queue of 100 kB.
Expected: most writes time out, but the committed version keeps rising.
Actual: heartbeats and handshakes wait in that queue. Elections follow, and each new leader sends the uncommitted entries again.

With CASE_CONTROL=1 the limit is 40 MB/s. The case needs root, ip and tc, and runs in a private network namespace.
"""
import os
import subprocess
import sys
import threading
import time

import harness


def run_network_command(command):
    result = subprocess.run(command.split(), capture_output=True, text=True, env={"PATH": os.environ.get("PATH", os.defpath) + ":/usr/sbin"})
    harness.require_setup(result.returncode == 0, f"exit status 0 from {command}", result.stderr)


def check_behavior():
    harness.require_setup(os.environ.get("CASE_NETWORK_NAMESPACE"), "root, for a private network namespace", f"user {os.geteuid()}")
    run_network_command("ip link set lo up mtu 1500 gso_max_size 1500")
    cluster = harness.start_cluster(5, "--insecure")
    cluster.kill_nodes(4, 5)
    node_ids, stop_event = (1, 2, 3), threading.Event()
    cluster.require_ready(*node_ids)

    def write_values(client_index):
        while not stop_event.wait(0.05):
            cluster.send_request(client_index % 3 + 1, "PUT", f"/v1/kv/{client_index}?timeout=3s", os.urandom(2000))

    for client_index in range(100):
        threading.Thread(target=write_values, args=(client_index,), daemon=True).start()
    time.sleep(2)
    run_network_command("tc qdisc add dev lo root handle 1: htb")
    run_network_command(f"tc class add dev lo parent 1: classid 1:1 htb rate {'320mbit' if os.environ.get('CASE_CONTROL') else '320kbit'} quantum 1500")
    run_network_command("tc qdisc add dev lo parent 1:1 bfifo limit 100000")
    for node_id in node_ids:
        for field in ("sport", "dport"):
            run_network_command(f"tc filter add dev lo parent 1: protocol ip u32 match ip {field} {cluster.peer_ports[node_id]} 0xffff flowid 1:1")
    start_time = commit_time = time.monotonic()
    last_version = longest_gap = 0
    while time.monotonic() < start_time + 35:
        version = max(harness.parse_version(cluster.get_status(node_id).get("committed", "0.0")) for node_id in node_ids)
        longest_gap = max(longest_gap, time.monotonic() - commit_time)
        if version > last_version:
            last_version, commit_time = version, time.monotonic()
        time.sleep(0.5)
    stop_event.set()
    return longest_gap < 15, f"the longest time without a commit was {longest_gap:.0f} s, and the term is {cluster.get_status().get('term')}"


if os.geteuid() == 0 and not os.environ.get("CASE_NETWORK_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], {**os.environ, "CASE_NETWORK_NAMESPACE": "1"})
harness.run_case(check_behavior, "a commit at least every 15 s")
