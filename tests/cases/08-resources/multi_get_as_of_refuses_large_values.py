"""Input: one node with 20 values of 1 MiB. An auditor runs "get --as-of" with all their keys.
Expected: the command prints them, since GetManyAsOf takes any number of keys.
Actual: it divided its requests only by the number of keys, and got too_large.
With CASE_CONTROL=1 the values have 1 KiB."""
import os

from harness import format_result, run_case, start_cluster


def check_behavior():
    cluster, keys = start_cluster(1, "--insecure"), [f"manifest/{index:02}" for index in range(20)]
    transaction_ids = [cluster.put_value(key, "v" * (1 << (10 if os.environ.get("CASE_CONTROL") else 20))) for key in keys]
    result = cluster.run_client("get", *keys, "--as-of", transaction_ids[-1], check=False)
    printed_keys = [line.split()[0] for line in result.stdout.splitlines()]
    return result.returncode == 0 and printed_keys == keys, f"{len(printed_keys)} keys, {format_result(result)}"


run_case(check_behavior, "the command prints 20 keys")
