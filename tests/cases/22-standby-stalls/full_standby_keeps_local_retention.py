#!/usr/bin/python3
"""A standby whose disk is smaller than local_retention, which is 100 GiB by default, fills it and stops for good, although the archive has every chunk.

Input: A member and a standby share a working archive, with the default local_retention. Each has a disk of 96 MiB. The ledger grows by 120 MB.
CASE_CONTROL=1 sets a local retention of 1 MiB. The case needs root and unshare.

Expected: As the member does, the standby ignores local_retention while its disk is nearly full, prunes the archived chunks and serves (STORE-9, STANDBY-2).

Actual: It prunes nothing, and reports "disk is full" without end.
"""
import os
import subprocess
import sys
import time

if not os.environ.get("CASE_MOUNT_NAMESPACE") and os.geteuid() == 0:
    os.execvpe("unshare", ["unshare", "-m", sys.executable, "-B", *sys.argv], {**os.environ, "CASE_MOUNT_NAMESPACE": "1"})

import harness

VALUE_BYTES, WRITE_COUNT = 20_000, 6000


def start_on_small_disk(site):
    data_directory = site.get_data_directory(1)
    data_directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=96M", "none", data_directory], check=True)
    harness._cleanup_stack.callback(subprocess.run, ["umount", "-l", data_directory])
    site.start_all_nodes()


def count_chunks(site):
    return len(list((site.get_data_directory(1) / "ledger").glob("*.chunk")))


def check_behavior():
    flags = ["--local-retention", "1MiB"] if os.environ.get("CASE_CONTROL") else []
    cluster = harness.Cluster(1, "--insecure", "--chunk-size", "1MiB", "--snapshot-interval", "20", "--archive", harness.create_directory("archive"), *flags)
    path = cluster.get_node_directory(1) / "config.toml"
    path.write_text('wal_retention = "1MiB"\n' + path.read_text())
    start_on_small_disk(cluster)
    cluster.wait_until_signed()
    standby = harness.Cluster(1, "--insecure")
    standby.config_directory = standby.directory / "standby"
    harness.run_command("standby", "init", "--cluster-dir", cluster.config_directory, "--output-dir", standby.config_directory, *standby.member_flags)
    start_on_small_disk(standby)
    for _ in range(WRITE_COUNT):
        body = os.urandom(VALUE_BYTES // 2).hex()
        harness.require_setup(harness.wait_until(lambda: cluster.send_request(1, "PUT", "/v1/kv/document", body)[0] == 200, 20), "the member accepts writes", count_chunks(cluster))
        time.sleep(0.003)
    is_served = harness.wait_until(lambda: standby.send_request(1, "GET", "/v1/kv/document?timeout=2s")[0] == 200, 25, 0.5)
    return is_served, (f"the member serves with {count_chunks(cluster)} chunks; the standby has {count_chunks(standby)}, "
                       f"and answers {standby.send_request(1, 'GET', '/v1/kv/absent?timeout=2s')}")


harness.run_case(check_behavior, "the standby serves within 25 s of the last write")
