"""Input: an import with --if-absent has 2,000 rows, of which the second is refused. "restore --keep-client-ids --to" keeps the first 5 rows, and the import runs again.
Expected: it executes the remaining rows, since after that restore "every request without an outcome executes" (docs/reference/api.md). Release 0.2.0 does.
Actual: the refused row is below the highest decided number, so it becomes void, and every run stops there with ledger_restored, although it executes the rest of that batch.

CASE_CONTROL=1 refuses no row."""
import os

from harness import format_result, format_rows, parse_version, require_setup, run_case, start_cluster


def check_import() -> tuple[bool, str]:
    cluster, rows = start_cluster(1), format_rows("row", 2000)
    backup_directory = cluster.create_backup()
    cluster.put_value("unrelated" if os.environ.get("CASE_CONTROL") else "row/00001", "exists")
    cluster.run_client("import", "-", "--if-absent", input_text=rows, check=False)
    version = parse_version(cluster.send_request(1, "GET", "/v1/kv/row/00004")[1]["transaction_id"])
    cluster.wait_until_signed()
    cluster.run_client("backup", backup_directory)
    token = (cluster.config_directory / "admin/token").read_text()
    cluster.run_restore(backup_directory, "--keep-client-ids", f"--to={version}")
    cluster.start_restored_cluster()
    require_setup(cluster.get_value("row/01999") is None, "the restore discards the last row", "it is kept")
    (cluster.config_directory / "admin/token").write_text(token)  # The import belongs to the old admin.
    results = [format_result(cluster.run_client("import", "-", "--if-absent", input_text=rows, check=False)) for _ in range(2)]
    return cluster.get_value("row/01999") is not None, f"the second of two runs ends with {results[1]}"


run_case(check_import, "the last row is imported")
