"""One pause of a restarted leader whose clock is behind backdates records by the length of the pause, although every voter answers.

Input: all three voters restart. The new leader's clock is an hour behind. Its links delay by 30 ms and 100 ms, and the link between the followers by 6 s, so they elect
no other. It is paused for 1.1 s, at most 200 ms after its election, and a client writes at the end of the pause. The case needs Linux on x86-64.
Expected: two of the three clocks are right, so each record is within its time bound, and the bound is 250 ms after the pauses (docs/reference/guarantees.md#record-times).
Actual: the two readings that waited for the end of the pause match each other and are not behind the leader's clock, so they need no confirmation.
--control or CASE_CONTROL=1 pauses the leader 2 s after its election."""
import concurrent.futures
import signal
import time

import harness
from record_time_helpers import IS_CONTROL, check_record_timings, start_cluster

PAUSE_SECONDS, OFFSET_SECONDS, LINK_DELAYS, FOLLOWER_LINK_DELAY_SECONDS = 1.1, -3600, {2: 0.03, 3: 0.1}, 6


def run_trial(cluster, pause_delay_seconds, key):
    """Returns one trial for check_record_timings."""
    # The longer log and the shorter link make node 1 the likely winner of the election.
    cluster.transfer_leadership(1)
    cluster.kill_nodes(2)
    cluster.put_value("row", "1")
    cluster.kill_nodes()
    for peer_id, delay_seconds in LINK_DELAYS.items():
        cluster.link_delays[1, peer_id] = cluster.link_delays[peer_id, 1] = delay_seconds
    cluster.link_delays[2, 3] = cluster.link_delays[3, 2] = FOLLOWER_LINK_DELAY_SECONDS
    cluster.start_nodes(1)
    time.sleep(0.3)
    cluster.set_clock_offset(1, OFFSET_SECONDS)
    cluster.start_nodes(2, 3)
    harness.require_setup(harness.wait_until(lambda: cluster.get_status(1).get("leader_id"), 20, 0.003), "a leader within 20 s", cluster.get_status(1))
    is_leader = cluster.get_status(1).get("role") == "leader"
    time.sleep(2 if IS_CONTROL else pause_delay_seconds)
    cluster.processes[1].send_signal(signal.SIGSTOP)
    time.sleep(PAUSE_SECONDS)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        sent_at = time.time()
        executor.submit(cluster.send_request, 1, "PUT", f"/v1/kv/{key}", "1")
        time.sleep(0.01)
        cluster.processes[1].send_signal(signal.SIGCONT)
    cluster.link_delays.clear()
    later_timings = cluster.write_until_bound_is_narrow(key)
    cluster.set_clock_offset(1, 0)
    cluster.require_ready(*cluster.node_ids)
    timings = cluster.list_record_timings(key, sent_at)
    return (timings, later_timings) if is_leader else ([], timings + later_timings)


def check_behavior():
    cluster = start_cluster(3)
    return check_record_timings([run_trial(cluster, delay_seconds, f"probe/{index}") for index, delay_seconds in enumerate((0.03, 0.06, 0.1, 0.15, 0.2))],
                                max_backdating_seconds=0.5)


harness.run_case(check_behavior, "a pause of the leader backdates no record beyond its time bound")
