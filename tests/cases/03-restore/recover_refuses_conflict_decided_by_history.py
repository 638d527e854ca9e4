"""recover reports an undecided conflict, although the signed records of --history decide it.

Input: the leader of three nodes logs a write that reaches no follower, and crashes. The other two commit later writes, are backed up,
and are then lost. recover gets the former leader's directory, and the backup as --history.
Expected: exit status 0 with the backup's records, since --history supplies "any later records" (docs/operations/backup.md#recovering-from-a-lost-majority).
Actual: exit status 1, "the survivors' logs conflict", which names the only survivor as both sides and asks for --prefer.
CASE_CONTROL=1 leaves out the uncommitted write."""
import os
import signal

import harness


def check_behavior():
    cluster = harness.start_cluster(3)
    cluster.put_value("container", "held by A")
    cluster.wait_until_signed()
    leader_id = cluster.get_status()["leader_id"]
    follower_ids = [node_id for node_id in cluster.node_ids if node_id != leader_id]
    for node_id in follower_ids:
        cluster.processes[node_id].send_signal(signal.SIGSTOP)
    if os.environ.get("CASE_CONTROL") != "1":
        marker = "never acknowledged"
        cluster.send_request(leader_id, "POST", "/v1/transactions?timeout=1s", {"writes": [{"key": "container", "value": marker}]})
        is_logged = any(marker.encode() in path.read_bytes() for path in (cluster.get_data_directory(leader_id) / "wal").glob("*.segment"))
        harness.require_setup(is_logged, "the leader has logged the write", "it has not")
    cluster.kill_nodes()
    cluster.start_nodes(*follower_ids)
    cluster.require_ready(*follower_ids)
    cluster.run_client("put", "container", "held by B")
    location = cluster.create_backup()
    cluster.kill_nodes()

    result = harness.run_command("recover", cluster.get_data_directory(leader_id), "--history", location, *cluster.get_trust_flags(),
                                 "--output-dir", cluster.directory / "restored", *cluster.member_flags, check=False)
    if result.returncode != 0:
        return False, f"recover has {harness.format_result(result)}"
    cluster.start_restored_cluster()
    value = cluster.get_value("container")
    return value == "held by B", f"recover has exit status 0, and the key has the value {value!r}"


harness.run_case(check_behavior, "recover keeps the signed records of the backup")
