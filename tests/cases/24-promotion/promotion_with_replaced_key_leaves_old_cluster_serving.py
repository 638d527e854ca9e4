#!/usr/bin/python3
"""A lossy promotion signs with a succession key whose replacement the standby has received, so the old cluster ignores the promotion.

Input: an admin runs "standby set-key", and the cluster is killed after the standby has received that record, but before a checkpoint covers it.
The operator runs "standby promote --accept-loss" with the new key. If that is refused, the operator repeats it with the former key.
The old cluster then restarts, and can reach the promoted one. CASE_CONTROL=1 leaves out "standby set-key".
Expected: the old cluster confirms no write, as the command announces. A command that does not announce this and warns passes too.
Actual: the new key is refused. With the former key the command prints "If the old nodes return, they stop serving", and both clusters confirm writes.
"""
import os
import re
import time

from harness import Cluster, format_result, parse_version, require_setup, run_case, run_command, start_cluster, wait_until

MAX_ATTEMPT_COUNT = 6
IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"


def kill_after_key_change():
    """Returns the killed cluster, its standby and its newest key, or None if the last record was signed."""
    cluster, standby = start_cluster(1), Cluster(1)
    standby.config_directory = standby.directory / "standby"
    run_command("standby", "init", "--cluster-dir", cluster.config_directory, "--output-dir", standby.config_directory, *standby.member_flags)
    standby.start_all_nodes()
    # The next checkpoint follows this one by 500 ms.
    version = parse_version(cluster.put_value("marker", "1"))
    wait_until(lambda: cluster.get_status()["checkpoint_version"] >= version, 5, 0.005)
    key_path = cluster.config_directory / "succession.key" if IS_CONTROL else cluster.directory / "new.key"
    if IS_CONTROL:
        cluster.put_value("marker", "2")
    else:
        run_command("standby", "set-key", "--cluster-dir", cluster.config_directory, "--succession-key", key_path)
    time.sleep(0.25)  # The standby reads the cluster every 100 ms.
    status = cluster.get_status()
    cluster.kill_nodes()
    if parse_version(standby.get_status()["committed"]) >= parse_version(status["committed"]) or status["checkpoint_version"] > version + 1:
        standby.kill_nodes()
        return None
    return cluster, standby, key_path


def check_behavior():
    killed = next(filter(None, (kill_after_key_change() for _ in range(MAX_ATTEMPT_COUNT))), None)
    require_setup(killed, "the cluster is killed before a checkpoint covers its last record", "a signed record in each attempt")
    cluster, standby, key_path = killed

    def promote_standby(path):
        return run_command("standby", "promote", standby.config_directory, "--succession-key", path, "--accept-loss", check=False)

    result = first_result = promote_standby(key_path)
    if result.returncode != 0:
        result = promote_standby(cluster.config_directory / "succession.key")
    require_setup(result.returncode == 0, "a promotion with one of the keys", format_result(result))
    require_setup("had seen" in result.stdout, "the standby has received the unsigned record", result.stdout)
    standby.require_ready(1)
    cluster.start_nodes(1)
    time.sleep(8)
    old_status = cluster.send_request(1, "PUT", "/v1/kv/container/C1", "truck 7")[0]
    new_status = standby.send_request(1, "PUT", "/v1/kv/container/C1", "truck 8")[0]
    is_announced = "they stop serving" in result.stdout
    has_warning = bool(re.search(r"(?im)^warning.*key", result.stdout + result.stderr))
    return old_status != 200 or not is_announced and has_warning, \
        f"the newest key gets {format_result(first_result)}; the output announces that the old nodes stop: {is_announced}; " \
        f"a write gets status {old_status} from the old cluster and {new_status} from the new one"


run_case(check_behavior, "the old cluster confirms no write, or a warning that it will")
