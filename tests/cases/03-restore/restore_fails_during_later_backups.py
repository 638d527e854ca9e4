"""Input: "restore" reads an intact backup slowly (strace delays one read by 8 s), and two scheduled backups complete meanwhile.
Expected: restore keeps the records of the run that it listed, or fails without a verdict on the source.
Actual: the second backup deletes the tail that restore listed. restore reports "records are damaged or missing", and advises a
--to that loses acknowledged writes.
CASE_CONTROL=1 runs only one backup meanwhile."""
import json
import os
import shutil
import subprocess
import sys

from harness import create_directory, require_setup, run_case, start_cluster, start_process, wait_until


def check_restore():
    require_setup(shutil.which("strace"), "strace in PATH", "none")
    cluster = start_cluster(1, "--insecure", "--chunk-size=16KiB", "--snapshot-interval=500")
    cluster.import_rows("early", 700)
    cluster.wait_until_signed()
    cluster.import_rows("middle", 200)
    location, trace_path = create_directory("backup"), cluster.directory / "trace"
    first_run = json.loads(cluster.run_client("backup", location, "--json").stdout)
    process = start_process(["strace", "-f", "-o", trace_path, "-P", max(location.glob("*/snapshots/*.json")), "-e", "trace=pread64",
                             "-e", "inject=pread64:delay_enter=8000000:when=1", os.path.abspath(sys.argv[1]), "restore", location,
                             *cluster.get_trust_flags(), "--dry-run", "--json", "--output-dir", cluster.directory / "restored"],
                            stdout=subprocess.PIPE, stderr=subprocess.PIPE, encoding="utf-8")
    require_setup(wait_until(lambda: trace_path.exists() and "pread64" in trace_path.read_text(), 10), "restore reads the snapshot", "no read")
    for index in range(1 if os.environ.get("CASE_CONTROL") == "1" else 2):
        cluster.import_rows(f"late/{index}", 100)
        cluster.run_client("backup", location)
    require_setup(process.poll() is None, "restore outlasts the backups", "it has ended")
    stdout, stderr = process.communicate()
    cluster.run_restore(location, "--dry-run", "--insecure")
    if process.returncode == 0:
        last_version = json.loads(stdout)["last_version"]
        return last_version >= first_run["signed_version"], f"restore reaches version {last_version}"
    return "damaged" not in stderr and "--to" not in stderr, f"the first run was signed through {first_run['signed_version']}; {stderr}"


run_case(check_restore, "restore keeps the first run's records, or fails without calling the backup damaged")
