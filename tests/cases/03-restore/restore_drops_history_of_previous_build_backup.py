"""One damaged chunk in a full backup of build 1ef112a still makes restore drop every older chunk without consent.

Input: 1ef112a takes a backup with default flags. One byte is damaged in the chunk before that of the snapshot.
Expected: restore fails without --accept-missing-history (docs/backup.md#damaged-sources), or the older records are served.
Actual: exit status 0 with a warning. The first write, in an intact chunk, gets 410.
CASE_CONTROL=1 takes the backup with the build under test."""
import json
import os
import sys

import harness

NEW_BINARY = sys.argv[-1]
IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"


def select_binary(path):
    sys.argv[1] = path


def get_previous_binary():
    path = os.environ.get("LEDGERKV_TEST_VERSION_2_BINARY")
    harness.require_setup(path, "the path of build 1ef112a in LEDGERKV_TEST_VERSION_2_BINARY", path)
    return path


def check_behavior():
    select_binary(NEW_BINARY if IS_CONTROL else get_previous_binary())
    cluster = harness.start_cluster(1, "--chunk-size=16KiB", "--snapshot-interval=100")
    first_id = cluster.put_value("container", "first")
    cluster.put_value("container", "second")
    cluster.import_rows("padding", 1000)
    cluster.wait_until_signed()
    location = harness.create_directory("backup")
    snapshot_version = json.loads(cluster.run_client("backup", location, "--json").stdout)["snapshot_version"]
    earlier_paths = sorted(path for path in location.rglob("*.chunk") if int(path.stem.split("-")[1]) < snapshot_version)
    harness.require_setup(len(earlier_paths) > 5, "more than 5 chunks before the snapshot", earlier_paths)
    harness.invert_byte(earlier_paths[-1], earlier_paths[-1].stat().st_size // 2)

    select_binary(NEW_BINARY)
    result = cluster.run_restore(location, check=False)
    if result.returncode != 0:
        return "--accept-missing-history" in result.stderr, harness.format_result(result)
    cluster.start_restored_cluster()
    status, content = cluster.send_request(1, "GET", f"/v1/kv/container?as_of={first_id}")
    return status == 200, f"restore has exit status 0; {len(earlier_paths) - 1} older chunks are intact; the read as of {first_id} gets {status} {content}"


harness.run_case(check_behavior, "the intact older chunks are restored, or the restore asks for consent")
