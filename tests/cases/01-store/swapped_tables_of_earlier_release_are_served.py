"""A node serves an overwritten value if two tables that 0.2.0-dev wrote exchange their names before the upgrade.

Input: three nodes write one key in each of several snapshot intervals, and stop. Their hashes are removed, since 0.2.0-dev wrote none.
The two newest tables of node 2 that hold the key exchange
their names. Neither is the store's newest table, and no file's content changes. All nodes start.
Expected: a linearizable read on node 2 returns the last value, or an error (docs/reference/guarantees.md#storage-faults).
Actual: the MANIFEST of 0.2.0-dev has no hash of the tables, and nothing else binds a table to its name. Node 2 returns an earlier value with status 200.
--control or CASE_CONTROL=1 keeps the hashes."""
import os
import sys
import time

import harness
from forged_table_and_manifest_are_served import remove_all_hashes

IS_CONTROL = "--control" in sys.argv or bool(os.environ.get("CASE_CONTROL"))
sys.argv = [argument for argument in sys.argv if argument != "--control"]


def check_behavior():
    cluster = harness.start_cluster(3, "--insecure", "--snapshot-interval=50")
    cluster.wait_until_signed()
    time.sleep(3)
    for batch_index in range(4):
        cluster.send_request(1, "PUT", f"/v1/kv/large/{batch_index}", os.urandom(140 << 10))
        if batch_index < 3:
            cluster.put_value("holder", f"holder-{batch_index}")
        for index in range(52):
            cluster.put_value(f"row/{index}", str(index))
    cluster.wait_until_signed()
    time.sleep(2)
    cluster.stop_nodes()
    for node_id in () if IS_CONTROL else cluster.node_ids:
        remove_all_hashes(cluster.get_data_directory(node_id))
    tables = sorted(table for table in cluster.get_data_directory(2).glob("store/*.sst") if table.stat().st_size > 140 << 10)
    harness.require_setup(len(tables) >= 3, "three tables with a large value", tables)
    temporary_path = tables[-2].rename(cluster.directory / "table")
    tables[-3].rename(tables[-2])
    temporary_path.rename(tables[-3])
    cluster.start_all_nodes()
    answers = {node_id: cluster.send_request(node_id, "GET", "/v1/kv/holder") for node_id in cluster.node_ids}
    values = {node_id: content.get("value") for node_id, (status, content) in answers.items() if status in (200, 404)}
    return set(values.values()) <= {"holder-2"}, f"the nodes return {values}"


harness.run_case(check_behavior, "no node returns a value other than 'holder-2'")
