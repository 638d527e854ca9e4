#!/usr/bin/python3
"""A standby whose disk has filled during an outage of the archive never prunes again, and so never resumes.

Input: A member and a standby share an archive, with a local retention of 1 MiB. The standby has a disk of 48 MiB. The archive is unreachable while
the ledger grows by 64 MB, which fills that disk. The archive then returns, and receives every chunk. CASE_CONTROL=1 writes only 20 MB.
The case needs root and unshare.

Expected: As a member does, the standby prunes the archived chunks and resumes (STORE-9, STANDBY-2).

Actual: It reopens its data directory without end, and prunes nothing.
"""
import os
import subprocess
import sys
import time

if not os.environ.get("CASE_MOUNT_NAMESPACE") and os.geteuid() == 0:
    os.execvpe("unshare", ["unshare", "-m", sys.executable, "-B", *sys.argv], {**os.environ, "CASE_MOUNT_NAMESPACE": "1"})

import harness

VALUE_BYTES = 20_000
WRITE_COUNT = 1000 if os.environ.get("CASE_CONTROL") else 3200


def check_behavior():
    archive = harness.create_directory("archive") / "objects"
    archive.mkdir()
    cluster = harness.start_cluster(1, "--insecure", "--chunk-size", "1MiB", "--snapshot-interval", "20", "--archive", archive, "--local-retention", "1MiB")
    cluster.wait_until_signed()
    standby = harness.Cluster(1, "--insecure")
    standby.config_directory = standby.directory / "standby"
    harness.run_command("standby", "init", "--cluster-dir", cluster.config_directory, "--output-dir", standby.config_directory, *standby.member_flags)
    data_directory = standby.get_data_directory(1)
    data_directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=48M", "none", data_directory], check=True)
    harness._cleanup_stack.callback(subprocess.run, ["umount", "-l", data_directory])
    standby.start_all_nodes()

    def count_chunks(site):
        return len(list((site.get_data_directory(1) / "ledger").glob("*.chunk")))

    archive.rename(archive.with_name("unreachable"))
    for _ in range(WRITE_COUNT):
        cluster.put_value("document", os.urandom(VALUE_BYTES // 2).hex())
    cluster.wait_until_signed()
    time.sleep(3)
    archive.with_name("unreachable").rename(archive)
    harness.require_setup(harness.wait_until(lambda: count_chunks(cluster) < 30, 40), "the member prunes once the archive has returned", count_chunks(cluster))
    is_served = harness.wait_until(lambda: standby.send_request(1, "GET", "/v1/kv/document?timeout=2s")[0] == 200, 30, 0.5)
    return is_served, f"the member has {count_chunks(cluster)} chunks and the standby {count_chunks(standby)}; its failure is {str(standby.get_status()['standby'].get('failure'))[-160:]}"


harness.run_case(check_behavior, "the standby serves within 30 s of the archive's catch-up")
