"""A "fleet status" during a change of a node's client address saves the former address, and reports the cluster as degraded permanently.

Input: three nodes with TLS. Node 3 gets a new client address in every config.toml and in the monitor's endpoints file. The nodes are restarted
  one at a time, as docs/operations/membership.md says. The monitor runs "fleet status" after each restart.
Expected: after the last restart, "fleet status" reports "ok" with exit status 0, as with commit 1ef112a.
Actual: it reports "degraded", 3 of 4 nodes and an unreachable address that no file of the operator and no node names, and exits with status 3.

With CASE_CONTROL=1 the monitor does not run between the restarts."""
import os

from harness import require_setup, reserve_port, run_case, run_command, start_cluster, wait_until


def check_behavior():
    cluster = start_cluster(3)
    credentials, inventory_path = cluster.add_principal("monitor", "read"), cluster.directory / "inventory.csv"
    inventory_path.write_text(f"name,credentials\ntest,{credentials}\n")

    def query_fleet():
        return run_command("fleet", "status", inventory_path, check=False)

    require_setup(wait_until(lambda: query_fleet().returncode == 0, 10), "a healthy cluster", query_fleet().stdout)
    former_port, cluster.client_ports[3] = cluster.client_ports[3], reserve_port()
    for path in credentials / "endpoints", *(cluster.get_node_directory(node_id) / "config.toml" for node_id in cluster.node_ids):
        path.write_text(path.read_text().replace(f":{former_port}", f":{cluster.client_ports[3]}"))
    for node_id in 3, 1, 2:
        cluster.stop_nodes(node_id)
        cluster.start_nodes(node_id)
        cluster.require_ready(*cluster.node_ids)
        if not os.environ.get("CASE_CONTROL"):
            query_fleet()
    is_healthy = wait_until(lambda: query_fleet().returncode == 0, 15, 1)
    return is_healthy, f"the former port is {former_port}, and fleet status prints {query_fleet().stdout.splitlines()[1]!r}"


run_case(check_behavior, "fleet status reports ok once every node has the new address")
