"""Input: during a rolling upgrade, node 3 is current, and nodes 1 and 2 run the previous release. The link between node 3 and the leader fails.
A new Python client and "ledgerkv put" have a token, and their only endpoint is an nginx in front of node 3.
Expected: both writes commit, because node 3 relays them (CORE-16), as it does a plain HTTP write.
Actual: both time out. The relay does not supply the principals for /v1/whoami, and the fallback query needs a linearizable read.

With CASE_WRITE_ONLY_PROXY=1, all nodes are current and nginx routes only /v1/transactions, with the same result.
CASE_CONTROL=1 cuts no link. The case needs nginx and LEDGERKV_TEST_PREVIOUS_BINARY."""
import concurrent.futures
import os
import shutil
import sys

from empty_principal_name_stops_writes import Client, load_credentials, put_with_command, put_with_python
from harness import Cluster, create_directory, require_setup, reserve_port, run_case, send_http_request, start_process, wait_until
from name_keeps_leading_to_cut_off_proxy import SiteLinks


def start_nginx(client_port, routed_prefix):
    directory, port = create_directory("nginx"), reserve_port()
    temporary_paths = "".join(f"{name}_temp_path {directory}/{name};" for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    (directory / "nginx.conf").write_text(f"""daemon off; master_process off; pid {directory}/pid; events {{}}
        http {{ access_log off; {temporary_paths}
            server {{ listen 127.0.0.1:{port}; root {directory}/empty; location {routed_prefix} {{ proxy_pass https://127.0.0.1:{client_port}; }} }} }}""")
    start_process(["nginx", "-e", directory / "error.log", "-c", directory / "nginx.conf"])
    require_setup(wait_until(lambda: send_http_request(port, "GET", "/healthz")[0], 10), "nginx answers", None)
    return port


def check_writes():
    is_write_only, current_binary = os.environ.get("CASE_WRITE_ONLY_PROXY") == "1", sys.argv[1]
    peer_binary = current_binary if is_write_only else os.environ.get("LEDGERKV_TEST_PREVIOUS_BINARY")
    require_setup(peer_binary and shutil.which("nginx"), "LEDGERKV_TEST_PREVIOUS_BINARY, and nginx in PATH", None)
    sys.argv[1] = peer_binary
    cluster, links = Cluster(3), {frozenset(pair): SiteLinks() for pair in ((1, 2), (1, 3), (2, 3))}

    def start_node(node_id):
        sys.argv[1] = current_binary if node_id == 3 else peer_binary
        ports = {peer_id: links[frozenset((node_id, peer_id))].start_proxy(port) for peer_id, port in cluster.peer_ports.items() if peer_id != node_id}
        cluster.start_nodes(node_id, flags=[f"--peer-route={peer_id}=127.0.0.1:{port}" for peer_id, port in ports.items()])

    for node_id in cluster.node_ids:
        start_node(node_id)
    cluster.require_ready(*cluster.node_ids)
    directory = cluster.add_principal("gate", "write")
    while (leader_id := cluster.get_status()["leader_id"]) == 3:
        cluster.stop_nodes(3)
        cluster.require_ready(1, 2)
        start_node(3)
        cluster.require_ready(3)
    if os.environ.get("CASE_CONTROL") != "1":
        links[frozenset((3, leader_id))].cut_links()
        is_relaying = wait_until(lambda: "only through a peer" in str(cluster.send_request(3, "GET", "/readyz")), 15)
        require_setup(is_relaying, "node 3 relays", cluster.get_status(3))
    response = cluster.send_request(3, "POST", "/v1/transactions", {"writes": [{"key": "key", "value": "http"}]})
    require_setup(response[0] == 200, "node 3 commits an HTTP write", response)
    (directory / "endpoints").write_text(f"http://127.0.0.1:{start_nginx(cluster.client_ports[3], '/v1/transactions' if is_write_only else '/')}\n")
    with Client(load_credentials(directory), timeout=10) as client, concurrent.futures.ThreadPoolExecutor() as executor:
        calls = [executor.submit(put_with_python, client), executor.submit(put_with_command, directory)]
        failures = list(filter(None, (call.result() for call in calls)))
    return not failures, f"{len(failures)} of 2 writes fail: {failures}"


run_case(check_writes, "every write commits")
