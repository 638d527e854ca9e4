"""If the last write of the source is dated ahead, a later recovery or restore can get a lower term than an earlier one.

Input: the host's clock is a day ahead at the last write, which dates both the record and its file. The node is recovered; that cluster
commits writes and is abandoned. A few seconds later the node is recovered again. Both recoveries have the correct clock.
Expected: the ID of an abandoned write is invalid in the last cluster, and a session read with it gets 409 (docs/operations/backup.md#the-new-ledger).
Actual: until the last cluster reaches the version of that ID, its status is "unknown", and the session read gets 504.
CASE_CONTROL=1 leaves the host's clock correct."""
import os
import time

from harness import run_case, run_command, start_cluster, wait_until
from slow_clock_backdates_records_clock import set_clock_offset

PERIOD_SECONDS = 2**20 * 10e-6
OFFSET_SECONDS = 0 if os.environ.get("CASE_CONTROL") == "1" else 86400


def recover_and_start(cluster, output_name):
    cluster.switch_config_directory("cluster")
    run_command("recover", cluster.get_data_directory(1), *cluster.get_trust_flags(), *cluster.member_flags, "--insecure",
                "--output-dir", cluster.directory / output_name)
    cluster.switch_config_directory(output_name)
    cluster.start_all_nodes()


def check_abandoned_id():
    cluster = start_cluster(1, "--insecure")
    set_clock_offset(cluster.processes[1].pid, OFFSET_SECONDS)
    cluster.put_value("container", "held by A")
    cluster.stop_nodes()
    for path in (cluster.get_data_directory(1) / "ledger").iterdir():
        os.utime(path, (time.time(), path.stat().st_mtime + OFFSET_SECONDS))
    wait_until(lambda: 6 < time.time() % PERIOD_SECONDS < 7, 15)
    recover_and_start(cluster, "abandoned")
    for index in range(50):
        abandoned_id = cluster.put_value("container", f"held by B{index}")
    wait_until(lambda: time.time() % PERIOD_SECONDS < 1, 15)
    recover_and_start(cluster, "final")
    final_id = cluster.put_value("marker", "1")
    status = cluster.send_request(1, "GET", f"/v1/transactions/{abandoned_id}")[1].get("status")
    read_status = cluster.send_request(1, "GET", f"/v1/kv/container?consistency=session&min_transaction_id={abandoned_id}&timeout=3s")[0]
    for index in range(60):
        cluster.put_value("marker", str(index))
    later_status = cluster.send_request(1, "GET", f"/v1/transactions/{abandoned_id}")[1].get("status")
    return status == "invalid" and read_status == 409, (f"the last cluster issues {final_id}; {abandoned_id} is {status}, and a session read gets {read_status}; "
                                                        f"after 60 more writes it is {later_status}")


run_case(check_abandoned_id, "the abandoned ID is invalid, and a session read with it gets 409")
