"""Input: the archive loses the pruned chunk in the middle of the pruned versions, and the operator sets accept_loss_through. A key was written in a later, intact, pruned chunk.
Expected: a read as of the time of that write returns its value, as the read as of its ID does (docs/operations/archive.md: "Other chunks stay readable").
Actual: the binary search for every pruned time starts in the lost chunk, so the read gets 503 permanently.
CASE_CONTROL=1 deletes nothing."""
import os
import re
import time

import harness


def check_behavior():
    archive = harness.create_directory("archive")
    cluster = harness.start_cluster(1, "--insecure", "--archive", archive, "--local-retention=1KiB", "--chunk-size=64KiB", "--snapshot-interval=10")
    cluster.import_rows("first", 3000, 500)
    transaction_id = cluster.put_value("container", "ship")
    cluster.put_value("container", "yard")
    record_time = cluster.send_request(1, "GET", "/v1/history/container")[1]["items"][1]["time"]
    cluster.write_until_pruned(harness.parse_version(transaction_id) + 200)
    time.sleep(3)
    middle_version = cluster.get_status()["archive"]["pruned_version"] // 2
    cluster.stop_nodes()
    chunks = sorted((int(versions[1]), int(versions[2]), path) for path in archive.rglob("*.chunk*")
                    if (versions := re.match(r"(\d+)-(\d+)\.chunk", path.name)))
    lost_chunks = [chunk for chunk in chunks if chunk[0] <= middle_version <= chunk[1]]
    harness.require_setup(len(lost_chunks) == 1 and lost_chunks[0][1] < 2800, f"one early chunk holds version {middle_version}", lost_chunks)
    first_lost, last_lost, lost_path = lost_chunks[0]
    if not os.environ.get("CASE_CONTROL"):
        lost_path.unlink()
        path = cluster.get_node_directory(1) / "config.toml"
        path.write_text(path.read_text().replace("[archive]\n", f"[archive]\naccept_loss_through = {last_lost}\n"))
    cluster.start_all_nodes()

    def read_value(position):
        status, content = cluster.send_request(1, "GET", f"/v1/kv/container?as_of={position}")
        return content.get("value") or (status, content.get("error"))

    harness.require_setup(harness.wait_until(lambda: read_value(transaction_id) == "ship", 15), f"the value as of {transaction_id}", read_value(transaction_id))
    is_readable = harness.wait_until(lambda: read_value(record_time) == "ship", 15, 1)
    return is_readable, f"versions {first_lost} to {last_lost} are selected for the loss; as of the time of {transaction_id}: {read_value(record_time)}"


harness.run_case(check_behavior, "the read as of a time in an intact chunk returns the value")
