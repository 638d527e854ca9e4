"""Plain HTTP terminals: each has one outstanding write, and moves to the next node after any status but 200, or a timeout of 3 s."""
import concurrent.futures
import dataclasses
import time

import harness

ATTEMPT_TIMEOUT_SECONDS = 3


@dataclasses.dataclass
class TerminalResult:
    node_id: int
    commit_count: int = 0
    move_count: int = 0


def run_terminal(cluster: harness.Cluster, node_id: int, keys: list[str], duration_seconds: float) -> TerminalResult:
    """Writes keys in order, with arrivals that are evenly spread over duration_seconds, and stops at its end."""
    result, start_time = TerminalResult(node_id), time.monotonic()
    while result.commit_count < len(keys) and time.monotonic() < start_time + duration_seconds:
        time.sleep(max(start_time + duration_seconds * result.commit_count / len(keys) - time.monotonic(), 0))
        if cluster.send_request(result.node_id, "PUT", "/v1/kv/" + keys[result.commit_count], "held by B", timeout=ATTEMPT_TIMEOUT_SECONDS)[0] == 200:
            result.commit_count += 1
        else:
            result.node_id, result.move_count = result.node_id % len(cluster.node_ids) + 1, result.move_count + 1
    return result


def run_terminals(cluster: harness.Cluster, keys_by_node_id: dict[int, list[str]], duration_seconds: float) -> dict[int, TerminalResult]:
    """Runs one terminal for each entry at the same time, and returns the results by the node at which each began."""
    with concurrent.futures.ThreadPoolExecutor(len(keys_by_node_id)) as pool:
        futures = {node_id: pool.submit(run_terminal, cluster, node_id, keys, duration_seconds) for node_id, keys in keys_by_node_id.items()}
    return {node_id: future.result() for node_id, future in futures.items()}
