"""`recover` keeps records of a location that neither a signature nor a survivor confirms.

Input: node 3 stops. The others are backed up under load and are lost. One value after the backup's signed version is altered, with a valid checksum.
`recover` of node 3 names the backup with --history.
Expected: the new ledger lacks the altered value, as it does after `restore`. Unsigned records are taken only "on that survivor's word" (docs/operations/backup.md),
and "a restore keeps only authenticated keys and values" (docs/reference/guarantees.md).
Actual: the command exits with status 0 and without a warning, and the new ledger's keys sign the altered value.
CASE_CONTROL=1 runs `restore` on the altered backup."""
import concurrent.futures
import itertools
import json
import os
import re
import threading

import harness

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
WRITER_COUNT = 6


def create_backup_with_unsigned_value(cluster):
    """Returns a backup directory, and a value that follows its signed version."""
    stop_event, numbers = threading.Event(), itertools.count()

    def write_values():
        while not stop_event.is_set():
            number = next(numbers)
            cluster.put_value(f"container/{number}", f"genuine-{number:08}")

    def try_backup():
        directory = cluster.create_backup()
        signed, stored = (set(re.findall(r"genuine-\d+", harness.run_command("audit", "export", "--archive", directory, *flags).stdout))
                          for flags in ([], ["--include-unsigned"]))
        return stored - signed and (directory, max(stored - signed))

    with concurrent.futures.ThreadPoolExecutor(WRITER_COUNT) as executor:
        for _ in range(WRITER_COUNT):
            executor.submit(write_values)
        try:
            result = harness.wait_until(try_backup, 40)
        finally:
            stop_event.set()
    harness.require_setup(result, "a backup with an unsigned transaction within 40 s", None)
    return result


def check_behavior():
    cluster = harness.start_cluster(3, "--insecure")
    cluster.wait_until_signed()
    cluster.stop_nodes(3)
    cluster.wait_until_signed()
    backup_directory, value = create_backup_with_unsigned_value(cluster)
    cluster.kill_nodes()
    altered_value = value.replace("genuine", "altered")
    tail_path = next(path for path in backup_directory.rglob("tails/*.open") if value.encode() in path.read_bytes())
    harness.replace_chunk_value(tail_path, value.encode(), altered_value.encode())
    output_directory = cluster.directory / "recovered"
    command = ["restore", backup_directory] if IS_CONTROL else ["recover", cluster.get_data_directory(3), "--history", backup_directory]
    result = harness.run_command(*command, *cluster.get_trust_flags(), *cluster.member_flags, "--insecure", "--json", "--output-dir", output_directory, check=False)
    if result.returncode != 0:
        harness.require_setup("signed" in result.stderr, "the command fails only at the unsigned records", result.stderr)
        return True, "the command fails"
    export = harness.run_command("audit", "export", output_directory / "node-1/data/ledger", "--trust", output_directory / "trust.json").stdout
    altered_records = [line for line in export.splitlines() if altered_value in line]
    return not altered_records, f"the new ledger has signed {altered_records}, and the warnings are {json.loads(result.stdout)['warnings']}"


if __name__ == "__main__":
    harness.run_case(check_behavior, "the new ledger has no altered record")
