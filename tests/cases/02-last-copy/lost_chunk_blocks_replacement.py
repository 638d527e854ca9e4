"""Input: three nodes with an archive and the default retention. One old chunk is gone from every node and from the archive, and
accept_loss_through covers it. "member replace 3" follows while node 3 leads.
Expected: the replacement completes, since "a chunk that no member has blocks neither a rebuild nor a removal".
Actual: node 4 retries a copy of frames across that chunk, never becomes ready, and node 3 is never removed.
CASE_CONTROL=1 deletes no chunk."""
import os
import time

from harness import Cluster, create_directory, format_result, require_setup, run_case, wait_until

LOST_VALUE = "held by the first owner"


def get_archive_status(cluster, node_id):
    return cluster.get_status(node_id).get("archive", {})


def find_files(directory, content):
    return [path for path in directory.rglob("*") if path.is_file() and path.parent.name != "increments" and content in path.read_bytes()]


def check_replacement():
    archive_directory = create_directory("objects")
    cluster = Cluster(3, "--insecure", "--archive", archive_directory, "--chunk-size=64KiB", "--snapshot-interval=100")
    cluster.start_all_nodes()
    cluster.import_rows("first", 200, 1000)
    cluster.put_value("container", LOST_VALUE)
    cluster.put_value("container", "held by the second owner")
    for batch_number in range(3):
        cluster.import_rows(f"padding/{batch_number}", 1000, 1000)
        cluster.wait_until_signed()
    require_setup(wait_until(lambda: all(get_archive_status(cluster, node_id).get("archived_version", 0) >= 2900 for node_id in cluster.node_ids), 30),
                  "version 2900 is archived within 30 s", cluster.get_status())
    time.sleep(8)  # An idle cluster trims its WAL, so that a new node copies files.
    cluster.stop_nodes()
    if not os.environ.get("CASE_CONTROL"):
        for directory in [archive_directory, *(cluster.get_data_directory(node_id) / "ledger" for node_id in cluster.node_ids)]:
            for path in find_files(directory, LOST_VALUE.encode()):
                path.unlink()
    for path in cluster.config_directory.glob("node-*/config.toml"):
        path.write_text(path.read_text().replace("[archive]\n", "[archive]\naccept_loss_through = 400\n"))
    cluster.start_all_nodes()
    cluster.run_client("member", "transfer-leader", 3)
    cluster.run_client("member", "replace", 3, "--cluster-dir", cluster.config_directory, *cluster.reserve_address_flags(4))
    cluster.start_nodes(4)
    result = cluster.run_client("member", "list", "--wait=50s", check=False)
    return result.returncode == 0, (f"member list --wait=50s has {format_result(result)}; node 4 has the alarms {cluster.get_status(4).get('alarms')}; "
                                    f"{cluster.read_diagnostics(4)[-400:]}")


run_case(check_replacement, "node 4 replaces node 3 within 50 s")
