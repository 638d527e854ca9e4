"""The replacement of a node with a full disk discards the last intact file of a chunk.

Input: three nodes with an archive. Only node 3 retains the first chunk, whose archived copy has an inverted byte.
Its disk fills, so it runs with a closed replica. "member replace 3" follows. Space is freed 40 s later. No link is cut.
Expected: a member "that runs with a closed replica counts as a possible holder" (docs/internals/recovery.md#old-chunks), so node 3 stays until its chunks are copied.
Actual: a closed replica sends no consensus message, so the leader removes node 3 after 30 s. No member returns the first write.
The case needs root and unshare. CASE_CONTROL=1 frees the space after 5 s."""
import os
import pathlib
import shutil
import sys

import harness
from rebuild_ignores_cut_off_holder import IS_CONTROL, start_cluster_with_holders

sys.path.append(str(pathlib.Path(__file__).resolve().parent.parent / "09-disks"))
from restart_on_full_disk_loses_reserve import list_full_nodes, mount_volume, run_tool


def check_behavior():
    harness.require_setup(os.geteuid() == 0, "root", "another user")
    cluster, _, first_id = start_cluster_with_holders(3, (3,), lambda cluster: mount_volume(cluster.get_data_directory(3)))
    filler_path = cluster.get_data_directory(3) / "other-program.log"
    run_tool("fallocate", "-l", shutil.disk_usage(filler_path.parent).free, filler_path)
    is_full = harness.wait_until(lambda: cluster.put_value("cargo", "v" * 50_000) and list_full_nodes(cluster), 15)
    harness.require_setup(is_full, "node 3 reports a full disk", cluster.read_diagnostics(3)[-400:])
    cluster.run_client("member", "replace", 3, "--cluster-dir", cluster.config_directory, *cluster.reserve_address_flags(4))
    cluster.node_ids.append(4)
    cluster.start_nodes(4)
    result = harness.run_command("member", "list", f"--wait={5 if IS_CONTROL else 40}s", *cluster.get_endpoint_flags(2), check=False)
    state = cluster.send_request(3, "GET", "/readyz")[1]
    filler_path.unlink()
    harness.run_command("member", "list", "--wait=25s", *cluster.get_endpoint_flags(2))
    harness.wait_until(lambda: not cluster.get_status(4).get("alarms"), 10)
    statuses = [cluster.send_request(node_id, "GET", f"/v1/kv/container?as_of={first_id}&timeout=2s")[0] for node_id in (1, 2, 4)]
    return 200 in statuses, f"member list --wait has {harness.format_result(result)} while node 3 reports {state}; the read as of {first_id} has the statuses {statuses}"


if not os.environ.get("CASE_MOUNT_NAMESPACE") and os.geteuid() == 0:
    os.execvpe("unshare", ["unshare", "-m", sys.executable, "-B", *sys.argv], {**os.environ, "CASE_MOUNT_NAMESPACE": "1"})
harness.run_case(check_behavior, "a member returns the first write")
