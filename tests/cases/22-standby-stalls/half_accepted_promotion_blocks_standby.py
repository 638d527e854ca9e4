"""A promotion that one of three standby nodes has accepted can be neither completed nor withdrawn if the second is lost and the third never prepared it.

Input: a standby has three nodes, of which node 3 is down. During a planned switch, node 2 is lost for good just before it receives the step "commit".
Node 3 returns. The operator repeats "standby promote", and then runs "standby cancel". CASE_CONTROL=1 restarts node 2 too.
Expected: with two of three standby nodes and the whole old cluster running, one of the two clusters commits a write.
Actual: both commands fail, and neither cluster serves."""
import http.client
import os
import threading

import harness


def start_commit_proxy(standby: harness.Cluster, has_failed: threading.Event) -> int:
    """Returns the port of a proxy for node 2 that kills it in place of its first step "commit"."""
    class ProxyHandler(harness.SilentRequestHandler):
        def forward_request(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if "/steps/commit" in self.path and not has_failed.is_set():
                has_failed.set()
                standby.kill_nodes(2)
            connection = http.client.HTTPConnection("127.0.0.1", standby.client_ports[2], timeout=30)
            connection.request(self.command, self.path, body or None, dict(self.headers))
            response = connection.getresponse()
            content = response.read()
            connection.close()
            self.send_response(response.status)
            self.send_header("Content-Length", str(len(content)))
            self.end_headers()
            self.wfile.write(content)

        do_GET = do_PUT = forward_request

    return harness.start_http_server(ProxyHandler)


def check_behavior() -> tuple[bool, str]:
    cluster, standby, has_failed = harness.start_cluster(1, "--insecure"), harness.Cluster(3, "--insecure"), threading.Event()
    standby.config_directory = standby.directory / "standby"
    ports = standby.client_ports | {2: start_commit_proxy(standby, has_failed)}
    member_flags = [f"--member={node_id},127.0.0.1:{standby.peer_ports[node_id]},127.0.0.1:{port}" for node_id, port in ports.items()]
    cluster_flags = ["--cluster-dir", cluster.config_directory]
    harness.run_command("standby", "init", *cluster_flags, "--output-dir", standby.config_directory, *member_flags)

    def start_standby_nodes(*node_ids: int) -> None:
        for node_id in node_ids:
            standby.start_nodes(node_id, flags=[f"--client-listen=127.0.0.1:{standby.client_ports[node_id]}"])
        harness.require_setup(harness.wait_until(lambda: all(standby.get_status(node_id).get("role") for node_id in node_ids), 20), f"nodes {node_ids} answer", None)

    def run_standby_command(name: str) -> str:
        return harness.format_result(harness.run_command("standby", name, standby.config_directory, *cluster_flags, check=False, kill_after=25))

    def has_commit() -> bool:
        return any(site.send_request(1, "PUT", "/v1/kv/marker?timeout=1s", "1")[0] == 200 for site in (cluster, standby))

    start_standby_nodes(1, 2, 3)
    standby.require_ready(1, 2, 3)
    cluster.wait_until_signed()
    standby.kill_nodes(3)
    first_result = run_standby_command("promote")
    harness.require_setup(has_failed.is_set(), 'the switch reaches the step "commit"', first_result)
    start_standby_nodes(*((2, 3) if os.environ.get("CASE_CONTROL") == "1" else (3,)))
    results = []
    for name in ("promote", "promote", "cancel"):
        results.append(f"{name} has {run_standby_command(name)}")
        if harness.wait_until(has_commit, 5):
            return True, f"a write commits after {results}"
    return False, f"no write commits; {results[-1][:250]}; {results[-2]}"


harness.run_case(check_behavior, "the old or the new cluster commits a write")
