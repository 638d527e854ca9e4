"""`recover` drops an acknowledged write, without --accept-loss, if a stale survivor is named beside one with a damaged log.

Input: node 3 stops, and nodes 1 and 2 commit several writes and are killed. Node 1 is lost. The WAL segment of node 2 is truncated.
The ledger of node 2 is intact, and reaches beyond the end of the log of node 3.
Expected: `recover` of nodes 2 and 3 fails: "If the damage may hide the end of the log, and no other log reaches as far, it fails without
--accept-loss" (docs/operations/backup.md#damaged-sources).
Actual: it exits with status 0 and without the last write. The log of node 3 is compared only with the readable part of the damaged log.
CASE_CONTROL=1 leaves out node 3, and the command fails."""
import json
import os

import harness


def commit_unflushed_write():
    """Returns the killed cluster and the version of the write, or None if node 2 has it in its ledger."""
    cluster = harness.start_cluster(3, "--insecure")
    cluster.wait_until_signed()
    cluster.stop_nodes(3)
    harness.require_setup(harness.wait_until(lambda: cluster.send_request(1, "PUT", "/v1/kv/first", b"1")[0] == 200, 20), "a write commits", "none")
    cluster.wait_until_signed()
    version = harness.parse_version(cluster.put_value("container", "held by B"))
    cluster.kill_nodes()
    is_flushed = any(b"held by B" in path.read_bytes() for path in cluster.get_data_directory(2).glob("ledger/*.open"))
    return None if is_flushed else (cluster, version)


def check_behavior():
    cluster, version = harness.wait_until(commit_unflushed_write, 60) or (None, 0)
    harness.require_setup(cluster, "a write that is only in the log", "it is in the ledger")
    survivor_ids = [2] if os.environ.get("CASE_CONTROL") == "1" else [2, 3]

    def run_recover():
        result = harness.run_command("recover", *map(cluster.get_data_directory, survivor_ids), "--dry-run", "--json",
                                     *cluster.get_trust_flags(), "--output-dir", cluster.directory / "recovered", check=False)
        return json.loads(result.stdout) if result.returncode == 0 else None

    def get_kept_version(result):
        return harness.parse_version(result["parent"]["transaction_id"])

    intact = run_recover()
    harness.require_setup(intact and get_kept_version(intact) >= version, f"version {version} is kept from the intact log", intact)
    segment_path = next(path for path in cluster.get_data_directory(2).glob("wal/*.segment") if b"held by B" in path.read_bytes())
    os.truncate(segment_path, 4096)
    if not (result := run_recover()):
        return True, "recover fails"
    return get_kept_version(result) >= version, (f"recover has exit status 0 and keeps version {get_kept_version(result)} of {version}, "
                                                 f"with the warnings {result['warnings']} and the note {result['survivors'][0].get('damage')!r}")


harness.run_case(check_behavior, "recover keeps the acknowledged write, or fails")
