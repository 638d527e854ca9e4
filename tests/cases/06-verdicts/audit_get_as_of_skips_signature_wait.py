"""On a running node, "audit get --as-of" with a version that just committed fails at once, without the documented wait for its signature.

Input: one node. A key is written and signed. Eight times, another key is written, and "audit get" reads the first key as of that version.
Expected: the command waits up to 2 s for the next checkpoint, and prints the value (docs/operations/audit.md#signed-records).
Actual: it exits with status 1: "no signature covers the requested records".

With CASE_CONTROL=1 the later writes are of the same key."""
import os

from harness import format_result, parse_version, run_case, run_command, start_cluster


def check_behavior():
    cluster, failures = start_cluster(1, "--insecure"), []
    cluster.put_value("key", "1")
    cluster.wait_until_signed()
    for _ in range(8):
        version = parse_version(cluster.put_value("key" if os.environ.get("CASE_CONTROL") else "other", "2"))
        result = run_command("audit", "get", cluster.get_data_directory(1) / "ledger", "key", "--as-of", version, check=False)
        if result.returncode != 0:
            failures.append(format_result(result))
    return not failures, f"{len(failures)} of 8 commands fail {failures[-1:]}"


run_case(check_behavior, "audit get waits for the signature")
