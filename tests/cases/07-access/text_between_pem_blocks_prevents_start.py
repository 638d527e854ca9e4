"""Input: node.crt and a client's ca.crt are intact, and start with a line as "openssl pkcs12" or "openssl x509 -text" writes it, with the name BACKEND CERTIFICATE.
Expected: text between blocks is ignored, as in earlier releases.
Actual: "END CERTIFICATE" within that line counts as a boundary. The node and the command fail with "PEM block 1 is damaged".
CASE_CONTROL=1 uses the name SERVER CERTIFICATE."""
import os

from harness import format_result, run_case, start_cluster


def check_behavior():
    cluster = start_cluster(1)
    text = f"Bag Attributes\n    friendlyName: {'SERVER' if os.environ.get('CASE_CONTROL') else 'BACKEND'} CERTIFICATE\n"
    authority_path, certificate_path = cluster.config_directory / "admin/ca.crt", cluster.get_node_directory(1) / "node.crt"
    authority_path.write_text(text + authority_path.read_text())
    result = cluster.run_client("put", "container", "yard", check=False)
    cluster.stop_nodes()
    certificate_path.write_text(text + certificate_path.read_text())
    cluster.start_nodes(1)
    is_ready = cluster.wait_until_ready(1, timeout=10)
    return is_ready and result.returncode == 0, f"put has {format_result(result)}; the node has exit status {cluster.processes[1].poll()}"


run_case(check_behavior, "the node starts and the command succeeds")
