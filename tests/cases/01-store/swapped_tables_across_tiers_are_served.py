"""A node serves an overwritten value if a delta and a compacted table that 0.2.0-dev wrote exchange their names before the upgrade.

Input: a node overwrites the same keys until it has compacted its deltas. One more delta has the same key range, a larger value, and a new value of
the key "holder". The node stops, its hashes are removed, since 0.2.0-dev wrote none, and that delta and the compacted table exchange their names. No file's content changes.
Expected: a linearizable read returns the last value, or an error (docs/reference/guarantees.md#storage-faults).
Actual: each file covers the other's key range and fits its run, and the order of tables is checked only within a tier. The node returns the earlier value.
CASE_CONTROL=1 swaps no tables."""
import os
import time

import harness
from forged_table_and_manifest_are_served import remove_all_hashes

SNAPSHOT_INTERVAL = 20
FIRST_COMPACTION_DELTA_COUNT = 17


def write_interval(cluster, key, value, padding_bytes):
    """Commits transactions through the next multiple of SNAPSHOT_INTERVAL."""
    padding = os.urandom(padding_bytes // 2).hex()
    transaction_id = cluster.commit_writes([{"key": key, "value": value}, {"key": "padding", "value": padding}])
    last_version = (harness.parse_version(transaction_id) // SNAPSHOT_INTERVAL + 1) * SNAPSHOT_INTERVAL
    while harness.parse_version(transaction_id) < last_version:
        transaction_id = cluster.put_value("row", "1")


def send_refused_requests(cluster, request_numbers):
    """Sends refused requests, which take no version, from the client whose page is the first row of a table."""
    for request_number in request_numbers:
        request = {"client_id": "a", "request_number": request_number, "conditions": [{"key": "absent", "value": "1"}], "writes": [{"key": "row", "value": "1"}]}
        status, content = cluster.send_request(1, "POST", "/v1/transactions", request)
        harness.require_setup(status == 409, "status 409", content)


def check_behavior():
    cluster = harness.start_cluster(1, "--insecure", f"--snapshot-interval={SNAPSHOT_INTERVAL}")
    directory = cluster.get_data_directory(1) / "store"
    send_refused_requests(cluster, [1])
    for _ in range(FIRST_COMPACTION_DELTA_COUNT):
        write_interval(cluster, "holder", "first", 140 << 10)
    is_compacted = harness.wait_until(lambda: len(list(directory.glob("*.sst"))) == 1, 10)
    harness.require_setup(is_compacted, "one table", os.listdir(directory))
    send_refused_requests(cluster, range(2, 1100))  # The next delta deletes the page of request 1, so it has the same first key as the compacted table.
    write_interval(cluster, "holder", "second", 160 << 10)
    write_interval(cluster, "other", "1", 140 << 10)  # The newest table keeps its name, and has the current metadata.
    harness.require_setup(harness.wait_until(lambda: len(list(directory.glob("*.sst"))) == 3, 10), "three tables", os.listdir(directory))
    cluster.wait_until_signed()
    cluster.stop_nodes()
    remove_all_hashes(cluster.get_data_directory(1))
    if not os.environ.get("CASE_CONTROL"):
        compacted_table, delta_table = sorted(directory.glob("*.sst"))[:2]
        temporary_path = compacted_table.rename(cluster.directory / "table")
        delta_table.rename(compacted_table)
        temporary_path.rename(delta_table)
    cluster.start_all_nodes()
    status, content = cluster.send_request(1, "GET", "/v1/kv/holder")
    return status not in (200, 404) or content.get("value") == "second", f"the read has status {status} and the value {content.get('value')!r}"


harness.run_case(check_behavior, "the node returns no value other than 'second'")
