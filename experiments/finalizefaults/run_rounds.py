#!/usr/bin/env python3
"""Finalizes a cluster of release 0.2.0 under faults, and checks that each outbox entry executes once and that the replicas agree.

Usage, from the root of the checkout: run_rounds.py PATH_TO_BINARY FIRST_SEED ROUND_COUNT, with LEDGERKV_TEST_PREVIOUS_BINARY set.
Seed N has the fault FAULTS[N % 9]. The two that fill disks mount a tmpfs, so they need `unshare -m`.
Each entry adds 1 to a key of its own or of its opening, so a repeated or lost entry shows in a value."""
import concurrent.futures
import hashlib
import itertools
import json
import os
import pathlib
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time

CASES_DIRECTORY = pathlib.Path(__file__).resolve().parents[2] / "tests/cases"
sys.path[:0] = [str(CASES_DIRECTORY), str(CASES_DIRECTORY / "05-outcomes")]
import harness
from outbox_upgrade import CURRENT, FLUSH, Terminal

# Release 0.2.0 keeps 200,000 clients in memory, so the others are rows on disk.
ROW_COUNT, LANE_COUNT, STREAM_OPENING_COUNT = 640_000, 32, 100
OPENING_COUNT = ROW_COUNT // LANE_COUNT
FAULTS = ("kill_leader", "kill_all", "wipe_follower", "pause_follower", "kill_follower", "kill_all_twice", "fill_all_disks", "fill_follower_disk", "restore_backups")


def is_refused(opening: int, lane: int) -> bool:
    return (opening + lane) % 7 == 0


