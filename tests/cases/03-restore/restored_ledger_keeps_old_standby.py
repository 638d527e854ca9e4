"""Input: a cluster with a standby is backed up, and both are lost. The restored cluster gets one new standby, and is switched to it.
Expected: the planned switch succeeds, since no other standby follows the restored ledger.
Actual: the restored ledger still lists the old standby's address first, so its only standby "is not the oldest", and is refused."""
import os

from harness import format_result, require_setup, reserve_port, run_case, run_command, start_cluster, start_ledgerkv, wait_until


def create_standby(cluster, name, key_path):
    directory = cluster.directory / name
    run_command("standby", "init", "--cluster-dir", cluster.config_directory, "--output-dir", directory, "--succession-key", key_path,
                f"--member=1,127.0.0.1:{reserve_port()},127.0.0.1:{reserve_port()}")
    return directory


def check_switch():
    cluster = start_cluster(1)
    key_path = cluster.directory / "succession.key"
    if not os.environ.get("CASE_CONTROL"):
        create_standby(cluster, "old-standby", key_path)
    cluster.run_restore(cluster.create_backup())
    cluster.start_restored_cluster()

    directory = create_standby(cluster, "new-standby", key_path)
    with open(cluster.directory / "standby.log", "wb") as log_file:
        start_ledgerkv(["serve", "--config", directory / "node-1/config.toml", "--data-dir", directory / "node-1/data",
                        "--runtime-dir", cluster.directory / "runtime-standby"], stdout=log_file, stderr=log_file)
    is_ready = wait_until(lambda: run_command("standby", "status", directory, check=False).returncode == 0, 40, 0.5)
    require_setup(is_ready, "the standby is ready within 40 s", (cluster.directory / "standby.log").read_text()[-400:])
    result = run_command("standby", "promote", directory, "--cluster-dir", cluster.config_directory, "--succession-key", key_path, check=False)
    require_setup(result.returncode == 0 or "oldest" in result.stderr, "a switch that is neither late nor slow", format_result(result))
    return result.returncode == 0, f"standby promote has {format_result(result)}"


run_case(check_switch, "the only standby of the restored ledger is promoted")
