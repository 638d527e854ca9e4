#!/usr/bin/python3
"""A promoted node that returns to its former host trusts the old disk there, so a confirmed write is lost.

Input: A promotion of three standby nodes is interrupted after its step prepare. Node 1 is stopped, and a copy of its directory starts on a second host.
The repeated command completes the promotion. Node 3 is killed, and nodes 1 and 2 confirm a write. Node 2 is paused, and the second host fails.
Node 1 starts on its first host with the directory that it left there, and the command is repeated as the manual says. Node 3 restarts.
One disk of three is old, no sync marker is reverted, and node 1 never runs twice. CASE_CONTROL=1 reboots the first host before node 1 returns.

Expected: Node 1 waits for node 2, and the write survives.

Actual: The unclaimed sync marker of the first host spares node 1 its rejoin, and it elects a leader with node 3.
A linearizable read lacks the write, and its ID is "invalid".
"""
import fcntl
import os
import shutil
import signal
import subprocess

import harness

PIPE_BYTES = 4096


def interrupt_promotion(standby, arguments):
    """Kills the command after the step prepare. Its standard error is a pipe with space only for the report of the step hold."""
    read_end, write_end = os.pipe()
    fcntl.fcntl(write_end, fcntl.F_SETPIPE_SZ, PIPE_BYTES)
    os.write(write_end, bytes(PIPE_BYTES - len("The step hold took 00.00 s.\n")))
    process = harness.start_ledgerkv(arguments, stdout=subprocess.DEVNULL, stderr=write_end)
    paths = [standby.get_data_directory(node_id) / "standby-hold.json" for node_id in standby.node_ids]
    is_prepared = harness.wait_until(lambda: all(path.exists() and "state_id" in path.read_text() for path in paths), 30)
    process.kill()
    process.wait()
    os.close(read_end)
    os.close(write_end)
    harness.require_setup(is_prepared and not (standby.config_directory / "promotion.json").exists(), "prepared nodes and no decision", standby.get_status())


def check_behavior():
    is_control = bool(os.environ.get("CASE_CONTROL"))
    cluster, standby = harness.start_cluster(1, "--insecure"), harness.Cluster(3, "--insecure")
    standby.config_directory, hosts = standby.directory / "standby", harness.create_directory("hosts")
    harness.run_command("standby", "init", "--cluster-dir", cluster.config_directory, "--output-dir", standby.config_directory, *standby.member_flags)
    for node_id in standby.node_ids:
        shutil.copytree(standby.get_node_directory(node_id), hosts / f"node-{node_id}")
    standby.get_node_directory = lambda node_id: hosts / f"node-{node_id}"
    cluster.wait_until_signed()
    standby.start_all_nodes()
    cluster.kill_nodes()
    arguments = ["standby", "promote", standby.config_directory, "--succession-key", cluster.config_directory / "succession.key", "--accept-loss"]
    interrupt_promotion(standby, arguments)
    standby.stop_nodes(1)
    shutil.copytree(standby.get_node_directory(1), hosts / "first-host")
    standby.start_nodes(1, host="b")
    harness.require_setup(harness.wait_until(lambda: standby.get_status().get("role"), 20), "node 1 answers on the second host", standby.read_log(1)[-400:])
    harness.run_command(*arguments)
    standby.require_ready(*standby.node_ids)

    standby.kill_nodes(3)
    status, content = standby.send_request(1, "POST", "/v1/transactions", {"writes": [{"key": "container", "value": "released"}], "client_id": "gate",
                                                                          "request_number": 1, "first_ledger": standby.get_ledger_id()})
    harness.require_setup(status == 200, "status 200 for the write", content)
    transaction_id = content["transaction_id"]
    standby.processes[2].send_signal(signal.SIGSTOP)
    standby.kill_nodes(1)
    shutil.rmtree(standby.get_node_directory(1))
    if is_control:
        shutil.rmtree(standby.get_runtime_directory(1))
    (hosts / "first-host").rename(standby.get_node_directory(1))
    standby.start_nodes(1, 3)
    harness.require_setup(harness.wait_until(lambda: all(standby.get_status(node_id).get("role") for node_id in (1, 3)), 20), "nodes 1 and 3 answer", standby.read_log(1)[-400:])
    promotion = harness.run_command(*arguments, check=False, kill_after=15)
    early_status = standby.send_request(3, "GET", "/v1/kv/container?timeout=3s")[0]
    standby.processes[2].send_signal(signal.SIGCONT)
    standby.require_ready(1, 3)
    value = standby.get_value("container")
    status = standby.send_request(1, "GET", "/v1/transactions/" + transaction_id)[1].get("status")
    return early_status != 404 and value == "released", (
        f"the repeated promotion has {harness.format_result(promotion)}; a read gets {early_status} while node 2 is paused; "
        f"afterwards the value is {value!r}, and {transaction_id} is {status!r}")


harness.run_case(check_behavior, "the confirmed write survives")
