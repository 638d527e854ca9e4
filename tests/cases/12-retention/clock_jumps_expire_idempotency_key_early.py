"""Forward jumps of a majority's wall clocks expire an Idempotency-Key early, so a retry executes again.

Input: three nodes. An addition commits with an Idempotency-Key. The wall clocks of two nodes then jump ahead eight times by four hours, with a write after each.
The client sends the same bytes again. CASE_CONTROL=1 shifts one clock only. The case needs Linux on x86-64.
One jump of a day has the same effect five hours later; the repeated jumps only shorten that wait.
Expected: the counter is 1, since a key is retained "for at least 24 hours" (docs/reference/api.md).
Actual: the retry gets 200 with a new ID after less than two minutes, and the counter is 2."""
import os
import sys
import time

from harness import require_setup, run_case, start_cluster, wait_until

sys.path.insert(0, "tests/cases/01-store")
from slow_clock_backdates_records_clock import set_clock_offset

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
JUMP_COUNT, JUMP_SECONDS = 8, 4 * 3600


def check_behavior() -> tuple[bool, str]:
    cluster, start_time = start_cluster(3, "--insecure"), time.monotonic()

    def send_addition() -> str | None:
        body, headers = {"writes": [{"key": "gate/arrivals", "add": 1}]}, {"Idempotency-Key": "scan-8f14e45f"}
        return cluster.send_request(2, "POST", "/v1/transactions", body, headers)[1].get("transaction_id")

    def has_record_time(offset_seconds: int) -> bool:
        status = cluster.send_request(2, "PUT", "/v1/kv/probe", "1")[0]
        items = cluster.send_request(2, "GET", "/v1/history/probe")[1].get("items", [])
        expected_time = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(time.time() + offset_seconds - 60))
        return status == 200 and any(item["time"] > expected_time for item in items)

    require_setup(first_id := send_addition(), "the first attempt commits", first_id)
    for offset_seconds in range(JUMP_SECONDS, JUMP_COUNT * JUMP_SECONDS + 1, JUMP_SECONDS):
        for node_id in (1,) if IS_CONTROL else (1, 2):
            set_clock_offset(cluster.processes[node_id].pid, offset_seconds)
        is_committed = wait_until(lambda: has_record_time(0 if IS_CONTROL else offset_seconds), 25, 0.2)
        require_setup(is_committed, f"a write commits at an offset of {offset_seconds} s", cluster.read_diagnostics(2)[-400:])
    second_id, value = wait_until(send_addition, 10), cluster.get_value("gate/arrivals")
    return value == "1", f"the attempts get the IDs {first_id} and {second_id}, {time.monotonic() - start_time:.0f} s apart; the counter is {value}"


run_case(check_behavior, "the counter is 1")
