"""Input: a node with an archive overwrites a constant state, on a disk that holds that state several times. Backups start and are abandoned.
Expected: the node frees the tables that only those backups retain, and every write succeeds (docs/operations/cluster.md#sizing).
Actual: each backup retains its own copy of the store, the disk fills, and the node stops serving until their leases expire.

The case needs root and unshare. With CASE_CONTROL=1 no backup starts."""
import os
import shutil
import subprocess
import sys

import harness
from harness import Cluster, require_setup, run_case, wait_until

KEY_COUNT, VALUE_BYTES, ROUND_COUNT, ROUNDS_PER_BACKUP = 1000, 100_000, 9, 2


def check_writes():
    require_setup(os.geteuid() == 0, "root", "another user")
    cluster = Cluster(1, "--insecure", "--chunk-size=1MiB", "--snapshot-interval=20", "--local-retention=0", "--archive", harness.create_directory("archive"))
    data_directory = cluster.get_data_directory(1)
    data_directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1000M", "none", data_directory], check=True)
    harness._cleanup_stack.callback(subprocess.run, ["umount", "-l", data_directory])
    cluster.start_all_nodes()
    min_free_bytes = shutil.disk_usage(data_directory).free
    for round_index in range(ROUND_COUNT):
        for key_index in range(KEY_COUNT):
            status, content = cluster.send_request(1, "PUT", f"/v1/kv/key-{key_index * 617 % KEY_COUNT}", os.urandom(VALUE_BYTES))
            if status != 200 and "disk is full;" in cluster.read_log(1):
                return False, f"the disk is full in round {round_index}, and a write gets {status} {content}"
            min_free_bytes = min(min_free_bytes, shutil.disk_usage(data_directory).free)
            if key_index % 200 == 0:
                # Otherwise a slow archive would fill the disk with chunks.
                wait_until(lambda: len(os.listdir(data_directory / "ledger")) < 110, 30)
        if round_index % ROUNDS_PER_BACKUP == 1 and os.environ.get("CASE_CONTROL") != "1":
            status, content = cluster.send_request(1, "GET", "/v1/backup", headers={"Ledger-Max-Cluster-Version": "255", "Ledger-Snapshot": "newest"})
            require_setup(status == 200 or "disk is full;" in cluster.read_log(1), "status 200 for the start of a backup", f"{status} {content}")
    log = cluster.read_log(1)
    return "disk is full;" not in log, f"at least {min_free_bytes >> 20} MiB stay free, after {log.count('freeing retained files')} releases"


if not os.environ.get("CASE_MOUNT_NAMESPACE") and os.geteuid() == 0:
    os.execvpe("unshare", ["unshare", "-m", sys.executable, "-B", *sys.argv], {**os.environ, "CASE_MOUNT_NAMESPACE": "1"})
run_case(check_writes, "the disk does not fill")
