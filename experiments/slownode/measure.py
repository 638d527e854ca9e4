"""Runs the main job on five local nodes, withholds half of one node's time, and prints the waits of each phase.

Usage: measure.py GENERATOR NODE_BINARY {follower,leader,all,none} STOPPED_MS [BENCH_FLAG...]

The node is stopped for STOPPED_MS and then runs for as long, in turn, as under a hypervisor that steals half of its time.
With "all", every node is stopped once, so that all terminals time out together. GENERATOR_CORES then confines the generator, as in "30-31".
journal/decisions/490-a-slow-node-by-its-result.md has the results.
"""
import json
import os
import pathlib
import re
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from typing import Any

WARMUP_SECONDS, CALM_SECONDS, SETTLE_SECONDS, SLOW_SECONDS, AFTER_SECONDS = 3, 7, 10, 6, int(os.environ.get("AFTER_SECONDS", "0"))
FAULT_END_SECONDS = CALM_SECONDS + SETTLE_SECONDS + SLOW_SECONDS


def find_nodes(bench_process_id: int) -> dict[int, int]:
    """Returns the process ID of each node that the benchmark has started, by node ID."""
    process_ids = {}
    for children in pathlib.Path(f"/proc/{bench_process_id}/task").glob("*/children"):
        for child in children.read_text().split():
            if match := re.search(r"node-(\d+)", pathlib.Path(f"/proc/{child}/cmdline").read_text()):
                process_ids[int(match[1])] = int(child)
    return process_ids


def read_logs(directory: str) -> list[str]:
    return sorted(f"{line} ({path.stem})" for path in pathlib.Path(directory).rglob("node-*.log") for line in path.read_text().splitlines())


def withhold_time(process_id: int, stopped_seconds: float, end_time: float) -> None:
    while time.monotonic() < end_time:
        os.kill(process_id, signal.SIGSTOP)
        time.sleep(stopped_seconds)
        os.kill(process_id, signal.SIGCONT)
        time.sleep(stopped_seconds)


def pause_nodes(process_ids: list[int], stopped_seconds: float) -> None:
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    time.sleep(stopped_seconds)
    for process_id in process_ids:
        os.kill(process_id, signal.SIGCONT)


def print_phase(name: str, intervals: list[dict[str, Any]], start_seconds: float, end_seconds: float) -> None:
    if selected := [interval for interval in intervals if start_seconds <= interval["start_seconds"] < end_seconds]:
        p50s, p99s = ([interval["latency"][key] for interval in selected] for key in ("p50_ms", "p99_ms"))
        print(f"{name}: {statistics.mean(interval['success_per_second'] for interval in selected):.0f}/s; median interval p50 {statistics.median(p50s):.1f} ms, "
              f"p99 {statistics.median(p99s):.1f} ms; worst interval p99 {max(p99s):.1f} ms")


def run_measurement(generator: str, binary: str, role: str, stopped_milliseconds: str, *flags: str) -> None:
    driver_flags = [] if "--driver=client" in flags else ["--attempt-timeout=3s"]
    with tempfile.TemporaryDirectory() as directory:
        bench = subprocess.Popen(
            [generator, "bench", "--local", "--tls", "--json", "--keep", "--rate=30000", "--keys=100000", "--distribution=uniform", *driver_flags, f"--binary={binary}",
             f"--data-dir={directory}", f"--warmup={WARMUP_SECONDS}s", f"--duration={FAULT_END_SECONDS + AFTER_SECONDS}s", "--drain-timeout=3s", *flags],
            stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        assert bench.stderr is not None
        for line in bench.stderr:
            if "of warm-up" in line:
                break
        start_time, process_ids = time.monotonic() + WARMUP_SECONDS, find_nodes(bench.pid)
        if cores := os.environ.get("GENERATOR_CORES"):
            subprocess.run(["taskset", "--all-tasks", "--pid", "--cpu-list", cores, str(bench.pid)], stdout=subprocess.DEVNULL, check=True)
        time.sleep(WARMUP_SECONDS + CALM_SECONDS)
        leader_id = int(re.findall(r"leader changed.*leader_id\W+(\d+)", "\n".join(read_logs(directory)))[-1])
        slow_id = leader_id if role == "leader" else leader_id % len(process_ids) + 1
        if role == "all":
            pause_nodes(list(process_ids.values()), float(stopped_milliseconds) / 1000)
        elif role != "none":
            threading.Thread(target=withhold_time, args=(process_ids[slow_id], float(stopped_milliseconds) / 1000, start_time + FAULT_END_SECONDS)).start()
        descriptor_counts = []
        while time.monotonic() < start_time + FAULT_END_SECONDS + AFTER_SECONDS - 1:
            descriptor_counts.append(len(os.listdir(f"/proc/{process_ids[slow_id]}/fd")))
            time.sleep(1)
        output, errors = bench.communicate()
        print(*[line[:200] for line in read_logs(directory) if re.search("transferring|its peers|refusing", line)][-8:], sep="\n")
        print(f"descriptors of node {slow_id} in each second from the fault on: {descriptor_counts}")
        if not output:
            sys.exit(errors)
        result = json.loads(output)
        intervals = result["writes"]["intervals"]
        print(f"{role}: elections {result['elections']}, retries {result['writes']['retries']}, unsent {result['writes']['unsent']}, exit status {bench.returncode}")
        print_phase("calm", intervals, 0, CALM_SECONDS - 1)
        print_phase("first 10 s", intervals, CALM_SECONDS, CALM_SECONDS + SETTLE_SECONDS)
        print_phase("after 10 s", intervals, CALM_SECONDS + SETTLE_SECONDS, FAULT_END_SECONDS)
        print_phase("after the fault", intervals, FAULT_END_SECONDS, FAULT_END_SECONDS + AFTER_SECONDS)


if __name__ == "__main__":
    run_measurement(*sys.argv[1:])
