"""Input: "restore" reads the directory archive of a running cluster. Each read of the directory "increments" takes 4 s (strace
delays it, as a slow network file system would), and the uploader merges increments meanwhile.
Expected: restore keeps at least the restorable_version that the node reported before the command began, or fails.
Actual: the listing has neither the merged increments nor their replacement. restore exits with status 0, without a warning
and without writes that were archived before it began.
CASE_CONTROL=1 stops the writes before the command, so nothing is merged; the delay stays."""
import json
import os
import shutil
import subprocess
import sys
import threading

from harness import create_directory, parse_version, require_setup, run_case, start_cluster, start_process, wait_until

ATTEMPT_COUNT = 3


def check_restore():
    require_setup(shutil.which("strace"), "strace in PATH", "none")
    archive = create_directory("archive")
    cluster = start_cluster(1, "--insecure", "--archive", archive)
    cluster.import_rows("early", 2000)
    increments = archive / cluster.get_ledger_id() / "increments"
    is_stopped = threading.Event()

    def write_values():
        while not is_stopped.wait(0.1):
            cluster.send_request(1, "POST", "/v1/transactions", {"writes": [{"key": "container", "value": "v" * 100}]})

    def count_increments():
        return len(os.listdir(increments)) if increments.is_dir() else 0

    threading.Thread(target=write_values, daemon=True).start()
    for _ in range(ATTEMPT_COUNT):
        require_setup(wait_until(lambda: count_increments() >= 8, 25), "8 increments within 25 s", count_increments())
        if os.environ.get("CASE_CONTROL") == "1":
            is_stopped.set()
            wait_until(lambda: cluster.get_status()["archive"]["lag_seconds"] == 0, 10)
        restorable_version = cluster.get_status()["archive"]["restorable_version"]
        process = start_process(["strace", "-f", "-o", os.devnull, "-P", increments, "-e", "trace=getdents64", "-e", "inject=getdents64:delay_exit=4000000",
                                 os.path.abspath(sys.argv[1]), "restore", archive, *cluster.get_trust_flags(), "--dry-run", "--json",
                                 "--output-dir", cluster.directory / "restored"], stdout=subprocess.PIPE, stderr=subprocess.PIPE, encoding="utf-8")
        stdout, stderr = process.communicate()
        if process.returncode != 0:
            require_setup("ledgerkv restore" in stderr, "strace runs restore", stderr[-300:])
            return True, f"restore fails with {stderr[-200:]!r}"
        summary = json.loads(stdout)
        kept_version = parse_version(summary["parent"]["transaction_id"])
        # The last archived record is the checkpoint that signs the earlier ones, and is not kept.
        passed = summary["last_version"] >= restorable_version
        if not passed or is_stopped.is_set():
            break
    return passed, f"restorable_version was {restorable_version}; restore exits with status 0, keeps version {kept_version} and warns of {summary['warnings']}"


run_case(check_restore, "restore reaches the restorable_version from before its start, or fails")
