"""A cluster whose chain of membership changes exceeds 5 MiB can be neither backed up nor recovered.

Input: five voters reach that size after about 900 replacements. To get there sooner, the case uses a long cluster name and 13 learners
that have zero-padded ports and never start, and adds and removes another.
Expected: backup and recover succeed.
Actual: both fail, because the genesis record of a restored ledger embeds the chain, and a record has at most 5 MiB.
CASE_CONTROL=1 stops at a tenth of that size."""
import json
import os

from harness import create_directory, format_result, require_setup, run_case, run_command, start_cluster

MEMBER_COUNT = 14
CLUSTER_NAME = "\U00020bb7" * 64  # Each key name and signature repeats these 256 bytes.
MAX_RECORD_BYTES = 5 << 20


def reserve_long_address_flags(cluster, node_id):
    return [flag.replace(":", ":" + "0" * 230) for flag in cluster.reserve_address_flags(node_id)]


def check_backup():
    cluster = start_cluster(1, "--insecure", "--name", CLUSTER_NAME)
    cluster.put_value("container", "held by A")
    for learner_id in range(2, MEMBER_COUNT + 1):
        cluster.run_client("member", "add", "--cluster-dir", cluster.config_directory, *reserve_long_address_flags(cluster, learner_id))
    address_flags = reserve_long_address_flags(cluster, learner_id + 1)
    min_chain_bytes = MAX_RECORD_BYTES // 10 if os.environ.get("CASE_CONTROL") == "1" else MAX_RECORD_BYTES
    chain = []
    while len(json.dumps(chain, ensure_ascii=False, separators=(",", ":")).encode()) < min_chain_bytes:
        for _ in range(20):
            learner_id += 1
            cluster.run_client("member", "add", "--cluster-dir", cluster.config_directory, *address_flags)
            cluster.run_client("member", "remove", learner_id)
        chain = cluster.send_request(1, "GET", "/v1/checkpoint/consistency")[1]["chain"]
    backup_result = cluster.run_client("backup", create_directory("backup"), check=False)
    cluster.stop_nodes()
    recover_result = run_command("recover", cluster.get_data_directory(1), *cluster.get_trust_flags(), "--dry-run",
                                 "--output-dir", cluster.directory / "recovered", check=False)
    failures = [result for result in (backup_result, recover_result) if result.returncode]
    for result in failures:
        require_setup("membership changes" in result.stderr, "no failure other than the size of the chain", format_result(result))
    return not failures, f"after {len(chain)} changes, backup has {format_result(backup_result)}, and recover has exit status {recover_result.returncode}"


run_case(check_backup, "backup and recover succeed")
