"""Input: three nodes of release 0.2.0 with an archive. The first chunk is pruned everywhere and lost, and accept_loss_through ends the alarm.
During a rolling upgrade, node 3 starts the new binary with an empty data directory.
Expected: node 3 becomes ready, since "a chunk that no member has blocks neither a rebuild nor a removal".
Actual with 0.2.0-dev, which is now refused: it stays not ready and never ends its deferred copy, for as long as one peer runs the earlier build.
CASE_CONTROL=1 upgrades nodes 1 and 2 first. CASE_FAULT=none leaves the archive intact, and CASE_FAULT=outage unmounts it instead.
The case needs LEDGERKV_TEST_PREVIOUS_BINARY."""
import os
import shutil
import sys
import time

from harness import Cluster, create_directory, require_setup, run_case, wait_until

FIRST_VALUE = "held by the first owner"


def get_archive_status(cluster, node_id):
    return cluster.get_status(node_id).get("archive", {})


def find_files(directory, content):
    return [path for path in directory.rglob("*") if path.is_file() and path.parent.name != "increments" and content in path.read_bytes()]


def write_until_all_pruned(cluster, node_ids, version):
    def write_batch():
        cluster.import_rows(f"padding/{time.time_ns()}", 300, 1000)
        return all(get_archive_status(cluster, node_id).get("pruned_version", 0) >= version for node_id in node_ids)

    require_setup(wait_until(write_batch, 45, 0.5), f"nodes {node_ids} prune version {version} within 45 s", get_archive_status(cluster, node_ids[0]))


def prepend_setting(cluster, line):
    for path in cluster.config_directory.glob("node-*/config.toml"):
        path.write_text(line + "\n" + path.read_text())


def restart_nodes(cluster, *node_ids):
    for node_id in node_ids:
        cluster.stop_nodes(node_id)
        cluster.start_nodes(node_id)
        cluster.require_ready(*cluster.node_ids)


def check_rebuild():
    new_binary, earlier_binary, fault = sys.argv[1], os.environ.get("LEDGERKV_TEST_PREVIOUS_BINARY"), os.environ.get("CASE_FAULT", "loss")
    require_setup(earlier_binary, "the path of release 0.2.0 in LEDGERKV_TEST_PREVIOUS_BINARY", earlier_binary)
    sys.argv[1] = earlier_binary
    archive_directory = create_directory("objects")
    cluster = Cluster(3, "--insecure", "--archive", archive_directory, "--local-retention=128KiB", "--chunk-size=64KiB", "--snapshot-interval=100")
    prepend_setting(cluster, 'wal_retention = "1 MiB"')
    cluster.start_all_nodes()
    cluster.put_value("container", FIRST_VALUE)
    cluster.put_value("container", "held by the second owner")
    write_until_all_pruned(cluster, cluster.node_ids, 1000)
    if fault == "loss":
        for path in find_files(archive_directory, FIRST_VALUE.encode()):
            path.unlink()
        for path in cluster.config_directory.glob("node-*/config.toml"):
            path.write_text(path.read_text().replace("[archive]\n", "[archive]\naccept_loss_through = 200\n"))
    if os.environ.get("CASE_CONTROL"):
        sys.argv[1] = new_binary
    restart_nodes(cluster, *cluster.node_ids)
    time.sleep(8)  # An idle cluster trims its WAL, so that a new node copies files.
    require_setup(not cluster.has_archive_alarm(), "no archive alarm", get_archive_status(cluster, 1))
    if fault == "outage":
        archive_directory.rename(archive_directory.with_name("unmounted"))
    sys.argv[1] = new_binary
    cluster.stop_nodes(3)
    shutil.rmtree(cluster.get_data_directory(3))
    cluster.start_nodes(3, host="b")
    is_ready = cluster.wait_until_ready(3, timeout=50)
    return is_ready, f"node 3 is ready: {is_ready}; alarms: {cluster.get_status(3).get('alarms')}; {cluster.read_diagnostics(3)[-700:]}"


run_case(check_rebuild, "node 3 is ready within 50 s")
