#!/usr/bin/python3
"""A delete by prefix that has deleted thousands of keys fails with the outcome not_submitted or refused.

Input: The Python client deletes two prefixes. One has 200,000 keys, and the node is stopped with SIGTERM once the first keys are gone.
The other has 2,000 keys, of which a rule protects the last; `ledgerkv delete-prefix --json` deletes a third like it.
With CASE_CONTROL=1 the node is stopped before the call, and the rule protects the first key.

Expected: No call that has deleted keys reports not_submitted ("entered no log, so you can send it again or give up") or refused ("never commits").
The outcome "covers every attempt of the call" (docs/reference/client.md, docs/reference/concepts.md, CLIENT-2, BRIEF-P2).

Actual: The calls report the outcome of their last request only. The Python errors have no count or other sign of the deleted keys.
"""
import json
import os
import sys
import threading

import harness

sys.path.insert(0, "python")
from ledgerkv import Client, LedgerError, load_credentials


def check_behavior():
    cluster, is_control = harness.start_cluster(1), os.environ.get("CASE_CONTROL") == "1"
    key_counts, outcomes = {"event/": 200_000, "container/": 2000, "trailer/": 2000}, {}
    for prefix, key_count in key_counts.items():
        for start in range(0, key_count, 1000):
            cluster.commit_writes([{"key": f"{prefix}{index:06}", "value": "v"} for index in range(start, start + 1000)])
    cluster.put_value("hold/000000/customs" if is_control else "hold/001999/customs", "inspection")
    for name in ("container", "trailer"):
        cluster.run_client("rule", "add", name, "--write", name + "/{id}", "--requires-absent", "hold/{id}/")
    client = Client(load_credentials(cluster.config_directory / "admin"), timeout=4)

    def delete_keys(prefix):
        try:
            client.delete_prefix(prefix, confirm=prefix)
        except LedgerError as failure:
            outcomes[prefix] = failure.outcome

    delete_keys("container/")
    outcomes["trailer/"] = json.loads(cluster.run_client("delete-prefix", "trailer/", "--confirm", "trailer/", "--json", check=False).stdout).get("outcome")
    if is_control:
        cluster.stop_nodes()
    (deletion := threading.Thread(target=delete_keys, args=("event/",))).start()
    if not is_control:
        harness.require_setup(harness.wait_until(lambda: cluster.get_value("event/010000") is None, 20, 0.01), "the deletion starts", None)
        cluster.stop_nodes()
    deletion.join()
    cluster.start_all_nodes()
    deleted_counts = {prefix: key_count - client.count_keys(prefix) for prefix, key_count in key_counts.items()}
    passed = not any(deleted_counts[prefix] and outcome in ("refused", "not_submitted") for prefix, outcome in outcomes.items())
    return passed, "; ".join(f"{prefix} has outcome={outcomes.get(prefix)} with {count} keys deleted" for prefix, count in deleted_counts.items())


harness.run_case(check_behavior, "no call that has deleted keys reports refused or not_submitted")
