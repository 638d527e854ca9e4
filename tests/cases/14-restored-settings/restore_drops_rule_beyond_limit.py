"""A restore to an earlier version drops a later rule if the merged rules exceed the limit of 32.

Input: 32 rules are in force at version N. The admin then replaces one by the rule customs-hold, which refuses a move of container/C1.
A backup and "restore --to N" follow. CASE_CONTROL=1 has 31 rules at version N.
Expected: customs-hold stays in force, as a later rule does below the limit, or the restore fails.
Actual: restore exits with status 0 and only names the rule. The new cluster has the hold, and commits the move."""
import os

from harness import format_result, require_setup, run_case, start_cluster

MAX_RULE_COUNT = 32


def check_behavior() -> tuple[bool, str]:
    cluster = start_cluster(1, "--insecure")
    cluster.put_value("container/C1", "yard")
    cluster.put_value("hold/C1/customs", "inspection")
    for index in range(MAX_RULE_COUNT - (os.environ.get("CASE_CONTROL") == "1")):
        cluster.run_client("rule", "add", f"lock-{index}", "--write", f"door{index}/{{id}}", "--requires-absent", f"lock{index}/{{id}}/")
    version = cluster.wait_until_signed()
    cluster.run_client("rule", "remove", "lock-0")
    cluster.run_client("rule", "add", "customs-hold", "--write", "container/{id}", "--requires-absent", "hold/{id}/")
    require_setup((response := cluster.send_request(1, "PUT", "/v1/kv/container/C1", "released"))[0] == 409, "status 409 in the source", response)
    result = cluster.run_restore(cluster.create_backup(), "--insecure", "--to", version, check=False)
    if result.returncode != 0:
        require_setup("customs-hold" in result.stderr, "a failure of restore names the rule", format_result(result))
        return True, f"restore has {format_result(result)}"
    cluster.start_restored_cluster()
    status, _ = cluster.send_request(1, "PUT", "/v1/kv/container/C1", "released")
    return status == 409, f"restore exits with status 0; the hold is {cluster.get_value('hold/C1/customs')!r}, and the move gets status {status}"


run_case(check_behavior, "status 409 for the move, or a failure of restore")
