"""The uncommitted entries of a previous leader hide damage in a location from `recover`, and the revocations after it.

Input: leader 3 is cut off with 20 uncommitted writes. Nodes 1 and 2 commit a write, a revocation and another write, are backed up, and are lost.
One byte of the first write is inverted in the backup. `recover` gets node 3 and the backup.
Expected: the command fails without --accept-loss (docs/operations/backup.md#damaged-sources), and with it keeps the intact revocation (docs/operations/backup.md#principals).
Actual: it exits with status 0 without a flag or a warning. The new ledger lacks the backup's signed records, and accepts the revoked token.
CASE_CONTROL=1 sends no write to the cut-off leader. CASE_WRITE_COUNT=3 needs --accept-loss, and still loses the revocation."""
import concurrent.futures
import json
import os

import harness
from recover_drops_acknowledged_write_of_survivor_links import PeerLinks

UNCOMMITTED_WRITE_COUNT = 0 if os.environ.get("CASE_CONTROL") == "1" else int(os.environ.get("CASE_WRITE_COUNT", 20))


def check_behavior():
    cluster = harness.Cluster(3)
    links = PeerLinks(cluster)
    links.start_nodes(*cluster.node_ids)
    cluster.require_ready(*cluster.node_ids)
    harness.require_setup(harness.wait_until(lambda: cluster.run_client("member", "transfer-leader", 3, check=False).returncode == 0, 20), "node 3 leads", None)
    token_header = harness.read_token_header(cluster.add_principal("terminal", "read"))
    cluster.wait_until_signed()
    links.allow_only((1, 2))
    with concurrent.futures.ThreadPoolExecutor(20) as executor:
        for index in range(UNCOMMITTED_WRITE_COUNT):
            executor.submit(cluster.send_request, 3, "PUT", f"/v1/kv/uncommitted/{index}", "1", timeout=1)
    harness.require_setup(harness.wait_until(lambda: cluster.get_status().get("leader_id") in (1, 2), 20), "node 1 or 2 leads", None)
    cluster.kill_nodes(3)
    cluster.put_value("first", "damaged-value")
    cluster.run_client("principal", "revoke", "terminal")
    cluster.put_value("second", "intact-value")
    backup_directory = cluster.create_backup()
    cluster.kill_nodes()
    tail_path = next(backup_directory.rglob("tails/*.open"))
    harness.invert_byte(tail_path, tail_path.read_bytes().index(b"damaged-value"))
    command = ["recover", cluster.get_data_directory(3), "--history", backup_directory, *cluster.get_trust_flags(), *cluster.member_flags,
               "--json", "--output-dir", cluster.directory / "restored"]
    result = harness.run_command(*command, check=False)
    is_refused = result.returncode != 0
    if is_refused:
        result = harness.run_command(*command, "--accept-loss")
    survivor = json.loads(result.stdout)["survivors"][0]
    logged_count = harness.parse_version(survivor["last_transaction_id"]) - harness.parse_version(survivor["committed_transaction_id"])
    harness.require_setup(logged_count >= min(UNCOMMITTED_WRITE_COUNT, 8), "node 3 has logged the uncommitted writes", survivor)
    cluster.start_restored_cluster()
    status = cluster.send_request(1, "GET", "/v1/kv/marker", headers=token_header)[0]
    return is_refused and status == 401, (f"--accept-loss is {'needed' if is_refused else 'not needed'}, the warnings are {json.loads(result.stdout)['warnings']}, "
                                          f"the second key has the value {cluster.get_value('second')!r}, and the revoked token gets status {status}")


if __name__ == "__main__":
    harness.run_case(check_behavior, "recover needs --accept-loss, and the revoked token gets status 401")
