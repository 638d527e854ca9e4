"""After a restore, a read by time shows a write that was sent seconds after that time.

Input: three nodes, of which node 3 is down. The others restart, node 1 with a clock that is 5 s slow, and commit a write with a bound of 5 s.
The ledger is backed up and restored, and is read as of 2 s before that write was sent. With --control all clocks are right. The case needs Linux on x86-64.
Expected: the earlier value, or 409 time_uncertain as before the restore.
Actual: the restore's own records repeat the last kept time without its bound, and the search checks only the last record. It returns the later value."""
import datetime
import time

import harness
from record_time_helpers import IS_CONTROL, start_cluster


def check_behavior() -> tuple[bool, str]:
    cluster = start_cluster(3)
    cluster.put_value("holder", "earlier")
    cluster.wait_until_signed()
    cluster.kill_nodes()
    time.sleep(7)
    cluster.start_nodes(1, offset_seconds=0 if IS_CONTROL else -5)
    cluster.start_nodes(2)
    cluster.require_ready(1, 2)
    cluster.transfer_leadership(1)
    cluster.measure_record_offset()
    read_time = datetime.datetime.fromtimestamp(time.time() - 2, datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
    cluster.put_value("holder", "later")
    backup_directory = cluster.create_backup()

    def read_holder() -> str:
        content = cluster.send_request(1, "GET", f"/v1/kv/holder?as_of={read_time}")[1]
        return str(content.get("value") or content.get("error", {}).get("code"))

    answer_before = read_holder()
    harness.require_setup(answer_before == ("earlier" if IS_CONTROL else "time_uncertain"), "a right answer before the restore", answer_before)
    cluster.run_restore(backup_directory, "--insecure")
    cluster.start_restored_cluster()
    answer = read_holder()
    return answer in ("earlier", "time_uncertain"), f"the answer is {answer_before!r} before the restore, and {answer!r} after it"


harness.run_case(check_behavior, "a read by time is right to within 250 ms, or fails with time_uncertain")
