"""A table that fails to open hides a forged one, so the node rebuilds its store from the forged delta and serves the forged row.

Input: the only voter stops. In one table, the term of a row is raised, with valid checksums, tags and hash tree. The last byte of another table,
which no snapshot file links to, is inverted. With CASE_VARIANT=manifest, that of the MANIFEST is inverted instead.
Expected: the committed transaction ID, or an error (docs/internals/storage-faults.md#comparing-the-state).
Actual: the MANIFEST has one hash for all tables, which is compared only if they all open. The node answers with the altered transaction ID.
CASE_CONTROL=1 inverts no byte."""
import os
import time

import harness
from forged_row_is_served_until_comparison import raise_term
from forged_table_and_manifest_are_served import rewrite_hash_tree


def check_behavior():
    cluster = harness.start_cluster(1, "--insecure", "--snapshot-interval=50")
    cluster.import_rows("rows", 3000)  # A compaction writes a table that is no delta.
    cluster.wait_until_signed()
    time.sleep(3)
    value = os.urandom(140 << 10)
    transaction_id = cluster.send_request(1, "PUT", "/v1/kv/container", value)[1]["transaction_id"]
    for index in range(55):
        cluster.put_value(f"row/{index}", str(index))
    cluster.wait_until_signed()
    time.sleep(2)
    cluster.stop_nodes()
    directory = cluster.get_data_directory(1)
    # raise_term encodes each dotted number as one byte, and this version is a varint of two.
    term, version = map(int, transaction_id.split("."))
    edit = raise_term(directory, f"{term}.{version % 128 + 128}.{version // 128}", value)
    harness.require_setup(edit[0].stat().st_nlink > 1, "a delta that links to a table of the store", edit[0])
    rewrite_hash_tree(*edit)
    tables = [table for table in directory.glob("store/*.sst") if table.stat().st_nlink == 1]
    harness.require_setup(tables, "a table that no snapshot file links to", sorted(directory.glob("store/*")))
    if not os.environ.get("CASE_CONTROL"):
        path = directory / "store/MANIFEST" if os.environ.get("CASE_VARIANT") == "manifest" else max(tables)
        harness.invert_byte(path, path.stat().st_size - 1)
    cluster.start_nodes(1)

    answers = set()
    deadline = time.monotonic() + 10
    while time.monotonic() < deadline and answers <= {transaction_id, None}:
        answers.add(cluster.send_request(1, "GET", "/v1/kv/container?timeout=1s")[1].get("transaction_id"))
        time.sleep(0.4)
    log = cluster.read_log(1)
    harness.require_setup("store is damaged" in log, "the node logs the damage", log[-400:])
    return answers <= {transaction_id, None}, f"the write has ID {transaction_id}; the node answers {answers}; local rebuild: {'rebuilt the store from' in log}"


harness.run_case(check_behavior, "the node never returns the altered row")
