"""A node in catch-up waits eleven times as long as intended for a source that stops answering, and no write commits meanwhile.

Input: three nodes. One follower is down while 400 MiB are written, which exceeds wal_retention. It returns and copies the files of the other
follower. That source is paused (SIGSTOP) after two thirds of the copy. The leader stays healthy, and has every file.
Expected: the receiver waits about 6 s, as long as it would take to copy those bytes again. It then copies from the leader, and writes resume.
Actual: each attempt takes 5.5 s but counts as 0.5 s, so it waits for more than a minute, and from about 750 MiB beyond the documented 2 minutes.
CASE_CONTROL=1 kills the source instead. The case needs 3 GB of disk."""
import os
import re
import signal
import time

import harness

VALUE_COUNT, VALUE_BYTES = 400, 1 << 20
# The receiver copies each value twice: in a delta and in a chunk.
PAUSE_AFTER_MIB = VALUE_COUNT * 1.3
RESUME_TIMEOUT_SECONDS = 50


def get_received_mib(cluster, node_id):
    match = re.search(r"([\d.]+) (M|G)iB received", str(cluster.send_request(node_id, "GET", "/readyz")[1]))
    return float(match[1]) * (1024 if match[2] == "G" else 1) if match else 0


def check_behavior():
    cluster = harness.Cluster(3, "--insecure")
    for node_id in cluster.node_ids:
        config_path = cluster.get_node_directory(node_id) / "config.toml"
        config_path.write_text('wal_retention = "16 MiB"\n' + re.sub(r"(?m)^wal_retention.*$", "", config_path.read_text()))
    cluster.start_all_nodes()
    cluster.wait_until_signed()
    leader_id = cluster.get_status()["leader_id"]
    source_id, receiver_id = (node_id for node_id in cluster.node_ids if node_id != leader_id)
    cluster.kill_nodes(receiver_id)
    for index in range(VALUE_COUNT):
        status, content = cluster.send_request(leader_id, "PUT", f"/v1/kv/value/{index}", os.urandom(VALUE_BYTES))
        harness.require_setup(status == 200, f"status 200 for value {index}", f"{status} {content}")
    time.sleep(2)
    cluster.start_nodes(receiver_id)
    is_copying = harness.wait_until(lambda: get_received_mib(cluster, receiver_id) >= PAUSE_AFTER_MIB, 25, 0.005)
    harness.require_setup(is_copying, f"a catch-up that receives {PAUSE_AFTER_MIB} MiB", cluster.read_log(receiver_id)[-500:])
    cluster.processes[source_id].send_signal(signal.SIGKILL if os.environ.get("CASE_CONTROL") else signal.SIGSTOP)
    stopped_at = time.monotonic()
    time.sleep(2)
    stalled_mib, switch_seconds, has_committed = get_received_mib(cluster, receiver_id), None, False
    while not has_committed and time.monotonic() - stopped_at < RESUME_TIMEOUT_SECONDS:
        if switch_seconds is None and get_received_mib(cluster, receiver_id) != stalled_mib:
            switch_seconds = round(time.monotonic() - stopped_at)
        has_committed = cluster.send_request(leader_id, "PUT", "/v1/kv/probe?timeout=1s", "value")[0] == 200
        time.sleep(0.2)
    elapsed_seconds = time.monotonic() - stopped_at
    cluster.kill_nodes()
    # A slow machine may still be copying from the leader.
    return has_committed or switch_seconds is not None, (
        f"{'a' if has_committed else 'no'} write commits within {elapsed_seconds:.0f} s; the receiver " +
        (f"copies from the leader after {switch_seconds} s" if switch_seconds else f"stays at {stalled_mib:.0f} MiB received"))


harness.run_case(check_behavior, f"the receiver changes to the healthy leader within {RESUME_TIMEOUT_SECONDS} s of the source's failure")
