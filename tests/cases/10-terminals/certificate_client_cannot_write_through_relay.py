"""Input: the link between the leader and one of two followers is cut, so that follower relays its writes. A terminal that reaches only this
follower runs "ledgerkv put" with a client certificate.
Expected: the write commits, as it does with a token and with the client of commit 1ef112a (docs/internals/failure-detection.md#relaying).
Actual: the client first asks GET /v1/whoami, a linearizable read, which a relaying node refuses. No write is sent while the link is cut.

With CASE_CONTROL=1 the terminal has a token."""
import os
import time

from harness import Cluster, format_result, require_setup, run_case, run_command, wait_until
from relayed_addition_retry_times_out_links import PeerLinks

LAST_CUT_SECONDS = 30


def has_commit(results):
    return any(result.returncode == 0 for result in results)


def write_through_relay(cluster, links, credentials):
    """Cuts the link and returns the results of three puts, or None if a stall of the machine has caused an election or interrupted the relaying."""
    status = wait_until(lambda: (current := cluster.get_status()).get("leader_id") and current, 10)
    require_setup(status, "node 1 knows a leader", "it does not")
    leader_id = status["leader_id"]
    follower_id, relay_id = leader_id % 3 + 1, (leader_id + 1) % 3 + 1

    def run_put(value):
        return run_command("put", "container", value, "--credentials", credentials, *cluster.get_endpoint_flags(follower_id), "--timeout=4s", check=False)

    def is_relaying():
        return cluster.send_request(follower_id, "PUT", "/v1/kv/probe?timeout=2s", "1")[0] == 200

    result = run_put("before")
    require_setup(result.returncode == 0, "a write commits before the cut", format_result(result))
    links.allow_only((leader_id, relay_id), (follower_id, relay_id))
    time.sleep(2)
    require_setup(wait_until(is_relaying, 15), "the follower relays a write", "it does not")
    results = [run_put("during") for _ in range(3)]
    # Any other leader needs the relay's vote, so a commit within the relay's unchanged term was relayed.
    is_valid = (has_commit(results) or is_relaying()) and cluster.get_status(relay_id).get("term") == status["term"]
    return results if is_valid else None


def check_write():
    cluster = Cluster(3)
    links = PeerLinks(cluster)
    links.start_nodes(*cluster.node_ids)
    cluster.require_ready(*cluster.node_ids)
    cluster.wait_until_signed()
    credentials = cluster.directory / "gate"
    flags = [] if os.environ.get("CASE_CONTROL") == "1" else ["--certificate"]
    cluster.run_client("principal", "add", "gate", "--grant", "read,write", "--output-dir", credentials, *flags)
    deadline = time.monotonic() + LAST_CUT_SECONDS
    while not (results := write_through_relay(cluster, links, credentials)):
        require_setup(time.monotonic() < deadline, "the follower relays to one leader throughout a cut", [cluster.get_status(node_id).get("term") for node_id in cluster.node_ids])
        links.allow_only((1, 2), (1, 3), (2, 3))
        cluster.wait_until_ready(*cluster.node_ids, timeout=10)
    return has_commit(results), f"exit statuses {[result.returncode for result in results]}; the last has {format_result(results[-1])}"


run_case(check_write, "put with a client certificate commits through a relaying node")
