"""renew-certificate adds the members' addresses to an admin/endpoints file that names only a load balancer, and later credentials lose the load balancer.

Input: three nodes with TLS behind a TCP load balancer. admin/endpoints names only the load balancer. The operator runs
  "renew-certificate", one "get", and then "principal add terminal --output-dir".
Expected: terminal/endpoints names the load balancer, as it does before the renewal and with commit 1ef112a.
Actual: the renewal appends every member's client_address to admin/endpoints without a message. The admin's commands then bypass the load
  balancer, and terminal/endpoints has only the members' addresses, which a terminal outside their network cannot reach.

With CASE_CONTROL=1 there is no renewal."""
import contextlib
import os
import socket
import threading

from harness import require_setup, reserve_port, run_case, run_command, start_cluster


def copy_bytes(source, destination):
    with contextlib.suppress(OSError):
        while content := source.recv(65536):
            destination.sendall(content)
        destination.shutdown(socket.SHUT_WR)


def start_tcp_proxy(upstream_port):
    port = reserve_port()
    listener = socket.create_server(("127.0.0.1", port))

    def accept_connections():
        while True:
            sockets = listener.accept()[0], socket.create_connection(("127.0.0.1", upstream_port))
            for pair in sockets, sockets[::-1]:
                threading.Thread(target=copy_bytes, args=pair, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return port


def check_behavior():
    cluster = start_cluster(3)
    proxy_url, endpoints_path = f"https://127.0.0.1:{start_tcp_proxy(cluster.client_ports[1])}", cluster.config_directory / "admin/endpoints"
    endpoints_path.write_text(proxy_url + "\n")
    cluster.run_client("put", "key", "1")
    earlier = (cluster.add_principal("earlier", "read") / "endpoints").read_text().split()
    require_setup(earlier == [proxy_url], "credentials that name only the load balancer", earlier)
    if not os.environ.get("CASE_CONTROL"):
        run_command("renew-certificate", "--cluster-dir", cluster.config_directory, "--node=1,2,3")
    for _ in range(10):  # Each command starts with a random endpoint.
        cluster.run_client("get", "key")
    later = (cluster.add_principal("terminal", "read") / "endpoints").read_text().split()
    return later == [proxy_url], f"the load balancer is {proxy_url}, admin/endpoints has {endpoints_path.read_text().split()} and terminal/endpoints has {later}"


run_case(check_behavior, "new credentials name only the load balancer after a renewal")
