#!/usr/bin/env python3
"""renew-certificate renews no node of a standby, although the standby and its cluster serve.

Input: a cluster and its standby, with one node each. "renew-certificate --cluster-dir standby --node 1" gets the cluster's CA.
With CASE_CONTROL=1 it gets the cluster's directory.
Expected: a new certificate, as from release 0.3.0. The manual requires --skip-member-check only if the cluster does not answer (docs/operations/security.md).
Actual: exit status 1 with "cannot ask the cluster ...: read trust file: open standby/trust.json: no such file or directory"."""
import os

import harness


def check_behavior():
    cluster, standby = harness.start_cluster(1), harness.Cluster(1)
    standby.config_directory = standby.directory / "standby"
    harness.run_command("standby", "init", "--cluster-dir", cluster.config_directory, "--output-dir", standby.config_directory, *standby.member_flags)
    standby.start_all_nodes()
    target = cluster if os.environ.get("CASE_CONTROL") == "1" else standby
    path = target.get_node_directory(1) / "node.crt"
    previous = path.read_bytes()
    result = harness.run_command("renew-certificate", "--cluster-dir", target.config_directory, "--node=1", "--ca-cert", cluster.config_directory / "ca.crt",
                                 "--ca-key", cluster.config_directory / "ca.key", check=False)
    return result.returncode == 0 and path.read_bytes() != previous, harness.format_result(result)


harness.run_case(check_behavior, "the node gets a new certificate")
