"""Several pauses of equal length during a restarted leader's wait for its first time backdate records by the length of one pause.

Input: two of three voters restart. The link between them delays by 50 ms, and the new leader's clock is an hour ahead. From 150 ms after its election,
the leader is paused six times for 1 s, and runs for 30 ms between the pauses. A client writes at the end of each pause. The case needs Linux on x86-64.
Expected: two of the three clocks are right, so each record is within its time bound, and the bound is 250 ms after the pauses (docs/reference/guarantees.md#record-times).
Actual: each pause counts as 100 ms of readings, and the readings that waited are continuous, so they are confirmed although earlier ones showed a later time.
--control or CASE_CONTROL=1 begins the pauses 2 s after the election."""
import concurrent.futures
import signal
import time

import harness
from record_time_helpers import IS_CONTROL, check_record_timings, start_cluster

PAUSE_SECONDS, PAUSE_COUNT, RUN_SECONDS, LINK_DELAY_SECONDS, OFFSET_SECONDS = 1, 6, 0.03, 0.05, 3600


def run_trial(cluster, prefix):
    """Returns one trial for check_record_timings."""
    # The longer log makes node 1 the winner of the election.
    cluster.transfer_leadership(1)
    cluster.kill_nodes(2)
    cluster.put_value("row", "1")
    cluster.kill_nodes()
    cluster.link_delays[1, 2] = cluster.link_delays[2, 1] = LINK_DELAY_SECONDS
    cluster.start_nodes(1)
    time.sleep(0.1)
    cluster.set_clock_offset(1, OFFSET_SECONDS)
    cluster.start_nodes(2)
    is_leader = harness.wait_until(lambda: cluster.get_status(1).get("role") == "leader", 20, 0.005)
    harness.require_setup(is_leader, "node 1 leads within 20 s", cluster.read_diagnostics(1)[-400:])
    time.sleep(2 if IS_CONTROL else 0.15)
    request_times = {}
    with concurrent.futures.ThreadPoolExecutor(PAUSE_COUNT) as executor:
        for index in range(PAUSE_COUNT):
            cluster.processes[1].send_signal(signal.SIGSTOP)
            time.sleep(PAUSE_SECONDS)
            request_times[f"{prefix}/{index}"] = time.time()
            executor.submit(cluster.send_request, 1, "PUT", f"/v1/kv/{prefix}/{index}", "1")
            time.sleep(0.01)
            cluster.processes[1].send_signal(signal.SIGCONT)
            time.sleep(RUN_SECONDS)
    cluster.link_delays.clear()
    cluster.set_clock_offset(1, 0)
    cluster.start_nodes(3)
    cluster.require_ready(*cluster.node_ids)
    return [timing for key, sent_at in request_times.items() for timing in cluster.list_record_timings(key, sent_at)], cluster.write_until_bound_is_narrow(prefix)


def check_behavior():
    cluster = start_cluster(3)
    return check_record_timings([run_trial(cluster, f"probe/{index}") for index in range(3)],
                                max_backdating_seconds=0.5)


harness.run_case(check_behavior, "pauses of the leader backdate no record beyond its time bound")
