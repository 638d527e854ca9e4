#!/usr/bin/python3
"""A standby gets only the client CAs that a removed node also had, so a planned switch locks terminals out.

Input: The nodes run from copies of their directories, as on separate hosts. Node 3 is removed with "member remove". Later a second CA is appended
to client-ca.crt of every member, on the hosts and in the cluster directory, and a terminal uses a certificate of that CA. Then "standby init" and a planned switch.
CASE_CONTROL=1 deletes the directory of node 3 from the cluster directory after the removal.

Expected: The terminal's write commits in the new cluster, because old principals keep their credentials.

Actual: Both commands exit with status 0 and no warning. The new cluster refuses the certificate, and the old one is superseded for good.
"""
import os
import shutil

import harness


def check_behavior():
    first_authority, second_authority = harness.Certificate("clients 1"), harness.Certificate("clients 2")
    certificate = harness.Certificate("gates", second_authority, [harness.CLIENT_AUTH])
    cluster = harness.Cluster(3, "--client-ca", first_authority.path)
    directory, hosts = cluster.config_directory, harness.create_directory("hosts")
    for node_id in cluster.node_ids:
        shutil.copytree(directory / f"node-{node_id}", hosts / f"node-{node_id}")
    cluster.get_node_directory = lambda node_id: hosts / f"node-{node_id}"
    cluster.start_all_nodes()
    harness.run_command("member", "remove", 3, "--cluster-dir", directory)
    cluster.stop_nodes(3)
    if os.environ.get("CASE_CONTROL"):
        shutil.rmtree(directory / "node-3")
    for parent in (directory, hosts):
        for node_id in (1, 2):
            second_authority.append_to_file(parent / f"node-{node_id}/client-ca.crt")
    cluster.run_client("principal", "add", "gates", "--grant=read,write:container/", "--common-name=gates")
    context = harness.create_tls_context(directory / "admin/ca.crt", certificate.path, certificate.key_path)

    def send_write(port):
        return harness.send_http_request(port, "PUT", "/v1/kv/container/C1", "released", tls_context=context)

    harness.require_setup(harness.wait_until(lambda: send_write(cluster.client_ports[1])[0] == 200, 10), "status 200 before the switch", send_write(cluster.client_ports[1]))
    standby = harness.Cluster(1)
    standby.config_directory = standby.directory / "standby"
    creation = harness.run_command("standby", "init", "--cluster-dir", directory, "--output-dir", standby.config_directory, *standby.member_flags)
    standby.start_nodes(1)
    harness.require_setup(harness.wait_until(lambda: harness.run_command("standby", "status", standby.config_directory, check=False).returncode == 0, 20),
                          "the standby is ready within 20 s", standby.read_log(1)[-400:])
    promotion = harness.run_command("standby", "promote", standby.config_directory, "--cluster-dir", directory)
    standby.require_ready(1)
    response = send_write(standby.client_ports[1])
    return response[0] == 200, f"{response} after a switch with {(creation.stdout + creation.stderr + promotion.stdout).count('Warning')} warnings"


harness.run_case(check_behavior, "status 200 from the new cluster")
