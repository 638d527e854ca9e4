#!/usr/bin/env python3
"""Replaces and damages fingerprint files, rebuilds nodes and changes their release, and checks each value condition against a model.

Usage, from the root of the checkout: damage_fingerprints.py PATH_TO_BINARY SEED ROUND_COUNT, with LEDGERKV_TEST_PREVIOUS_BINARY set.
Each key cycles through three values, so an outdated fingerprint would confirm a wrong condition."""
import concurrent.futures
import os
import pathlib
import random
import shutil
import signal
import sys
import tempfile
import threading
import time

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2] / "tests/cases"))
import harness

GROUP_COUNT, GROUP_KEY_COUNT, VALUE_COUNT = 100, 300, 3
FAULTS = ("kill", "rotate_names", "truncate", "flip_bits", "earlier_files", "other_node", "rebuild", "previous_release", "rebuild_beside_restarts", "rebuild_beside_previous_release")


class Experiment:
    def __init__(self, current_binary: str, seed: int):
        self.current_binary, self.previous_binary = current_binary, os.environ["LEDGERKV_TEST_PREVIOUS_BINARY"]
        sys.argv[1] = self.previous_binary
        self.cluster, self.generator = harness.start_cluster(3, "--insecure", "--snapshot-interval=40"), random.Random(seed)
        self.values, self.request_number, self.refusal_count, self.saved_files = [None] * GROUP_COUNT, 0, 0, {1: [], 2: [], 3: []}
        for node_id in self.cluster.node_ids:
            self.restart_node(node_id, self.current_binary)

    def restart_node(self, node_id, binary, edit_files=lambda: None, waits=True):
        self.cluster.kill_nodes(node_id)
        edit_files()
        sys.argv[1] = binary
        self.cluster.start_nodes(node_id)
        assert not waits or self.cluster.wait_until_ready(node_id, timeout=120), self.cluster.read_diagnostics(node_id)[-1000:]

    def send_transaction(self, generator, body) -> int:
        self.request_number += 1
        body |= {"client_id": "model", "request_number": self.request_number}
        while (status := self.cluster.send_request(generator.randint(1, 3), "POST", "/v1/transactions", body)[0]) not in (200, 409):
            assert status in (0, 429, 503, 504), status
            time.sleep(0.05)
        return status

    def send_load(self, generator, stopped):
        while not stopped.wait(0.02):
            group = generator.randrange(GROUP_COUNT)
            keys, value = [f"container/{index:03}/{group:03}" for index in range(GROUP_KEY_COUNT)], self.values[group]
            conditions = [] if value is None else [{"key": key, "value": str(value)} for key in keys]
            for offset in range(1, VALUE_COUNT if conditions else 0):
                stale = {"conditions": [{"key": generator.choice(keys), "value": str((value + offset) % VALUE_COUNT)}], "writes": [{"key": "wrong", "value": ""}]}
                assert self.send_transaction(generator, stale) == 409, f"a stale condition has passed: {stale}"
                self.refusal_count += 1
            self.values[group] = ((value or 0) + 1) % VALUE_COUNT
            assert self.send_transaction(generator, {"conditions": conditions, "writes": [{"key": key, "value": str(self.values[group])} for key in keys]}) == 200, f"group {group} was refused"

    def list_files(self, node_id) -> list:
        return sorted(self.cluster.get_data_directory(node_id).glob("fingerprints/*"))

    def edit_files(self, node_id, fault):
        paths, data_directory = self.list_files(node_id), self.cluster.get_data_directory(node_id)
        contents = [path.read_bytes() for path in paths]
        earlier, self.saved_files[node_id] = self.saved_files[node_id], contents or self.saved_files[node_id]
        if fault.startswith("rebuild"):
            for path in data_directory.iterdir():
                if path.name != "fingerprints":
                    shutil.rmtree(path) if path.is_dir() else path.unlink()
        replacements = {
            "rotate_names": contents[1:] + contents[:1], "earlier_files": earlier, "other_node": self.saved_files[node_id % 3 + 1],
            "truncate": [content[:self.generator.randrange(len(content) + 1)] for content in contents],
            "flip_bits": [content[:-40] + bytes([content[-40] ^ 1]) + content[-39:] for content in contents if len(content) > 40],
        }.get(fault)
        if replacements:
            for table in data_directory.glob("store/[0-9]*"):
                (data_directory / "fingerprints" / f"{table.stem}.fingerprints").write_bytes(self.generator.choice(replacements))

    def run_round(self, fault) -> str:
        cluster, node_id = self.cluster, self.generator.randint(1, 3)
        other_id, file_count = node_id % 3 + 1, len(self.list_files(node_id))
        if fault == "previous_release":
            self.restart_node(node_id, self.previous_binary)
            time.sleep(8)
        elif fault == "rebuild_beside_previous_release":
            self.restart_node(other_id, self.previous_binary)
        self.restart_node(node_id, self.current_binary, lambda: self.edit_files(node_id, fault), waits=fault != "rebuild_beside_restarts")
        if fault == "rebuild_beside_restarts":
            for restarted_id in (other_id, node_id, other_id % 3 + 1):
                time.sleep(self.generator.uniform(0.3, 1))
                self.restart_node(restarted_id, self.current_binary, waits=False)
        elif fault == "rebuild_beside_previous_release":
            self.restart_node(other_id, self.current_binary)
        assert cluster.wait_until_ready(*cluster.node_ids, timeout=120), [cluster.read_diagnostics(index)[-800:] for index in cluster.node_ids]
        harness.wait_until(lambda: cluster.send_request(node_id, "PUT", "/v1/leader", {"id": node_id})[0] == 200, 10)
        time.sleep(6)
        logs = "".join(map(cluster.read_log, cluster.node_ids))
        assert "panic" not in logs
        return (f"{fault} on node {node_id} with {file_count} files, leader {cluster.get_status(node_id).get('leader_id')}: "
                f"{self.request_number} requests, {self.refusal_count} refusals, {logs.count('discarded a fingerprint file')} discarded files")


def main():
    binary, seed, round_count = os.path.abspath(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])
    tempfile.tempdir = tempfile.mkdtemp(prefix="fingerprint-faults-")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with harness._cleanup_stack:
        experiment, stopped = Experiment(binary, seed), threading.Event()
        cluster = experiment.cluster
        load = concurrent.futures.ThreadPoolExecutor(1).submit(experiment.send_load, random.Random(seed), stopped)
        try:
            time.sleep(20)
            for index in range(round_count):
                print(time.strftime("%X"), experiment.run_round(FAULTS[index % len(FAULTS)]), flush=True)
                assert not load.done(), load.result()
        finally:
            stopped.set()
        load.result()
        list_pins = lambda: [path for node_id in cluster.node_ids for path in cluster.get_data_directory(node_id).glob("leases.tmp/*")]
        assert harness.wait_until(lambda: not list_pins(), 150), list_pins()
        print(cluster.run_client("status").stdout, *{line.partition("level=")[2][:110] for node_id in cluster.node_ids for line in cluster.read_log(node_id).splitlines() if "level=ERROR" in line}, sep="\n")
        version = cluster.wait_until_signed()
        cluster.stop_nodes()
        print(harness.run_command("audit", "compare", *(cluster.get_data_directory(node_id) / "ledger" for node_id in cluster.node_ids), "--to", str(version)).stdout)
    shutil.rmtree(tempfile.tempdir)  # A failed run keeps its files.


main()
