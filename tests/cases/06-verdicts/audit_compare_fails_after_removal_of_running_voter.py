"""`audit compare --archive` fails permanently after the removal of a healthy, running voter.

Input: four nodes with an archive. "member remove 4" runs during writes, and no node is stopped, paused or rebuilt.
Expected: exit status 0, since every replica was intact.
Actual: node 4 does not attest the chunks that were sealed before its removal and archived after it, so every later audit has exit status 1.
CASE_CONTROL=1 ends the writes and waits for the attestations before the removal."""
import os
import subprocess
import threading
import time

import harness


def check_behavior() -> tuple[bool, str]:
    archive_directory = harness.create_directory("objects")
    cluster = harness.start_cluster(4, "--insecure", "--archive", archive_directory, "--chunk-size=64KiB")
    is_stopped = threading.Event()

    def write_values() -> None:
        while not is_stopped.is_set():
            cluster.send_request(1, "POST", "/v1/transactions", {"writes": [{"key": "container", "value": os.urandom(2000).hex()}]})

    def run_compare() -> subprocess.CompletedProcess[str]:
        result: subprocess.CompletedProcess[str] = harness.run_command("audit", "compare", "--archive", archive_directory, *cluster.get_trust_flags(), check=False)
        return result

    for _ in range(4):
        threading.Thread(target=write_values, daemon=True).start()
    time.sleep(3)
    if os.environ.get("CASE_CONTROL") == "1":
        is_stopped.set()
        time.sleep(10)
    cluster.run_client("member", "remove", 4)
    time.sleep(1)
    is_stopped.set()
    time.sleep(15)
    result = run_compare()
    return result.returncode == 0, f"exit status {result.returncode}; {[line for line in result.stdout.splitlines() if 'not attested' in line]}"


harness.run_case(check_behavior, "exit status 0")
