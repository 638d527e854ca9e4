#!/usr/bin/env python3
"""The backup of "audit extract --before-upgrade" does not restore the last writes before the finalize step.

Input: three nodes of 0.2.0 with an archive are upgraded, and finalized while one client writes. Everything is then signed and archived.
The operator goes back as docs/operations/upgrading.md says. CASE_CONTROL=1 stops the client 2 s before the finalize step.
The case needs LEDGERKV_TEST_PREVIOUS_BINARY.
Expected: extract reports "a backup of the versions through N", and the restore keeps each acknowledged write through N, or extract names --include-unsigned.
Actual: the checkpoint that covers the last writes follows the upgrade record and is cut off, so the restore discards them as unsigned, with exit status 0."""
import itertools
import os
import re
import sys
import threading
import time

from harness import create_directory, parse_version, require_setup, run_case, run_command, start_cluster, wait_until


def check_behavior():
    current_binary, previous_binary = sys.argv[1], os.environ.get("LEDGERKV_TEST_PREVIOUS_BINARY")
    require_setup(previous_binary, "LEDGERKV_TEST_PREVIOUS_BINARY names release 0.2.0", None)
    sys.argv[1], archive_directory = previous_binary, create_directory("archive")
    cluster = start_cluster(3, "--insecure", "--archive", archive_directory)
    sys.argv[1] = current_binary
    for node_id in cluster.node_ids:
        cluster.stop_nodes(node_id)
        cluster.start_nodes(node_id)
        cluster.require_ready(*cluster.node_ids)
    versions, stop_event = {}, threading.Event()

    def write_keys():
        for index in itertools.takewhile(lambda _: not stop_event.is_set(), itertools.count()):
            status, content = cluster.send_request(1, "PUT", f"/v1/kv/row/{index}", "1")
            if status == 200:
                versions[f"row/{index}"] = parse_version(content["transaction_id"])

    writer = threading.Thread(target=write_keys, daemon=True)
    writer.start()
    time.sleep(2.2)
    if os.environ.get("CASE_CONTROL") == "1":
        stop_event.set()
        time.sleep(2)
    cluster.run_client("upgrade", "finalize")
    stop_event.set()
    writer.join()
    version = cluster.wait_until_signed()
    require_setup(wait_until(lambda: cluster.get_status()["archive"]["restorable_version"] > version, 20), f"version {version} is archived", cluster.get_status()["archive"])
    cluster.stop_nodes()
    extract = run_command("audit", "extract", cluster.directory / "before", "--archive", archive_directory, "--before-upgrade")
    if "--include-unsigned" in extract.stdout + extract.stderr:
        return True, "extract names --include-unsigned"
    last_version = int(re.search(r"through (\d+)", extract.stdout)[1])
    sys.argv[1] = previous_binary
    cluster.run_restore(cluster.directory / "before", "--insecure")
    cluster.start_restored_cluster()
    missing_versions = [version for key, version in versions.items() if version <= last_version and cluster.get_value(key) is None]
    return not missing_versions, f"extract reports version {last_version}, and {len(missing_versions)} acknowledged writes through it are missing: {missing_versions[:5]}"


run_case(check_behavior, "the restore keeps each write through the version that extract reports")
