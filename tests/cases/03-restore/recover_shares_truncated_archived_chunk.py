"""Input: an archived chunk is truncated. The nodes have an alarm for it, and keep their intact copies. A majority is then lost,
and "recover" gives the new cluster the same archive.
Expected: the new cluster serves the history from the survivor's intact copy, or recover warns or fails.
Actual: recover exits with status 0 and no warning. It omits the intact copy and relies on the empty object, so histories get 503.
CASE_CONTROL=1 leaves the archived chunk intact."""
import json
import os

from harness import create_directory, format_result, require_setup, run_case, run_command, start_cluster, wait_until


def check_history():
    archive = create_directory("archive")
    cluster = start_cluster(3, "--insecure", "--chunk-size=16KiB", "--snapshot-interval=200", "--archive", archive)
    cluster.put_value("container", "held by A")
    cluster.import_rows("early", 1500)
    is_archived = wait_until(lambda: all(cluster.get_status(node_id)["archive"]["archived_version"] > 1300 for node_id in cluster.node_ids), 30)
    require_setup(is_archived, "version 1300 is archived within 30 s", cluster.get_status()["archive"])
    if os.environ.get("CASE_CONTROL") != "1":
        min(archive.glob("*/ledger/*.chunk")).write_bytes(b"")
        require_setup(wait_until(cluster.has_archive_alarm, 45, 0.5), "an archive alarm within 45 s", cluster.get_status()["archive"])
    cluster.kill_nodes()

    result = run_command("recover", cluster.get_data_directory(1), *cluster.get_trust_flags(), *cluster.member_flags, "--insecure", "--json",
                         "--output-dir", cluster.directory / "restored", "--archive", archive, "--local-retention=32KiB", check=False)
    if result.returncode != 0:
        return "chunk" in result.stderr, f"recover has {format_result(result)}"
    warnings = json.loads(result.stdout)["warnings"]
    cluster.start_restored_cluster()
    wait_until(lambda: cluster.send_request(1, "GET", "/v1/history/container")[0] == 200, 10, 0.5)
    status, content = cluster.send_request(1, "GET", "/v1/history/container")
    return status == 200 or bool(warnings), f"recover warns of {warnings}; the history gets {status} {content}"


run_case(check_history, "the recovered cluster serves the history, or recover reports the damaged chunk")
