"""While a voter is silent, a restarted leader takes the record times from one slow clock, and presents them as exact.

Input: three nodes crash. After 8 s nodes 1 and 2 restart, node 2 with a clock that is 5 s slow. The case needs Linux on x86-64.
No node can tell that from a clock of node 1 that is 5 s fast.
Expected: the record's bound covers its request, in the history, the receipt and the export. A read as of 2 s before the request, or as of
the present, gets time_uncertain and no wrong value (docs/reference/guarantees.md#record-times). Times are exact again once node 3 returns.
Actual: each write is backdated by 5 s, and a read as of a time before its request shows it.
--control or CASE_CONTROL=1 also restarts node 3."""
import datetime
import json
import time

import harness
from record_time_helpers import IS_CONTROL, start_cluster


def format_time(timestamp):
    return datetime.datetime.fromtimestamp(timestamp, datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def check_behavior():
    cluster = start_cluster(3)
    cluster.put_value("probe", "old")
    cluster.kill_nodes()
    time.sleep(8)
    cluster.start_nodes(2, offset_seconds=-5)
    cluster.start_nodes(*(1, 3) if IS_CONTROL else (1,))
    cluster.require_ready(*cluster.processes)
    time.sleep(4)
    sent_at = time.time()
    offset = cluster.measure_record_offset()
    item = cluster.send_request(1, "GET", "/v1/history/probe?limit=1")[1]["items"][0]
    bound_ms, earlier_time = item.get("time_bound_ms", 0), format_time(sent_at - 2)
    if not -bound_ms / 1000 <= offset <= 0.25 or bound_ms > 5500:
        return False, f"a record's time is {-offset:.2f} s before its request, and its bound is {bound_ms} ms"
    if IS_CONTROL:
        return offset > -0.25, f"a record's time is {-offset:.2f} s before its request"

    endpoint_flags = cluster.get_endpoint_flags(1)
    answers = [cluster.send_request(1, "GET", f"/v1/kv/probe?as_of={instant}") for instant in (earlier_time, format_time(time.time()))]
    if any(status != 409 or content["error"]["code"] != "time_uncertain" for status, content in answers):
        return False, f"reads by time get {answers}"
    command = harness.run_command("get", "probe", "--as-of", earlier_time, *endpoint_flags, check=False)
    if command.returncode == 0 or "time_uncertain" not in command.stderr:
        return False, f"get --as-of gives {command}"

    cluster.start_nodes(3)
    cluster.require_ready(*cluster.node_ids)
    time.sleep(3)
    offset = cluster.measure_record_offset()
    cluster.wait_until_signed()
    source = [cluster.get_data_directory(1) / "ledger", "--trust", cluster.config_directory / "trust.json"]
    command = harness.run_command("audit", "get", source[0], "probe", "--as-of", earlier_time, *source[1:], check=False)
    if command.returncode == 0 or "error bound" not in command.stderr:
        return False, f"audit get --as-of gives {command}"
    bounds = [json.loads(line)["time_bound_ms"] for line in harness.run_command("audit", "export", *source, "--prefix", "probe").stdout.splitlines()]
    receipt_path = cluster.directory / "receipt.json"
    receipt_path.write_text(harness.run_command("receipt", "get", item["transaction_id"], *endpoint_flags).stdout)
    receipt = harness.run_command("receipt", "verify", receipt_path, *source[1:]).stdout
    return offset > -0.25 and bounds == [250, bound_ms, 250] and f"time bound: {bound_ms / 1000:g}s" in receipt, (
        f"with three nodes a record is {-offset:.2f} s early; the exported bounds are {bounds} ms; the receipt says {receipt.splitlines()[2:4]}")


harness.run_case(check_behavior, "a record that one slow clock backdates states its bound, and no read by time is wrong")
