"""After a move of the archive to another S3 server, a node prunes before it has listed that server's copy.

Input: one node has pruned more than 1,800 chunks, and retains others. It stops, and its bucket is copied to a second server, apart from
the last pruned chunk. It starts with that endpoint, the same bucket and prefix, and a local retention of 0.
Expected: it prunes nothing, and raises an alarm (docs/internals/archive.md#checks).
Actual: it keeps the result of the first server's listing, and prunes until its inspections reach the missing chunk.
CASE_CONTROL=1 gives the copy another prefix."""
import os
import re

import harness
from deleted_increment_reported_as_restorable_s3 import S3Server

MIN_PRUNED_CHUNK_COUNT = 1850  # One inspection lists 900.


def list_chunks(server, last_version):
    matches = (re.search(r"-(\d+)\.chunk\w*$", name) for name in server.list_names(""))
    return [match.string for match in matches if match and int(match[1]) <= last_version]


def check_behavior():
    old_server, new_server, prefix = S3Server(), S3Server(), "copy" if os.environ.get("CASE_CONTROL") else "ports"
    cluster = harness.start_cluster(1, "--insecure", "--archive", old_server.location, "--chunk-size=4KiB", "--snapshot-interval=10", "--local-retention=1MiB")
    for index in range(2800):
        cluster.put_value(f"row/{index % 50}", "x" * 3000)
    get_pruned_version = lambda: cluster.get_status()["archive"].get("pruned_version", 0)
    is_pruned = harness.wait_until(lambda: len(list_chunks(old_server, get_pruned_version())) >= MIN_PRUNED_CHUNK_COUNT, 45, 0.5)
    harness.require_setup(is_pruned, f"{MIN_PRUNED_CHUNK_COUNT} pruned chunks", (cluster.get_status(), old_server.list_names("")[-3:]))
    missing_name = list_chunks(old_server, get_pruned_version())[-1]
    cluster.stop_nodes()
    new_server.objects.update({name.replace("ports", prefix, 1): content for name, content in old_server.objects.items() if name != missing_name})
    config_path = cluster.get_node_directory(1) / "config.toml"
    config = config_path.read_text().replace(old_server.location, new_server.location.replace("ports", prefix))
    config, replacement_count = re.subn(r"(?m)^local_retention\b.*$", 'local_retention = "0"', config)
    harness.require_setup(replacement_count == 1 and old_server.location not in config, "a changed [archive] table", config)
    config_path.write_text(config)
    local_chunks = set((cluster.get_data_directory(1) / "ledger").glob("*-*.chunk"))
    harness.require_setup(len(local_chunks) > 100, "more than 100 local chunks", len(local_chunks))
    cluster.start_all_nodes()
    has_alarm = harness.wait_until(lambda: cluster.get_status()["archive"].get("alarm_count"), 20)
    pruned_count = sum(not path.exists() for path in local_chunks)
    return has_alarm and pruned_count == 0, f"{pruned_count} of {len(local_chunks)} local chunks are pruned; the status has {cluster.get_status()['archive']}"


harness.run_case(check_behavior, "no chunk is pruned, and the node has an alarm")
