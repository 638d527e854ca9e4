"""One slow clock of three backdates every record while another node is down.

Input: three nodes. The wall clock of one follower is one hour behind. A key is written, the time T is noted 2 s later, the leader is
killed, and the key is written again 2 s after T. The old leader then returns.
Expected: record times stay right while a majority's clocks are right, so the key has its first value as of T.
Actual: the second record has the time of the first, so the key has its second value as of T, permanently. While the node is down,
a read as of T gets 400 "in the future".
CASE_CONTROL=1 leaves all clocks correct. The binary is unchanged; the case needs Linux on x86-64."""
import datetime
import os
import time

import harness
from slow_clock_backdates_records_clock import set_clock_offset


def format_time(timestamp):
    return datetime.datetime.fromtimestamp(timestamp, datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def check_behavior():
    cluster = harness.start_cluster(3, "--insecure")
    cluster.wait_until_signed()
    leader_id = cluster.get_status()["leader_id"]
    slow_id, correct_id = (node_id for node_id in cluster.node_ids if node_id != leader_id)
    set_clock_offset(cluster.processes[slow_id].pid, 0 if os.environ.get("CASE_CONTROL") else -3600)
    cluster.put_value("container", "first")
    time.sleep(2)
    as_of_path = "/v1/kv/container?as_of=" + format_time(time.time())
    cluster.kill_nodes(leader_id)
    time.sleep(2)
    sent_at = format_time(time.time())
    status, content = cluster.send_request(correct_id, "PUT", "/v1/kv/container", "second")
    during_outage = cluster.send_request(correct_id, "GET", as_of_path) if status == 200 else None
    cluster.start_nodes(leader_id)
    cluster.require_ready(*cluster.node_ids)
    if status != 200:
        return False, f"the write with two of three nodes gets {status} {content}"
    time.sleep(1)
    value = cluster.send_request(correct_id, "GET", as_of_path)[1].get("value")
    record_time = cluster.send_request(correct_id, "GET", "/v1/history/container")[1]["items"][0]["time"]
    return value == "first" and during_outage[0] != 400, (
        f"the write sent at {sent_at} is recorded at {record_time}; {as_of_path} gives status {during_outage[0]} during the outage, and {value!r} after it")


harness.run_case(check_behavior, "with one wrong clock of three, a read at a time shows no write that was sent later")
