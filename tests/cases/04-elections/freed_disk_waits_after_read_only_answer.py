"""A node whose full disk is freed does not resume, because it revoked its sync marker to answer a rebooted peer.

Input: five nodes. Another program fills the disk of node 1 and keeps writing. Node 2 reboots and rejoins, and node 1 is restarted.
Node 3 then fails, and node 2 reboots again. The operator frees the disk of node 1.
Expected: node 1 resumes by itself (docs/reference/guarantees.md#storage-faults), so nodes 1, 4 and 5 commit, as with commit 1ef112a.
Actual: node 1 starts a recovery query. Nodes 1 and 2 wait for node 3 or an operator, and no write commits.

The case needs root and unshare. With CASE_CONTROL=1 node 2 stays down instead of its second reboot."""
import contextlib
import os
import subprocess
import sys
import threading
import time

import harness
from harness import Cluster, require_setup, run_case, wait_until

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"


def fill_disk(path, stop_event):
    with open(path, "wb", buffering=0) as file:
        while not stop_event.wait(0.0001):
            with contextlib.suppress(OSError):
                while True:
                    file.write(bytes(1 << 16))


def check_writes():
    require_setup(os.geteuid() == 0, "root", "another user")
    cluster = Cluster(5, "--insecure", "--chunk-size=1MiB")
    data_directory = cluster.get_data_directory(1)
    data_directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200M", "none", data_directory], check=True)
    harness._cleanup_stack.callback(subprocess.run, ["umount", "-l", data_directory])
    cluster.start_all_nodes()
    cluster.wait_until_signed()

    def send_write(value="1"):
        return cluster.send_request(4, "POST", "/v1/transactions?timeout=1s", {"writes": [{"key": "probe", "value": value}]})[0] == 200

    def is_disk_full():
        send_write(os.urandom(100_000).hex())
        return "disk is full" in str(cluster.send_request(1, "GET", "/readyz")[1])

    stop_event, filler_path = threading.Event(), data_directory / "other-program.log"
    filler = threading.Thread(target=fill_disk, args=(filler_path, stop_event), daemon=True)
    filler.start()
    require_setup(wait_until(is_disk_full, 30), "node 1 reports a full disk", cluster.read_diagnostics(1)[-400:])
    # Without this earlier reboot and restart, node 1 sometimes uses its freed reserve before the other program takes it.
    cluster.kill_nodes(2)
    cluster.start_nodes(2, host="rebooted")
    cluster.require_ready(2)
    time.sleep(2)
    cluster.stop_nodes(1)
    cluster.start_nodes(1)
    time.sleep(2)
    cluster.kill_nodes(2, 3)
    if not IS_CONTROL:
        cluster.start_nodes(2, host="rebooted-again")
    time.sleep(5)
    stop_event.set()
    filler.join()
    filler_path.unlink()

    if wait_until(send_write, 45, 0.5):
        return True, "a write succeeds"
    return False, f"no write succeeds for 45 s; node 1 reports {cluster.send_request(1, 'GET', '/readyz')[1]}"


if not os.environ.get("CASE_MOUNT_NAMESPACE") and os.geteuid() == 0:
    os.execvpe("unshare", ["unshare", "-m", sys.executable, "-B", *sys.argv], {**os.environ, "CASE_MOUNT_NAMESPACE": "1"})
run_case(check_writes, "a write succeeds within 45 s after the disk of node 1 is freed")
