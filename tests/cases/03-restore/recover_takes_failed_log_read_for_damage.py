"""`recover` takes one failed read of an intact write-ahead log for missing records.

Input: a node is killed after a write that is in its log, and not yet in its ledger. `recover --accept-loss` runs under strace, which fails
one of the last reads of the log with ESTALE, as a network file system may.
Expected: the command keeps the write or fails. A failure of the host "is never taken for damage" (docs/operations/backup.md#damaged-sources).
Actual: it exits with status 0 and without the write. Without the flag it reports missing records, and suggests the flag.
The case needs strace, and can miss the read. CASE_CONTROL=1 leaves out the failure."""
import collections
import json
import os
import shutil
import subprocess
import sys
import time

import harness

LAST_READ_COUNT = 24


def check_behavior():
    harness.require_setup(shutil.which("strace"), "strace in PATH", None)
    cluster = harness.start_cluster(1, "--insecure")
    cluster.wait_until_signed()
    version = harness.parse_version(cluster.put_value("container", "held by B"))
    cluster.kill_nodes()
    data_directory, trace_path = cluster.get_data_directory(1), cluster.directory / "trace"
    harness.require_setup(b"held by B" not in max(data_directory.glob("ledger/*.open")).read_bytes(), "a write that is only in the log", "it is in the ledger")

    def run_recover(*strace_flags):
        path_flags = [f"--trace-path={path}" for path in data_directory.glob("wal/*.segment")]
        command = ["strace", "-f", "-o", trace_path, "--trace=pread64", *path_flags, *strace_flags, os.path.abspath(sys.argv[1]), "recover", data_directory,
                   "--accept-loss", "--dry-run", "--json", *cluster.get_trust_flags(), "--output-dir", cluster.directory / "recovered"]
        process = harness.start_process(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        output = process.communicate()[0]
        return json.loads(output) if process.returncode == 0 else None

    # strace counts the calls of each thread, so the runs are repeated.
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline:
        harness.require_setup(run_recover(), "exit status 0 without a failure", "another status")
        read_count = max(collections.Counter(line.split()[0] for line in trace_path.read_text().splitlines() if "pread64(" in line).values())
        for ordinal in range(read_count, max(read_count - LAST_READ_COUNT, 0), -1):
            result = run_recover() if os.environ.get("CASE_CONTROL") == "1" else run_recover(f"--inject=pread64:error=ESTALE:when={ordinal}")
            if result and harness.parse_version(result["parent"]["transaction_id"]) < version:
                return False, f"after a failure of read {ordinal}, recover has exit status 0 and the warnings {result['warnings']}"
    return True, f"each run keeps version {version} or fails"


harness.run_case(check_behavior, "recover keeps the acknowledged write, or fails")
