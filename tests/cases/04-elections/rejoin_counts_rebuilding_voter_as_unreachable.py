"""While a voter rebuilds its store, "rejoin" calls it unreachable and advises "recover".

Input: three nodes lose power, and node 3 stays down. Node 2 has a damaged store manifest, and rebuilds from node 1 at 200 kB/s.
Expected: the confirmation succeeds, or its refusal does not advise "recover", since both write-ahead logs are intact and reachable.
Actual: the refusal says that only node 1 is reachable with an intact disk. The same command succeeds once the rebuild has ended.
--control or CASE_CONTROL=1 omits the damage."""
import os
import secrets
import sys

import harness
from full_disk_with_longest_log_blocks_elections_links import PeerLinks

IS_CONTROL = "--control" in sys.argv or bool(os.environ.get("CASE_CONTROL"))
sys.argv = [argument for argument in sys.argv if argument != "--control"]


def check_behavior():
    cluster = harness.start_cluster(3, "--insecure", "--snapshot-interval=50")
    for index in range(60):
        cluster.put_value(f"row/{index}", secrets.token_hex(20000))
    cluster.wait_until_signed()
    cluster.kill_nodes()
    if not IS_CONTROL:
        harness.invert_byte(cluster.get_data_directory(2) / "store/MANIFEST", 20)
    links = PeerLinks(cluster)
    links.bytes_per_second[(1, 2)] = 200_000
    links.start_nodes(1, 2, host="rebooted")
    expected_detail = "waiting for nodes [3]" if IS_CONTROL else "catching up from peers"
    has_detail = harness.wait_until(lambda: expected_detail in cluster.get_status(2).get("detail", ""), 15)
    harness.require_setup(has_detail, f"node 2 reports {expected_detail!r}", cluster.get_status(2))

    def confirm_disks():
        return cluster.run_client("rejoin", "--confirm-no-disk-restored", check=False, kill_after=40)

    result = confirm_disks()
    is_confirmed = result.returncode == 0 or harness.wait_until(lambda: confirm_disks().returncode == 0, 40, 1)
    return is_confirmed and "ledgerkv recover" not in result.stderr, (
        f"the first attempt prints {result.stdout} and has {harness.format_result(result)}; an attempt succeeds within 40 s: {is_confirmed}")


harness.run_case(check_behavior, '"rejoin" resumes the cluster, and never advises "recover"')
