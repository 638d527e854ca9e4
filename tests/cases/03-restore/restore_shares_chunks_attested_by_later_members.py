"""Input: the three nodes of a cluster are replaced, and later the cluster gets an archive. "restore --to" then returns to a
version before the replacements, and gives the new cluster the same archive, as docs/operations/backup.md#earlier-records advises.
Expected: the new cluster serves the history of the kept transactions, and can be backed up.
Actual: restore succeeds without a warning. The new nodes know none of the keys that attested the shared chunks, so histories
get 503 permanently, the intact archive has an alarm, and every full backup fails.
CASE_CONTROL=1 leaves out the replacements."""
import json
import os

from harness import create_directory, format_result, require_setup, run_case, start_cluster, wait_until


def replace_member(cluster, old_id):
    new_id = max(cluster.client_ports) + 1
    cluster.run_client("member", "replace", old_id, "--cluster-dir", cluster.config_directory, *cluster.reserve_address_flags(new_id))
    cluster.start_nodes(new_id)
    cluster.node_ids = [node_id for node_id in cluster.node_ids if node_id != old_id] + [new_id]
    cluster.run_client("member", "list", "--wait=30s")
    cluster.kill_nodes(old_id)


def enable_archive(cluster, archive):
    for node_id in cluster.node_ids:
        cluster.stop_nodes(node_id)
        with open(cluster.get_node_directory(node_id) / "config.toml", "a") as file:
            file.write(f'\n[archive]\nlocation = "{archive}"\n')
        cluster.start_nodes(node_id)
        cluster.require_ready(node_id)


def check_history():
    cluster = start_cluster(3, "--insecure", "--chunk-size=16KiB", "--snapshot-interval=200")
    first_id = cluster.put_value("container", "held by A")
    cluster.import_rows("early", 1500)
    restored_version = cluster.wait_until_signed()
    if os.environ.get("CASE_CONTROL") != "1":
        for node_id in (3, 2, 1):
            replace_member(cluster, node_id)
    archive = create_directory("archive")
    enable_archive(cluster, archive)
    cluster.import_rows("late", 300)
    is_archived = wait_until(lambda: all(cluster.get_status(node_id)["archive"]["archived_version"] > restored_version for node_id in cluster.node_ids), 30)
    require_setup(is_archived, f"version {restored_version} is archived within 30 s", cluster.get_status(cluster.node_ids[0]))
    cluster.stop_nodes()

    result = cluster.run_restore(archive, "--insecure", "--json", "--to", restored_version, "--archive", archive, "--local-retention=32KiB")
    cluster.node_ids = [1, 2, 3]
    cluster.start_restored_cluster()
    wait_until(lambda: cluster.send_request(1, "GET", "/v1/history/container")[0] == 200, 10, 0.5)
    status, content = cluster.send_request(1, "GET", "/v1/history/container")
    backup = cluster.run_client("backup", create_directory("backup"), "--timeout=3s", check=False)
    passed = status == 200 and [item["transaction_id"] for item in content["items"]] == [first_id] and backup.returncode == 0
    return passed, f"restore warns of {json.loads(result.stdout)['warnings']}; the history gets {status} {content}; backup has {format_result(backup)[:120]}"


run_case(check_history, "the restored cluster serves the kept history, and backup succeeds")
