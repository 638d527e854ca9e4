"""A pause near the end of a restarted leader's wait for its first time backdates records by the length of the pause.

Input: two of three voters restart. The link between them delays by 50 ms, and the new leader's clock is an hour ahead. The new leader is paused for 3 s,
about 250 ms after its election, and a client writes at the end of the pause. The case needs Linux on x86-64.
Expected: two of the three clocks are right, so each record is within its time bound, and the bound is 250 ms after the pauses (docs/reference/guarantees.md#record-times).
Actual: the pause counts as the last 100 ms of the wait, so a reading that waited for its end becomes the first time.
--control or CASE_CONTROL=1 pauses the leader 1 s after its election."""
import concurrent.futures
import signal
import time

import harness
from record_time_helpers import IS_CONTROL, check_record_timings, start_cluster

PAUSE_SECONDS, LINK_DELAY_SECONDS, OFFSET_SECONDS = 3, 0.05, 3600


def run_trial(cluster, pause_delay_seconds, key):
    """Returns one trial for check_record_timings."""
    # The longer log makes node 1 the winner of the election.
    cluster.transfer_leadership(1)
    cluster.kill_nodes(2)
    cluster.put_value("row", "1")
    cluster.kill_nodes()
    cluster.link_delays[1, 2] = cluster.link_delays[2, 1] = LINK_DELAY_SECONDS
    cluster.start_nodes(2)
    cluster.start_nodes(1, offset_seconds=OFFSET_SECONDS)
    is_leader = harness.wait_until(lambda: cluster.get_status(1).get("role") == "leader", 20, 0.005)
    harness.require_setup(is_leader, "node 1 leads within 20 s", cluster.read_diagnostics(1)[-400:])
    time.sleep(pause_delay_seconds)
    cluster.processes[1].send_signal(signal.SIGSTOP)
    time.sleep(PAUSE_SECONDS)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        sent_at = time.time()
        executor.submit(cluster.send_request, 1, "PUT", f"/v1/kv/{key}", "1")
        time.sleep(0.01)
        cluster.processes[1].send_signal(signal.SIGCONT)
    cluster.link_delays.clear()
    cluster.set_clock_offset(1, 0)
    cluster.start_nodes(3)
    cluster.require_ready(*cluster.node_ids)
    return cluster.list_record_timings(key, sent_at), cluster.write_until_bound_is_narrow(key)


def check_behavior():
    cluster = start_cluster(3)
    delays = (0.2, 0.23, 0.26, 0.29, 0.32, 0.35)
    return check_record_timings([run_trial(cluster, 1 if IS_CONTROL else delay_seconds, f"probe/{index}") for index, delay_seconds in enumerate(delays)],
                                max_backdating_seconds=1)


harness.run_case(check_behavior, "a pause of the leader backdates no record beyond its time bound")
