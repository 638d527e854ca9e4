"""A plain power loss under load raises the alert for a damaged disk.

Input: node 1 of three has its data on an ext4 image. Under a write load the file system is shut down without a flush, as in a power loss.
The node then starts again. This is repeated up to eight times.
Expected: lost unsynced writes are no damage (docs/reference/guarantees.md#fault-model), so ledgerkv_damage_found_total stays 0, as with commit 1ef112a.
Actual: the unsynced end of the open chunk reads as zeros. The node logs the error "moved damaged records out of the ledger" and counts
damage, which is the condition of the alert LedgerkvDamageFound ("check its disk").

The case needs root, unshare and a loop device. With CASE_CONTROL=1 only the process is killed."""
import fcntl
import os
import re
import struct
import subprocess
import sys
import time

import harness
from harness import Cluster, require_setup, run_case

EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2
ROUND_COUNT = 8


def check_damage_counter():
    require_setup(os.geteuid() == 0, "root", "another user")
    cluster = Cluster(3, "--insecure", "--chunk-size=256KiB", "--snapshot-interval=2000")
    mount_point, image_path = cluster.get_data_directory(1), cluster.directory / "disk.img"
    mount_point.mkdir()
    with open(image_path, "wb") as image:
        image.truncate(2 << 30)
    subprocess.run(["mkfs.ext4", "-q", "-E", "lazy_itable_init=1,lazy_journal_init=1", image_path], check=True)
    mount_command = ["mount", "-o", "loop,noinit_itable", image_path, mount_point]
    subprocess.run(mount_command, check=True)
    harness._cleanup_stack.callback(subprocess.run, ["umount", "-l", mount_point])
    (mount_point / "lost+found").rmdir()
    cluster.start_all_nodes()
    harness.start_ledgerkv(["bench", *cluster.get_endpoint_flags(2, 3), "--rate=1000", "--duration=100s", "--keys=1000", "--terminals=20"],
                           stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    for round_number in range(1, ROUND_COUNT + 1):
        time.sleep(3)
        if os.environ.get("CASE_CONTROL") != "1":
            descriptor = os.open(mount_point, os.O_RDONLY)
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
            os.close(descriptor)
        cluster.kill_nodes(1)
        is_unmounted = harness.wait_until(lambda: subprocess.run(["umount", mount_point], stderr=subprocess.DEVNULL).returncode == 0, 10)
        require_setup(is_unmounted, "the image is unmounted within 10 s", "it is busy")
        subprocess.run(mount_command, check=True)
        cluster.start_nodes(1, host=f"boot-{round_number}")
        cluster.require_ready(1)
        metrics = cluster.send_request(1, "GET", "/metrics")[1]["text"]
        if counters := re.findall(r"^ledgerkv_damage_found_total\S* [1-9].*", metrics, re.MULTILINE):
            return False, f"after power loss {round_number}: {counters}; the log has {re.findall('moved damaged records.*', cluster.read_log(1))}"
    return True, f"no damage is counted in {ROUND_COUNT} restarts; the last write is {cluster.put_value('marker', '1')}"


if not os.environ.get("CASE_MOUNT_NAMESPACE") and os.geteuid() == 0:
    os.execvpe("unshare", ["unshare", "-m", sys.executable, "-B", *sys.argv], {**os.environ, "CASE_MOUNT_NAMESPACE": "1"})
run_case(check_damage_counter, "ledgerkv_damage_found_total stays 0")
