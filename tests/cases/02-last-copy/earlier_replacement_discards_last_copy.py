"""A leader and a replacement of release 0.2.0 remove a stopped node that has the last intact file of a chunk.

Input: three nodes with an archive, of which node 1 still runs 0.2.0, and leads. Only node 3 retains the first chunk, whose archived copy has an inverted byte.
"member replace 3" follows. Node 3 stops, and node 4 starts with 0.2.0. Node 3 starts again once the replacement has ended, or after 10 s.
Expected: node 3 stays a voter until other copies are verified (docs/operations/membership.md#add-or-replace-a-node).
Actual with 0.2.0-dev, which is now refused: node 3 is removed, and no member returns the first write.
The case needs LEDGERKV_TEST_PREVIOUS_BINARY. With CASE_CONTROL=1 all nodes run the current binary."""
import os
import sys

import harness
from earlier_node_removes_last_holder import IS_CONTROL, start_mixed_cluster


def check_behavior():
    cluster, first_id = start_mixed_cluster((1, 2, 3) if IS_CONTROL else (2, 3), leader_id=1)
    cluster.run_client("member", "replace", 3, "--cluster-dir", cluster.config_directory, *cluster.reserve_address_flags(4))
    cluster.stop_nodes(3)
    current_binary = sys.argv[1]
    sys.argv[1] = current_binary if IS_CONTROL else os.environ["LEDGERKV_TEST_PREVIOUS_BINARY"]
    cluster.start_nodes(4)
    sys.argv[1] = current_binary
    result = harness.run_command("member", "list", "--wait=10s", *cluster.get_endpoint_flags(2), check=False)
    cluster.start_nodes(3)
    member_ids = (3, 4, 2, 1) if result.returncode else (4, 2, 1)
    is_returned = harness.wait_until(
        lambda: any(cluster.send_request(node_id, "GET", f"/v1/kv/container?as_of={first_id}&timeout=1s")[0] == 200 for node_id in member_ids), 15 if IS_CONTROL else 5)
    return is_returned, f"member list --wait has {harness.format_result(result)}; one of the members {member_ids} answers the read as of {first_id}: {is_returned}"


harness.run_case(check_behavior, "a member returns the first write")
