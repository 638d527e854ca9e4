#!/usr/bin/python3
"""A standby that has found a damaged chunk neither repairs nor reports it.

Input: A cluster and its standby hold several sealed chunks. One byte of the standby's first chunk is inverted, and a client asks the standby for a
history that needs that record, twice a second for 20 s. CASE_CONTROL=1 inverts no byte.

Expected: The standby copies the chunk from the cluster, or at least reports the damage in its status or through "standby status" (READ-11, STORE-7).

Actual: Each read gets 503 "is damaged and will be repaired". Nothing repairs it, nothing is logged, the node stays ready without an alarm, and
"standby status" exits 0.
"""
import os

import harness

VALUE = "value-in-first-chunk"


def check_behavior():
    cluster = harness.start_cluster(1, "--insecure", "--chunk-size", "16KiB")
    standby = harness.Cluster(1, "--insecure")
    standby.config_directory = standby.directory / "standby"
    harness.run_command("standby", "init", "--cluster-dir", cluster.config_directory, "--output-dir", standby.config_directory, *standby.member_flags)
    standby.start_all_nodes()
    cluster.put_value("old", VALUE)
    for index in range(40):
        cluster.put_value(f"padding/{index}", os.urandom(1000).hex())
    ledger_directory = standby.get_data_directory(1) / "ledger"
    harness.require_setup(harness.wait_until(lambda: len(list(ledger_directory.glob("*.chunk"))) >= 4, 20), "four sealed chunks on the standby", "fewer")
    path = min(ledger_directory.glob("*.chunk"))
    if not os.environ.get("CASE_CONTROL"):
        harness.invert_byte(path, path.read_bytes().index(VALUE.encode()))

    def read_history():
        return standby.send_request(1, "GET", "/v1/history/old")

    is_served = harness.wait_until(lambda: read_history()[0] == 200, 20, 0.5)
    status, result = standby.get_status(), harness.run_command("standby", "status", standby.config_directory, check=False)
    is_reported = bool(status.get("alarms")) or result.returncode != 0
    return is_served or is_reported, (f"the history gives {read_history()}; ready={status['ready']} alarms={status.get('alarms')}; "
                                      f"standby status exits {result.returncode}; the log mentions damage: {'damaged' in standby.read_log(1)}")


harness.run_case(check_behavior, "the standby repairs the chunk, or reports it")
