"""Input: a ledger that was restored with --skip-history expires tombstones, and is restored again with --history and a new archive. A client reads a history at once.
Expected: the whole history, or an answer that the client retries, since the new ledger has every record.
Actual: until the nodes replace the parent's manifest of the deletion index, the history ends as incomplete: "the ledger lacks those records".
CASE_CONTROL=1 leaves out --skip-history."""
import os

from harness import create_directory, require_setup, run_case, start_cluster, wait_until


def read_horizon(cluster):
    lines = cluster.send_request(1, "GET", "/metrics")[1].get("text", "").splitlines()
    return max((float(line.split()[-1]) for line in lines if line.startswith("ledgerkv_tombstone_horizon_version")), default=0)


def check_history():
    cluster = start_cluster(1, "--insecure", "--chunk-size=16KiB", "--snapshot-interval=10")
    first_id = cluster.put_value("container", "ship")
    cluster.import_rows("early", 500)
    cluster.wait_until_signed()
    complete_backup = cluster.create_backup()
    cluster.run_restore(complete_backup, "--insecure", *([] if os.environ.get("CASE_CONTROL") else ["--skip-history"]))
    cluster.switch_config_directory("restored")
    path = cluster.get_node_directory(1) / "config.toml"
    path.write_text("tombstone_limit = 100\n" + path.read_text())
    cluster.start_all_nodes()
    cluster.commit_writes([{"key": f"temporary/{index}", "value": "1"} for index in range(200)])
    cluster.commit_writes([{"key": f"temporary/{index}", "delete": True} for index in range(200)])
    require_setup(wait_until(lambda: read_horizon(cluster), 30), "tombstones expire within 30 s", read_horizon(cluster))
    cluster.wait_until_signed()
    cluster.run_restore(cluster.create_backup(), "--insecure", "--history", complete_backup, "--archive", create_directory("archive"), output_name="final")
    cluster.switch_config_directory("final")
    cluster.start_nodes(1)

    def read_final_answer():
        status, content = cluster.send_request(1, "GET", "/v1/history/container")
        is_final = status == 410 or status == 200 and (content.get("incomplete") or not content["has_more"])
        return content if is_final else None

    content = wait_until(read_final_answer, 60, 0.005) or {}
    return [item["transaction_id"] for item in content.get("items", [])] == [first_id] and not content.get("incomplete"), content


run_case(check_history, "the first final answer is the complete history")
