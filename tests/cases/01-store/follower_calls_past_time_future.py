"""A follower refuses a time that has passed as a time in the future, while the leader's time bound is wide.

Input: three nodes, of which node 3 is down. Node 1 restarts with a clock that is 5 s slow, and leads. A client reads as of one second ago from both nodes.
With --control the clock of node 1 is right. The case needs Linux on x86-64.
Expected: 200, or 409 time_uncertain.
Actual: node 2 compares the leader's time with its own narrow bound, and answers 400 invalid_request."""
import datetime
import signal
import time

import harness
from record_time_helpers import IS_CONTROL, start_cluster


def check_behavior() -> tuple[bool, str]:
    cluster = start_cluster(3)
    # Node 2 misses a write, so that only node 1 can win the next election. As leader, node 2 would give it a lower bound of the time.
    cluster.link_delays[1, 2] = 1000
    cluster.put_value("missed", "1")
    cluster.kill_nodes(1, 3)
    cluster.link_delays.clear()
    time.sleep(7)
    # Node 2 is paused, so that no round of node 1 completes before its clock is set.
    cluster.processes[2].send_signal(signal.SIGSTOP)
    cluster.start_nodes(1, offset_seconds=0 if IS_CONTROL else -5)
    time.sleep(1)
    cluster.processes[2].send_signal(signal.SIGCONT)
    cluster.require_ready(1, 2)
    cluster.transfer_leadership(1)
    offset, answers = cluster.measure_record_offset(), {}
    harness.require_setup(IS_CONTROL or offset < -3, "a record that is more than 3 s early, with a wide bound", offset)
    for node_id in (1, 2):
        past_time = datetime.datetime.fromtimestamp(time.time() - 1, datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
        answers[node_id] = cluster.send_request(node_id, "GET", f"/v1/kv/marker?as_of={past_time}")
    return all(status == 200 or content["error"]["code"] == "time_uncertain" for status, content in answers.values()), f"the answers by node are {answers}"


harness.run_case(check_behavior, "a read as of a past time succeeds or fails with time_uncertain")
