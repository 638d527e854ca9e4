"""After the source's clock was once ahead, a later restore with a correct clock gets a lower term than an earlier one.

Input: the node's clock is a day ahead for one write. The cluster is backed up and restored; that cluster commits a write and is abandoned.
A few seconds later the backup is restored again. Both restores have the correct clock.
Expected: the ID of the abandoned write is invalid in the last cluster, and a session read with it gets 409 (docs/operations/backup.md#the-new-ledger).
Actual: the first term is the newest record's time plus the clock modulo 10.5 s, so every second restore has a lower term than the one before.
The status is "unknown", which asks a client to keep waiting, and the session read gets 504.
CASE_CONTROL=1 leaves the node's clock correct."""
import os
import time

from harness import run_case, start_cluster, wait_until
from slow_clock_backdates_records_clock import set_clock_offset

PERIOD_SECONDS = 2**20 * 10e-6


def restore_and_start(cluster, backup_directory, output_name):
    cluster.switch_config_directory("cluster")
    cluster.run_restore(backup_directory, "--insecure", output_name=output_name)
    cluster.switch_config_directory(output_name)
    cluster.start_all_nodes()


def check_abandoned_id():
    cluster = start_cluster(1, "--insecure")
    if os.environ.get("CASE_CONTROL") != "1":
        set_clock_offset(cluster.processes[1].pid, 86400)
    cluster.put_value("container", "held by A")
    set_clock_offset(cluster.processes[1].pid, 0)
    backup_directory = cluster.create_backup()
    wait_until(lambda: 6 < time.time() % PERIOD_SECONDS < 7, 15)
    restore_and_start(cluster, backup_directory, "abandoned")
    for index in range(50):
        abandoned_id = cluster.put_value("container", f"held by B{index}")
    wait_until(lambda: time.time() % PERIOD_SECONDS < 1, 15)
    restore_and_start(cluster, backup_directory, "final")
    final_id = cluster.put_value("marker", "1")
    status = cluster.send_request(1, "GET", f"/v1/transactions/{abandoned_id}")[1].get("status")
    read_status = cluster.send_request(1, "GET", f"/v1/kv/container?consistency=session&min_transaction_id={abandoned_id}&timeout=3s")[0]
    return status == "invalid" and read_status == 409, f"the last cluster issues {final_id}; {abandoned_id} is {status}, and a session read gets {read_status}"


run_case(check_abandoned_id, "the abandoned ID is invalid, and a session read with it gets 409")