class Experiment:
    def __init__(self, current_binary: str):
        self.current_binary, self.previous_binary = current_binary, os.environ["LEDGERKV_TEST_PREVIOUS_BINARY"]
        sys.argv[1] = self.previous_binary
        self.cluster = harness.start_cluster(3, "--snapshot-interval=20000")
        self.principals = [self.cluster.add_principal(name, "read,write") for name in ("first", "second")]
        self.ledger_id, self.first_number = self.cluster.get_ledger_id(), time.time_ns() // 1_000_000 << 20
        for first in range(0, OPENING_COUNT, STREAM_OPENING_COUNT):
            results = self.send_openings(1, range(first, first + STREAM_OPENING_COUNT), self.principals[0], False)
            harness.require_setup(len(results) == STREAM_OPENING_COUNT * LANE_COUNT, "a result for each line", len(results))
        self.cluster.put_value("gate", "open")  # From here on, a refused entry would commit if it were evaluated again.
        self.cluster.stop_nodes()
        self.template = shutil.copytree(self.cluster.directory, harness.create_directory("template") / "copy")

    def send_openings(self, node_id, openings, credentials, is_stated=True) -> list:
        lines = []
        for opening, lane in itertools.product(openings, range(LANE_COUNT)):
            line = {"client_id": f"gate.{opening:020x}.{lane}@{self.ledger_id[:8]}", "request_number": self.first_number + lane, "writes": [{"key": f"opening/{opening:05}", "add": 1}]}
            if is_refused(opening, lane):
                line["conditions"] = [{"key": "gate", "exists": True}]
            lines.append(json.dumps(line | ({"first_ledger": self.ledger_id, "legacy_outbox": True} if is_stated else {})) + "\n")
        headers = {**harness.read_token_header(credentials), "Content-Type": "application/x-ndjson"}
        status, content = self.cluster.send_request(node_id, "POST", "/v1/transactions/stream", "".join(lines), headers, timeout=60)
        return [json.loads(line) for line in content.get("text", "").splitlines()] if status == 200 else []

    def repeat_openings(self, generator, stopped, counts):
        while not stopped.wait(0.02):
            for result in self.send_openings(generator.randint(1, 3), generator.sample(range(OPENING_COUNT), 4), generator.choice(self.principals)):
                code = result.get("error", {}).get("code", "committed") if isinstance(result.get("error", {}), dict) else result["error"]
                counts[code] = counts.get(code, 0) + 1

    def run_terminal(self, name, generator, stopped, keys, images):
        """Appends with the client of 0.2.0, and saves an image while entries of a used opening are pending."""
        terminal = Terminal()
        while not stopped.is_set():
            added = [f"entry/{name}/{len(keys) + index}" for index in range(6)]
            entries = [{"writes": [{"key": key, "add": 1}]} for key in added]
            report = terminal.run_steps("0.2.0", self.principals[0], *entries[:2], FLUSH, *entries[2:])
            keys += added if report.pending_count >= 4 and set(report.outcomes) <= {"committed"} else added[:2] + [None] * 4
            images.append((terminal, terminal.create_image()))
            terminal.run_steps("0.2.0", self.principals[0], FLUSH, crash_count=generator.randint(0, 3))
        terminal.run_steps("0.2.0", self.principals[0], FLUSH)

    def restart_node(self, node_id, binary):
        self.cluster.stop_nodes(node_id)
        sys.argv[1] = binary
        self.cluster.start_nodes(node_id)
        self.require_ready(node_id)

    def require_ready(self, *node_ids):
        assert self.cluster.wait_until_ready(*node_ids, timeout=120), [self.cluster.read_diagnostics(node_id)[-800:] for node_id in node_ids]

    def inject_fault(self, fault, leader_id, generator):
        cluster = self.cluster
        follower_id = leader_id % 3 + 1
        node_ids = [leader_id] if fault == "kill_leader" else cluster.node_ids if fault.startswith("kill_all") else [follower_id]
        if fault.startswith("fill"):
            time.sleep(10)
            print("after 10 s:", [(cluster.get_status(node_id).get("cluster_version"), cluster.send_request(node_id, "GET", "/readyz")[1]) for node_id in cluster.node_ids], flush=True)
            for node_id in cluster.node_ids:
                (cluster.get_data_directory(node_id) / "filler").unlink(missing_ok=True)
            return
        if fault == "restore_backups":
            return
        if fault == "pause_follower":
            cluster.processes[follower_id].send_signal(signal.SIGSTOP)
            time.sleep(8)
            cluster.processes[follower_id].send_signal(signal.SIGCONT)
            return
        for _ in range(2 if fault == "kill_all_twice" else 1):
            cluster.kill_nodes(*node_ids)
            if fault == "wipe_follower":
                shutil.rmtree(cluster.get_data_directory(follower_id))
            cluster.start_nodes(*node_ids)
            time.sleep(generator.uniform(1, 4))

    def read_values(self, prefix) -> dict:
        output = self.cluster.run_client("scan", prefix, "--json", "--timeout=60s").stdout
        return {item["key"]: item["value"] for item in map(json.loads, output.splitlines())}

    def check_values(self, keys):
        expected = {f"opening/{opening:05}": str(sum(not is_refused(opening, lane) for lane in range(LANE_COUNT))) for opening in range(OPENING_COUNT)}
        actual = self.read_values("opening/")
        assert actual == expected, [(key, value, actual.get(key)) for key, value in expected.items() if actual.get(key) != value][:5]
        actual = self.read_values("entry/")
        assert set(actual.values()) == {"1"}, [item for item in actual.items() if item[1] != "1"]
        assert set(actual) >= set(keys) - {None}, set(keys) - set(actual)

    def compare_replicas(self) -> int:
        """Returns the number of deltas that all replicas have."""
        cluster = self.cluster
        cluster.wait_until_signed()
        cluster.stop_nodes()
        harness.run_command("audit", "compare", *(cluster.get_data_directory(node_id) / "ledger" for node_id in cluster.node_ids), "--to", str(self.signed_version))
        hashes = {}
        for node_id in cluster.node_ids:
            assert not list(cluster.get_data_directory(node_id).glob("rekey*/*")), f"node {node_id} has kept its runs"
            assert "panic" not in cluster.read_log(node_id)
            for path in cluster.get_data_directory(node_id).glob("snapshots/*.delta"):
                hashes.setdefault(path.name, []).append(hashlib.sha256(path.read_bytes()).digest())
        assert all(len(set(found)) == 1 for found in hashes.values()), [name for name, found in hashes.items() if len(set(found)) > 1]
        assert len(hashes[max(hashes)]) == 3, "a replica lacks the last delta"
        return sum(len(found) == 3 for found in hashes.values())

    def run_round(self, seed: int) -> str:
        cluster, generator, fault = self.cluster, random.Random(seed), FAULTS[seed % len(FAULTS)]
        shutil.rmtree(cluster.directory)
        shutil.copytree(self.template, cluster.directory)
        volumes = [cluster.get_data_directory(node_id) for node_id in cluster.node_ids if fault.startswith("fill")]
        for path in volumes:
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1200M", "none", path], check=True)
            shutil.copytree(self.template / path.relative_to(cluster.directory), path, dirs_exist_ok=True)
        sys.argv[1] = self.previous_binary
        cluster.start_nodes(*cluster.node_ids)
        self.require_ready(*cluster.node_ids)
        stopped, keys, images, counts = threading.Event(), ([], []), [], {}
        with concurrent.futures.ThreadPoolExecutor(7) as executor:
            try:
                tasks = [executor.submit(self.run_terminal, name, random.Random(seed + name), stopped, keys[name], images) for name in range(2)]
                for node_id, binary in ((1, self.current_binary), (2, self.current_binary), (1, self.previous_binary), (3, self.current_binary), (1, self.current_binary)):
                    self.restart_node(node_id, binary)
                tasks.append(executor.submit(self.repeat_openings, random.Random(seed), stopped, counts))
                leader_id = cluster.get_status(1).get("leader_id") or 1
                if fault.startswith("fill"):
                    # That is less than the runs need.
                    for path in volumes if fault == "fill_all_disks" else [volumes[leader_id % 3]]:
                        subprocess.run(["fallocate", "-l", str(shutil.disk_usage(path).free - (generator.randint(1, 12) << 20)), path / "filler"], check=True)
                elif fault == "restore_backups":
                    backups = [executor.submit(self.create_backup, delay) for delay in (0, 0.5)]
                finalize = lambda: cluster.run_client("upgrade", "finalize", "--timeout=30s", check=False).returncode == 0
                finalizing = executor.submit(harness.wait_until, finalize, 180)
                # The fault follows the first run of the sort, or the first application of the upgrade record.
                list_sorting_ids = lambda: [node_id for node_id in cluster.node_ids if list(cluster.get_data_directory(node_id).glob("rekey*/*"))]
                is_applied = lambda: any("cluster version changed" in cluster.read_log(node_id) for node_id in cluster.node_ids)
                harness.wait_until(is_applied if seed // len(FAULTS) % 2 else list_sorting_ids, 60, 0.005)
                sorting_ids = list_sorting_ids()
                self.inject_fault(fault, leader_id, generator)
                assert finalizing.result(), "the upgrade was not finalized"
                self.require_ready(*cluster.node_ids)
                time.sleep(2)
            finally:
                stopped.set()
            for task in tasks:
                task.result()
        image_outcomes = self.send_images(generator, images)
        self.check_values(keys[0] + keys[1])
        self.signed_version = cluster.wait_until_signed()
        if fault == "restore_backups":
            backups = [task.result() for task in backups] + [self.create_backup(0)]
        summary = f"seed {seed}, {fault} while nodes {sorting_ids} had runs: {len(keys[0] + keys[1])} entries, images {image_outcomes}, repeats {counts}, {self.compare_replicas()} equal deltas"
        for path in volumes:
            subprocess.run(["umount", path], check=True)
        return summary + (f", restores {[self.check_restore(backup, generator, images) for backup in backups if backup]}" if fault == "restore_backups" else "")

    def create_backup(self, delay):
        """Returns None if the command fails."""
        time.sleep(delay)
        directory = self.cluster.directory / f"backup-{time.time_ns()}"
        directory.mkdir()
        result = self.cluster.run_client("backup", directory, check=False)
        return directory if result.returncode == 0 else print("backup:", harness.format_result(result), flush=True)

    def check_restore(self, backup, generator, images) -> tuple:
        """Sends the images and the lines to a restored cluster, where none may execute again."""
        cluster, name, counts = self.cluster, "restored-" + backup.name, {}
        cluster.run_restore(backup, output_name=name)
        cluster.switch_config_directory(name)
        cluster.start_nodes(*cluster.node_ids)
        self.require_ready(*cluster.node_ids)
        for directory, file_name in itertools.product(self.principals, ("ca.crt", "ledger_id")):
            shutil.copyfile(cluster.config_directory / "admin" / file_name, directory / file_name)
        version = cluster.get_status().get("cluster_version")
        assert harness.wait_until(lambda: cluster.run_client("upgrade", "finalize", check=False).returncode == 0, 120)
        stopped = threading.Event()
        threading.Timer(3, stopped.set).start()
        self.repeat_openings(generator, stopped, counts)
        outcomes = self.send_images(generator, images)
        self.check_values([])
        cluster.switch_config_directory("cluster")
        return version, counts, outcomes

    def send_images(self, generator, images) -> dict:
        outcomes = {}
        for terminal, image in generator.sample(images, min(len(images), 8)):
            terminal.restore_image(image)
            for outcome in terminal.run_steps(generator.choice(("0.2.0", CURRENT)), generator.choice(self.principals), FLUSH).outcomes:
                outcomes[outcome] = outcomes.get(outcome, 0) + 1
        return outcomes


def main():
    binary, first_seed, round_count = os.path.abspath(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])
    tempfile.tempdir = tempfile.mkdtemp(prefix="finalize-faults-")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with harness._cleanup_stack:
        experiment = Experiment(binary)
        for seed in range(first_seed, first_seed + round_count):
            print(time.strftime("%X"), experiment.run_round(seed), flush=True)
    shutil.rmtree(tempfile.tempdir)  # A failed round keeps its files.


main()
