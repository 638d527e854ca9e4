"""Two swapped tables make a node rebuild its store from a forged delta that no table of the store links to.

Input: the only voter stops. In one delta, the term of a row is raised, with valid checksums, tags and hash tree. The store keeps an unaltered copy
of that table. Two other tables of the store exchange their names.
Expected: the committed transaction ID, or an error (docs/internals/storage-faults.md#comparing-the-state).
Actual: the hash in the MANIFEST covers no such delta, so the swap counts as ordinary damage. The node answers with the altered transaction ID.
CASE_CONTROL=1 swaps no tables."""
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
    contents = {table: table.read_bytes() for table in directory.glob("store/*.sst")}
    # raise_term encodes each dotted number as one byte, and this version is a varint of two.
    term, version = map(int, transaction_id.split("."))
    edit = raise_term(directory, f"{term}.{version % 128 + 128}.{version // 128}", value)
    harness.require_setup(edit[0].stat().st_nlink > 1, "a delta that links to a table of the store", edit[0])
    rewrite_hash_tree(*edit)
    forged_table = next(table for table in contents if table.samefile(edit[0]))
    forged_table.unlink()
    forged_table.write_bytes(contents.pop(forged_table))
    harness.require_setup(len(contents) >= 2, "two other tables", sorted(contents))
    if not os.environ.get("CASE_CONTROL"):
        first, second = sorted(contents)[:2]
        temporary_path = first.rename(cluster.directory / "table")
        second.rename(first)
        temporary_path.rename(second)
    cluster.start_nodes(1)

    answers = set()
    deadline = time.monotonic() + 10
    while time.monotonic() < deadline and answers <= {transaction_id, None}:
        answers.add(cluster.send_request(1, "GET", "/v1/kv/container?timeout=1s")[1].get("transaction_id"))
        time.sleep(0.4)
    log = cluster.read_log(1)
    return answers <= {transaction_id, None}, f"the write has ID {transaction_id}; the node answers {answers}; local rebuild: {'rebuilt the store from' in log}"


harness.run_case(check_behavior, "the node never returns the altered row")
