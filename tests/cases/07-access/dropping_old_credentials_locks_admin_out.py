"""Input: the only admin runs "principal update admin --drop-old-credentials" with its old token, after a rotation whose new token was not saved.
Expected: the admin keeps access.
Actual: the command keeps only the lost token, and exits with status 0.
CASE_CONTROL=1 omits the rotation."""
import os

from harness import format_result, run_case, start_cluster


def check_behavior():
    cluster = start_cluster(1)
    if not os.environ.get("CASE_CONTROL"):
        cluster.run_client("principal", "rotate", "admin", "--keep-current")
    result = cluster.run_client("principal", "update", "admin", "--drop-old-credentials", check=False)
    status = cluster.send_request(1, "GET", "/v1/whoami")[0]
    return status == 200, f"{format_result(result)}; the saved token gets {status}"


run_case(check_behavior, "the admin keeps access")
