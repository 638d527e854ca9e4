"""Input: three nodes with an intact archive. Node 3 keeps the whole ledger, and the others have pruned its first 20 MB.
transfer_per_second is 1 MiB, which stands for 10 GB at the default rate. "member remove 3 --timeout=60s" is repeated, as docs/operations/membership.md advises.
Expected: the read takes 20 s, so the longer timeout suffices, or a repetition "uses the earlier reads".
Actual: the client sends no timeout, so the node refuses after 7.5 s, and each repetition reads the archive from the first version again.
CASE_CONTROL=1 keeps the default transfer_per_second."""
import base64
import os
import time

from harness import Cluster, create_directory, format_result, require_setup, run_case, wait_until


def get_archive_status(cluster, node_id):
    return cluster.get_status(node_id).get("archive", {})


def check_removal():
    cluster = Cluster(3, "--insecure", "--archive", create_directory("objects"), "--chunk-size=1MiB", "--snapshot-interval=100")
    paths = {node_id: cluster.get_node_directory(node_id) / "config.toml" for node_id in cluster.node_ids}
    for node_id in (1, 2):
        paths[node_id].write_text(paths[node_id].read_text().replace("[archive]\n", '[archive]\nlocal_retention = "1 MiB"\n'))
    cluster.start_all_nodes()
    for _ in range(100):
        last_id = cluster.put_value("document", base64.b64encode(os.urandom(200_000)).decode())
    version = int(last_id.split(".")[1])

    def write_batch():
        cluster.import_rows(f"padding/{time.time_ns()}", 500, 100)
        return all(get_archive_status(cluster, node_id).get("pruned_version", 0) >= version - 10 for node_id in (1, 2))

    require_setup(wait_until(write_batch, 40, 0.5), f"nodes 1 and 2 prune version {version - 10} within 40 s", get_archive_status(cluster, 1))
    for node_id, path in paths.items():
        if not os.environ.get("CASE_CONTROL"):
            path.write_text(path.read_text().replace("[archive]\n", '[archive]\ntransfer_per_second = "1 MiB"\n'))
        cluster.stop_nodes(node_id)
        cluster.start_nodes(node_id)
        cluster.require_ready(*cluster.node_ids)
    time.sleep(3)
    require_setup(not cluster.has_archive_alarm(), "no archive alarm", get_archive_status(cluster, 1))
    results = []
    while len(results) < 4 and (not results or results[-1].returncode):
        results.append(cluster.run_client("member", "remove", 3, "--timeout=60s", check=False))
    return results[-1].returncode == 0, f"attempt 1 has {format_result(results[0])}; attempt {len(results)} has {format_result(results[-1])}"


run_case(check_removal, "one of four removals succeeds")
