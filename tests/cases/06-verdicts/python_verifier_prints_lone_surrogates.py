"""Input: the Python verifier checks the receipt of a transaction whose value is not UTF-8.
Expected: it prints value_base64, as "receipt verify --json" does.
Actual: it prints a value with lone surrogates, which Go reads as U+FFFD, so different values look equal.

The case needs /usr/bin/python3 with the package cryptography. With CASE_CONTROL=1 the value is UTF-8."""
import json
import os
import subprocess

from harness import create_directory, require_setup, run_case, start_cluster


def check_output():
    cluster, path = start_cluster(1), create_directory("receipt") / "receipt.json"
    writes = [{"key": "seal", "value": "é"} if os.environ.get("CASE_CONTROL") == "1" else {"key": "seal", "value_base64": "//6A"}]
    path.write_text(cluster.run_client("receipt", "get", cluster.commit_writes(writes)).stdout)
    result = subprocess.run(["/usr/bin/python3", "-B", "verifier", "receipt", path, *cluster.get_trust_flags()], capture_output=True, text=True)
    require_setup(result.returncode == 0, "a valid receipt", result.stdout + result.stderr)
    printed_writes = json.loads(result.stdout)["writes"]
    return printed_writes == writes, json.dumps(printed_writes)


run_case(check_output, "the verifier prints the writes as they were sent")
