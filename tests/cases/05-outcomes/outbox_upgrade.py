"""Shared code of the cases in which outboxes and clusters of earlier releases meet the current ones."""
import dataclasses
import json
import os
import pathlib
import subprocess
import sys

from harness import create_directory, require_setup, run_command, start_cluster, wait_until

CLIENT_COMMITS = {"0.2.0-dev": "1ef112a", "0.2.0": "61fc3961"}
CURRENT = "current"
TERMINAL_PROGRAM = """
import dataclasses, json, sys
from ledgerkv import Client, LedgerError, Outbox, load_credentials
from ledgerkv._codec import decode_transaction
job, outcomes = json.load(sys.stdin), []
def handle_result(result):
    outcomes.append(result.failure.code if result.failure else "committed")
    if len(outcomes) == job["crash_count"]:
        sys.exit()
with Client(load_credentials(job["credentials"]), timeout=10) as client, Outbox(client, job["directory"]) as outbox:
    try:
        for step in job["steps"]:
            outbox.flush_entries(handle_result) if step == "flush" else outbox.append_transaction(decode_transaction(step))
    except LedgerError as error:
        outcomes.append(error.code)
    finally:
        print(json.dumps([outcomes, outbox.get_status().pending_count]))
"""
FLUSH = "flush"
ADDITION = {"writes": [{"key": "counter", "add": 1}]}
FILLER = {"writes": [{"key": "filler", "value": ""}]}


@dataclasses.dataclass
class Report:
    outcomes: list
    pending_count: int


class Terminal:
    """An outbox directory that the Python client of any release can open."""

    def __init__(self):
        self.directory, self._packages = create_directory("outbox"), {CURRENT: "python"}

    def run_steps(self, release, credentials, *steps, crash_count=0):
        """Appends each transaction of steps, and sends at each FLUSH. The handler of result number crash_count ends the program."""
        if release not in self._packages:
            directory = create_directory("client")
            archive = subprocess.run(["git", "archive", CLIENT_COMMITS[release], "python/ledgerkv"], capture_output=True)
            require_setup(archive.returncode == 0, f"commit {CLIENT_COMMITS[release]} in the history", archive.stderr)
            subprocess.run(["tar", "-x", "-C", directory], input=archive.stdout, check=True)
            self._packages[release] = str(directory / "python")
        job = {"credentials": str(credentials), "directory": str(self.directory), "steps": steps, "crash_count": crash_count}
        result = subprocess.run([sys.executable, "-B", "-c", TERMINAL_PROGRAM], env={"PYTHONPATH": self._packages[release]}, input=json.dumps(job), capture_output=True, text=True)
        require_setup(result.returncode == 0, f"exit status 0 from the client of {release}", result.stderr[-400:])
        return Report(*json.loads(result.stdout))

    def create_image(self):
        return {path: path.read_bytes() for path in self.directory.iterdir()}

    def restore_image(self, image):
        for path, content in image.items():
            path.write_bytes(content)


class UpgradingCluster:
    """One node that starts with release 0.2.0, and has the principals "first" and "second"."""

    def __init__(self):
        self._current_binary, sys.argv[1] = sys.argv[1], os.environ.get("LEDGERKV_TEST_PREVIOUS_BINARY")
        require_setup(sys.argv[1], "LEDGERKV_TEST_PREVIOUS_BINARY", "it is unset")
        self.cluster = start_cluster(1)
        self.first, self.second = (self.cluster.add_principal(name, "read,write") for name in ("first", "second"))

    def upgrade_node(self):
        self.cluster.stop_nodes()
        sys.argv[1] = self._current_binary
        self.cluster.start_all_nodes()

    def finalize_upgrade(self):
        is_finalized = wait_until(lambda: run_command("upgrade", "finalize", "--cluster-dir", self.cluster.config_directory, check=False).returncode == 0, 20)
        require_setup(is_finalized, "the upgrade is finalized within 20 s", self.cluster.get_status())

    def create_backup(self):
        self.cluster.wait_until_signed()
        return self.cluster.create_backup()

    def restore_cluster(self, name, *flags, backup=None):
        """Restores with the binary that the node runs, and gives both principals the new ledger's files."""
        self.cluster.run_restore(backup or self.create_backup(), *flags, output_name=name)
        self.cluster.switch_config_directory(name)
        self.cluster.start_all_nodes()
        for directory in (self.first, self.second):
            for file_name in ("ca.crt", "ledger_id"):
                pathlib.Path(directory, file_name).write_bytes((self.cluster.config_directory / "admin" / file_name).read_bytes())

    def check_image(self, terminal, image, credentials, expected_count=1, final_codes=("committed",)):
        """Upgrades the cluster. The image sends at each stage with each client that opens it, and must keep its entries until each gets one of final_codes. The counter must not change."""
        def send_image(release):
            terminal.restore_image(image)
            pending_count = terminal.run_steps(release, credentials).pending_count
            report = terminal.run_steps(release, credentials, FLUSH)
            if report == Report(["upgrade_required"], pending_count):
                return "refused"
            # Only outbox_copied stops the sender, which then keeps its entries.
            is_complete = report == Report(["outbox_copied"], pending_count) or (len(report.outcomes), report.pending_count) == (pending_count, 0)
            return "answered" if pending_count and is_complete and set(report.outcomes) <= set(final_codes) else report

        log = image[terminal.directory / "outbox.log"]
        releases = ("0.2.0", CURRENT) if b'"origin_ctime_ns"' in log else ("0.2.0-dev", "0.2.0", CURRENT)
        stages = {("old node", CURRENT): send_image(CURRENT)}
        self.upgrade_node()
        stages |= {("version 2", release): send_image(release) for release in releases}
        self.finalize_upgrade()
        stages |= {("version 3", release): send_image(release) for release in releases}
        count = self.cluster.get_value("counter")
        is_safe = all(result == "refused" or (result == "answered" and stage != "old node" and release != "0.2.0-dev") for (stage, release), result in stages.items())
        return is_safe and stages["version 3", CURRENT] == "answered" and count == (expected_count and str(expected_count)), f"the counter is {count}, and the image gets {stages}"
