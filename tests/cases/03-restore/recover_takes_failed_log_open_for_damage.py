"""`recover` drops an acknowledged write, without --accept-loss, if the open of an intact WAL segment fails with EIO.

Input: node 3 stops, and nodes 1 and 2 commit a write and are killed. Node 1 is lost. `recover` of nodes 2 and 3 runs under strace, which
fails the open of the segment of node 2 with EIO, as a network file system does in an outage. No file is damaged.
Expected: the command keeps the write or fails. Only a failed read of a block and a corrupt inode are damage; a location that does not
answer "is never taken for damage" (docs/operations/backup.md#damaged-sources).
Actual: it exits with status 0 and without the write. The same command without the failure keeps the write.
The case needs strace. CASE_CONTROL=1 leaves out the failure."""
import json
import os
import shutil
import subprocess
import sys

import harness


def commit_unflushed_write():
    """Returns the killed cluster and the version of the write, or None if node 2 has it in its ledger."""
    cluster = harness.start_cluster(3, "--insecure")
    cluster.wait_until_signed()
    cluster.stop_nodes(3)
    harness.require_setup(harness.wait_until(lambda: cluster.send_request(1, "PUT", "/v1/kv/first", b"1")[0] == 200, 20), "a write commits", "none")
    version = harness.parse_version(cluster.put_value("container", "held by B"))
    cluster.kill_nodes()
    is_flushed = any(b"held by B" in path.read_bytes() for path in cluster.get_data_directory(2).glob("ledger/*.open"))
    return None if is_flushed else (cluster, version)


def check_behavior():
    harness.require_setup(shutil.which("strace"), "strace in PATH", None)
    cluster, version = harness.wait_until(commit_unflushed_write, 60) or (None, 0)
    harness.require_setup(cluster, "a write that is only in the log", "it is in the ledger")
    paths = [path for path in cluster.get_data_directory(2).glob("wal/*.segment") if b"held by B" in path.read_bytes()]
    harness.require_setup(len(paths) == 1, "one segment has the write", paths)

    def run_recover(*strace_flags):
        command = ["strace", "-f", "-o", os.devnull, "--trace=openat", f"--trace-path={paths[0]}", *strace_flags, os.path.abspath(sys.argv[1]), "recover",
                   cluster.get_data_directory(2), cluster.get_data_directory(3), "--dry-run", "--json", *cluster.get_trust_flags(), "--output-dir", cluster.directory / "recovered"]
        process = harness.start_process(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        output = process.communicate()[0]
        return json.loads(output) if process.returncode == 0 else None

    def get_kept_version(result):
        return harness.parse_version(result["parent"]["transaction_id"])

    intact = run_recover()
    harness.require_setup(intact and get_kept_version(intact) >= version, f"version {version} is kept without a failure", intact)
    result = run_recover() if os.environ.get("CASE_CONTROL") == "1" else run_recover("--inject=openat:error=EIO:when=1")
    if not result:
        return True, "recover fails"
    return get_kept_version(result) >= version, f"recover has exit status 0 and keeps version {get_kept_version(result)} of {version}, with the warnings {result.get('warnings')}"


harness.run_case(check_behavior, "recover keeps the acknowledged write, or fails")
