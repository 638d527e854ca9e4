"""A node that reopens its replica after a full disk forgets the agreed time, and beside a silent voter takes the record times from its slow clock.

Input: three nodes. The clock of leader 1 becomes 3 s slow. Its disk fills, and nodes 2 and 3 crash. The disk is freed, and node 2 restarts.
The process of node 1 runs throughout. The case needs root, unshare and Linux on x86-64.
Expected: two of the three clocks are right, so record times stay right (docs/reference/guarantees.md#fault-model).
Actual: node 1 leads again, and backdates each write by 3 s.
--control or CASE_CONTROL=1 does not fill the disk."""
import contextlib
import os
import subprocess
import sys
import threading
import time

if not os.environ.get("CASE_MOUNT_NAMESPACE") and os.geteuid() == 0:
    os.execvpe("unshare", ["unshare", "-m", sys.executable, "-B", *sys.argv], {**os.environ, "CASE_MOUNT_NAMESPACE": "1"})

import harness
from record_time_helpers import IS_CONTROL, DelayedCluster


def fill_disk(path, stop_event):
    with open(path, "wb", buffering=0) as file:
        while not IS_CONTROL and not stop_event.wait(0.0001):
            with contextlib.suppress(OSError):
                while True:
                    file.write(bytes(1 << 16))


def check_behavior():
    harness.require_setup(os.geteuid() == 0, "root", "another user")
    cluster = DelayedCluster(3)
    data_directory = cluster.get_data_directory(1)
    data_directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=600M", "none", data_directory], check=True)
    harness._cleanup_stack.callback(subprocess.run, ["umount", "-l", data_directory])
    cluster.start_all_nodes()
    cluster.transfer_leadership(1)
    cluster.wait_until_signed()
    cluster.set_clock_offset(1, -3)
    # The longer log makes node 1 the winner of the last election.
    cluster.kill_nodes(2)
    cluster.put_value("row", "1")

    def is_disk_full():
        cluster.send_request(1, "PUT", "/v1/kv/padding?timeout=1s", os.urandom(250_000).hex())
        return "disk is full" in str(cluster.send_request(1, "GET", "/readyz")[1])

    stop_event, filler_path = threading.Event(), data_directory / "other-program.log"
    filler = threading.Thread(target=fill_disk, args=(filler_path, stop_event), daemon=True)
    filler.start()
    harness.require_setup(IS_CONTROL or harness.wait_until(is_disk_full, 40), "node 1 reports a full disk", cluster.read_diagnostics(1)[-400:])
    cluster.kill_nodes(3)
    stop_event.set()
    filler.join()
    filler_path.unlink()
    time.sleep(8)
    cluster.start_nodes(2)
    cluster.require_leader(1)
    cluster.require_ready(1, 2)
    time.sleep(3)
    offset = cluster.measure_record_offset()
    return offset > -0.25, f"a record's time is {abs(offset):.2f} s before its request"


harness.run_case(check_behavior, "one slow clock backdates no record")
