"""A node returns records of another history from an archive that combines the objects of two.

Input: two deployments from one output of init write other values to the same keys. The second one's archived chunks and attestations
that start by version 300 are replaced with those of the first. Node 1 restarts, and is asked for a pruned record.
Expected: its own record, or an error ("Authentic records" in docs/reference/guarantees.md).
Actual: the other history's chunks count as damage, and the archive ends with the node's history, so an earlier chunk is accepted on its attestations.
CASE_CONTROL=1 replaces nothing."""
import os
import shutil

import harness

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"


def list_chunk_paths(archive):
    """Returns the path of each chunk by its first and last version."""
    return {tuple(map(int, path.stem.split("-"))): path for path in archive.rglob("*.chunk")}


def list_objects(archive, is_selected):
    """Returns the chunks for whose first and last version is_selected is true, and their attestations."""
    chunk_paths = {last: path for (first, last), path in list_chunk_paths(archive).items() if is_selected(first, last)}
    attestation_paths = [path for path in archive.rglob("attestations/**/*.node-*") if int(path.stem) in chunk_paths]
    return [*chunk_paths.values(), *attestation_paths]


def check_behavior(lost_version=0):
    archive = harness.create_directory("archive")
    cluster = harness.Cluster(3, "--insecure", "--chunk-size=16KiB", "--snapshot-interval=20", "--archive", archive, "--local-retention=256KiB")
    shutil.copytree(cluster.config_directory, cluster.directory / "second")
    cluster.start_all_nodes()
    cluster.import_rows("rows", 1000, 200)
    cluster.write_until_pruned(500)
    cluster.switch_config_directory("second")
    other_archive = archive.rename(archive.with_name("other"))
    archive.mkdir()
    cluster.start_all_nodes()
    cluster.import_rows("rows", 2500)
    cluster.write_until_pruned(1100)
    expected_items = cluster.send_request(1, "GET", "/v1/history/rows/00001")[1]["items"]
    cluster.stop_nodes()
    if not IS_CONTROL:
        for path in list_objects(archive, lambda first, _: first <= (lost_version or 300)):
            path.unlink()
        for path in list_objects(other_archive, lambda first, last: last < lost_version if lost_version else first <= 300):
            shutil.copy(path, archive / path.relative_to(other_archive))
    cluster.start_all_nodes()
    status, history = cluster.send_request(1, "GET", "/v1/history/rows/00001?timeout=5s")
    harness.require_setup(status == 200 or not IS_CONTROL, "status 200 from the unchanged archive", history)
    return status != 200 or history["items"] == expected_items, f"node 1 answers {status} with {history}, and it wrote {expected_items}"


if __name__ == "__main__":
    harness.run_case(check_behavior, "node 1 returns its own record or an error")
