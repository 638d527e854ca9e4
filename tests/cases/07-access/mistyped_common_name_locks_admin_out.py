"""Input: the only admin rotates to a mistyped --common-name. In further clusters, it adds a second admin with that name, and then revokes itself or drops its own grants.
Expected: each command fails, and the admin's token keeps its rights.
Actual: each exits with status 0, and nobody has a usable credential with the right admin.
CASE_CONTROL=1 changes a principal other than the admin."""
import os

from harness import run_case, start_cluster


def check_behavior():
    statuses, name = {}, "gate" if os.environ.get("CASE_CONTROL") else "admin"
    for command, *flags in (["rotate", "--common-name=amdin"], ["revoke"], ["update", "--drop-grants"]):
        cluster = start_cluster(1)
        cluster.add_principal("gate", "read")
        if command != "rotate":
            cluster.run_client("principal", "add", "second", "--grant=admin", "--common-name=amdin")
        result = cluster.run_client("principal", command, name, *flags, check=False)
        statuses[command] = result.returncode, cluster.send_request(1, "GET", "/v1/principals")[0]
        cluster.stop_nodes()
    return all(status == 200 for _, status in statuses.values()), f"exit status, and status of the admin's next request: {statuses}"


run_case(check_behavior, "the admin keeps access")
