"""An offline audit by time trusts the records that were misdated between two opposite jumps of a majority's clocks.

Input: three nodes under a steady load. container/C1 is held by A. The wall clocks of two nodes are 10 s ahead for about 14 s, and are then corrected.
Meanwhile the container passes to B. "audit get --as-of" names a time 3 s after that commit. CASE_CONTROL=1 shifts one clock only.
The case needs Linux on x86-64.
Expected: "held by B", or a failure like the nodes' 409 time_uncertain.
Actual: exit status 0 with "held by A"."""
import datetime
import os
import sys
import time

from harness import format_result, require_setup, run_case, run_command, start_cluster, wait_until

sys.path.insert(0, "tests/cases/01-store")
from slow_clock_backdates_records_clock import set_clock_offset

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
JUMP_SECONDS = 10


def format_time(timestamp: float) -> str:
    return datetime.datetime.fromtimestamp(timestamp, datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def check_behavior() -> tuple[bool, str]:
    cluster = start_cluster(3, "--insecure")
    shifted_ids = (1,) if IS_CONTROL else (1, 2)

    def has_future_time() -> bool:
        cluster.send_request(2, "PUT", "/v1/kv/probe", "1")
        items = cluster.send_request(2, "GET", "/v1/history/probe")[1].get("items", [])
        return any(item["time"] > format_time(time.time() + JUMP_SECONDS / 2) for item in items)

    def write_for(duration_seconds: float) -> None:
        wait_until(lambda: cluster.send_request(2, "PUT", "/v1/kv/load", "1") is None, duration_seconds)

    cluster.put_value("container/C1", "held by A")
    write_for(3)
    for node_id in shifted_ids:
        set_clock_offset(cluster.processes[node_id].pid, JUMP_SECONDS)
    require_setup(IS_CONTROL or wait_until(has_future_time, 25, 0.3), "a record time follows the jump", cluster.read_diagnostics(2)[-400:])
    write_for(JUMP_SECONDS)  # The audited time must follow the times that the jump skipped.
    cluster.put_value("container/C1", "held by B")
    audit_time = format_time(time.time() + 3)
    write_for(4)
    for node_id in shifted_ids:
        set_clock_offset(cluster.processes[node_id].pid, 0)
    write_for(JUMP_SECONDS + 2)

    def has_safe_answer() -> bool:
        status, content = cluster.send_request(3, "GET", f"/v1/kv/container/C1?as_of={audit_time}")
        return status == 409 or content.get("value") == "held by B"

    require_setup(wait_until(has_safe_answer, 15), 'status 409 or "held by B" from a node', cluster.read_diagnostics(3)[-400:])
    cluster.wait_until_signed()
    cluster.stop_nodes()
    result = run_command("audit", "get", cluster.get_data_directory(3) / "ledger", "container/C1", *cluster.get_trust_flags(), "--as-of", audit_time, check=False)
    return "held by A" not in result.stdout, f"audit get --as-of {audit_time} has {format_result(result)}, and prints {result.stdout!r}"


run_case(check_behavior, '"held by B", or a failure')
