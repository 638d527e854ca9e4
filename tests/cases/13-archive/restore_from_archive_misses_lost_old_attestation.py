"""A restore whose only source is the shared archive succeeds although an old chunk has lost each attestation.

Input: a cluster with over 300 archived chunks, and a snapshot after them. The archive loses the attestations of one of its first 20 chunks. The cluster is lost,
and "restore" reads the archive and gives it to the new cluster. CASE_CONTROL=1 adds --accept-missing-history, which checks every chunk.
Expected: the new cluster serves the history of a key in that chunk, or the command fails.
Actual: restore exits with status 0, and gives the same warning of unchecked versions as for an intact archive. That history gets 503."""
import json
import os
import time

from harness import Cluster, create_directory, format_result, require_setup, run_case, wait_until

FIRST_VALUE = b"held by the first owner"


def check_behavior() -> tuple[bool, str]:
    archive_directory = create_directory("archive")
    cluster = Cluster(1, "--insecure", "--chunk-size=4KiB", "--snapshot-interval=200", "--archive", archive_directory)
    config_path = cluster.get_node_directory(1) / "config.toml"
    config_path.write_text(config_path.read_text().replace("[archive]\n", '[archive]\nsnapshot_every = "2s"\n'))
    cluster.start_all_nodes()
    cluster.import_rows("first", 40, 1000)
    cluster.put_value("container", FIRST_VALUE.decode())
    cluster.put_value("container", "held by the second owner")
    cluster.import_rows("early", 1400, 1000)
    is_archived = wait_until(lambda: cluster.get_status()["archive"]["archived_version"] > 1390, 50)
    require_setup(is_archived, "version 1390 is archived within 50 s", cluster.get_status()["archive"])

    def has_recent_snapshot() -> bool:
        cluster.import_rows(f"padding/{time.monotonic()}", 50, 1)
        return any(int(path.stem) >= 1400 for path in archive_directory.glob("*/snapshots/*.json"))

    require_setup(wait_until(has_recent_snapshot, 40, 1), "an archived snapshot after version 1400 within 40 s", cluster.get_status()["archive"])
    cluster.stop_nodes()
    chunk_paths = sorted(archive_directory.glob("*/ledger/*.chunk"))
    require_setup(len(chunk_paths) > 300, "over 300 archived chunks", len(chunk_paths))
    last_version = next(path for path in chunk_paths if FIRST_VALUE in path.read_bytes()).stem.split("-")[1]
    attestation_paths = list(archive_directory.glob(f"*/attestations/**/{last_version}.*"))
    require_setup(attestation_paths, f"an attestation of version {last_version}", attestation_paths)
    for path in attestation_paths:
        path.unlink()
    flags = ["--accept-missing-history"] if os.environ.get("CASE_CONTROL") == "1" else []
    result = cluster.run_restore(archive_directory, "--insecure", "--json", "--archive", archive_directory, "--local-retention=32KiB", *flags, check=False)
    if result.returncode != 0:
        return True, f"restore has {format_result(result)}"
    cluster.start_restored_cluster()
    status, _ = cluster.send_request(1, "GET", "/v1/history/container?timeout=3s")
    return status == 200, f"restore exits with status 0 and warns of {json.loads(result.stdout)['warnings']}; the history gets {status}"


run_case(check_behavior, "restore fails, or the new cluster serves the history")
