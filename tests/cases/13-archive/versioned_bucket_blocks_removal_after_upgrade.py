#!/usr/bin/env python3
"""After the upgrade, a cluster that has pruned into a versioned SeaweedFS bucket cannot remove a dead member with the check of copies.

Input: three nodes of release 0.3.0 archive to a bucket with Object Lock, and prune. They are upgraded. Node 3 is killed, and the operator removes it.
The archive is intact and readable. CASE_CONTROL=1 uses a bucket without Object Lock. The case needs weed in PATH, and LEDGERKV_TEST_RELEASE_0_3_0_BINARY.
Expected: the removal succeeds, as with release 0.3.0. The manual says of this alarm only that nothing is pruned.
Actual: change_refused, "the archive did not supply them", and the advice to pass --disk-lost, which skips every check."""
import contextlib
import os
import sys
import time

from harness import format_result, require_setup, run_case, send_http_request, start_cluster, start_seaweedfs, wait_until


def check_behavior():
    current_binary, previous_binary = sys.argv[1], os.environ.get("LEDGERKV_TEST_RELEASE_0_3_0_BINARY")
    require_setup(previous_binary, "LEDGERKV_TEST_RELEASE_0_3_0_BINARY names release 0.3.0", None)
    with contextlib.ExitStack() as cleanup:
        _, port = start_seaweedfs(cleanup)
        send_http_request(port, "PUT", "/ledgers", headers={} if os.environ.get("CASE_CONTROL") == "1" else {"x-amz-bucket-object-lock-enabled": "true"})
        is_writable = wait_until(lambda: send_http_request(port, "PUT", "/ledgers/ready", bytes(300 << 10), timeout=30)[0] == 200, 30)
        require_setup(is_writable, "the bucket accepts writes within 30 s", None)
        sys.argv[1], location = previous_binary, f"s3://ledgers/ports?endpoint=http://127.0.0.1:{port}&region=us-east-1"
        cluster = start_cluster(3, "--insecure", "--chunk-size=64KiB", "--snapshot-interval=100", "--archive", location, "--local-retention=64KiB")
        cluster.import_rows("row", 1500)
        cluster.write_until_pruned(1000)
        require_setup(wait_until(lambda: cluster.get_status(2)["archive"]["pruned_version"] > 0, 20), "node 2 prunes within 20 s", cluster.get_status(2)["archive"])
        sys.argv[1] = current_binary
        for node_id in cluster.node_ids:
            cluster.stop_nodes(node_id)
            cluster.start_nodes(node_id)
            cluster.require_ready(*cluster.node_ids)
        time.sleep(3)
        cluster.kill_nodes(cluster.node_ids.pop())
        time.sleep(3)
        result = cluster.run_client("member", "remove", 3, check=False)
        cluster.kill_nodes()
    return result.returncode == 0, f"member remove has {format_result(result)}"


run_case(check_behavior, "exit status 0 from member remove")
