#!/usr/bin/env python3
"""Prints where the time of a run went, from the generator's result and the files of record_host.py. Times are in ms."""

import argparse
import bisect
import collections
import datetime
import gzip
import json
import random
import re

STAGES = ["lookup", "forward", "round_trip", "prefetch", "batching", "evaluation", "replication", "wal_sync", "apply"]
# An interval counts as stolen on a host that loses this share of its processors' time in it.
STOLEN_SHARE = 0.1


def get_quantile(values, quantile):
    return sorted(values)[int(quantile * len(values))] if values else float("nan")


def format_quantiles(values):
    return f"{get_quantile(values, 0.5):.2f}/{get_quantile(values, 0.99):.2f}"


def format_shares(counts, total):
    return " ".join(f"{name} {100 * count / total:.0f}" for name, count in counts.most_common() if count >= total / 200)


def sum_increases(samples):
    """Returns the increases of all counters, and of "seconds", between consecutive samples of one process."""
    increases = collections.Counter()
    for earlier, later in zip(samples, samples[1:]):
        if earlier.get("process") == later.get("process"):
            increases["seconds"] += later["time"] - earlier["time"]
            increases.update({name: max(value - earlier["values"].get(name, 0), 0) for name, value in later["values"].items()})
    return increases


def estimate_stage_quantile(increases, stage, quantile):
    """Interpolates within a bucket of the node's histogram."""
    pattern = re.compile(rf'commit_stage_seconds_bucket{{stage="{stage}",le="(.*)"}}')
    buckets = sorted((float(match[1]), count) for name, count in increases.items() if (match := pattern.match(name)))
    rank, lower_bound, lower_count = quantile * buckets[-1][1], 0, 0
    for bound, count in buckets:
        if count >= rank:
            return 1e3 * (lower_bound + (bound - lower_bound) * (rank - lower_count) / (count - lower_count))
        lower_bound, lower_count = bound, count


def compute_limit(probes, terminal_rate):
    """Simulates a terminal whose request takes a round trip to the leader, one read, and the second of four followers' round trip and sync."""
    draw, waits, idle_time = random.Random(1), [], 0.0
    for _ in range(200_000):
        replication = sorted(draw.choice(probes["echo"]) + draw.choice(probes["sync"]) for _ in range(4))[1]
        idle_time = max(idle_time - 1e3 * draw.expovariate(terminal_rate), 0) + draw.choice(probes["echo"]) + draw.choice(probes["read"]) + replication
        waits.append(idle_time)
    return waits


class Host:
    def __init__(self, path, start_time, end_time):
        self.path, self.lines = path, collections.defaultdict(list)
        for line in map(json.loads, filter(str.strip, gzip.open(path, "rt"))):
            if start_time <= line["time"] <= end_time:
                self.lines[line["kind"]].append(line)
        self.nodes = collections.defaultdict(list)
        for line in self.lines["node"]:
            self.nodes[line["node"]].append(line)
        self.processor_count = self.lines["host"][0]["processors"]
        self.steal_times = [line["time"] for line in self.lines["steal"]]

    def get_stolen_share(self, start_time, end_time):
        samples = self.lines["steal"][max(bisect.bisect(self.steal_times, start_time) - 1, 0):bisect.bisect(self.steal_times, end_time) + 1]
        return (samples[-1]["seconds"] - samples[0]["seconds"]) / max(samples[-1]["time"] - samples[0]["time"], 0.1) / self.processor_count

    def print_shares(self, shows_components):
        """The kernel's counters give the busy time, and the stack samples divide it."""
        counters, node_processes = sum_increases(self.lines["host"]), {line["process"] for line in self.lines["node"]}
        shares = collections.Counter({"idle": counters["idle"], "iowait": counters["iowait"], "steal": counters["steal"]})
        busy_seconds = sum(counters[state] for state in ["user", "nice", "system", "irq", "softirq"])
        sample_count = sum(sum(line["values"].values()) for line in self.lines["stacks"])
        for line in self.lines["stacks"]:
            for name, count in line["values"].items():
                is_measured = line["process"] in node_processes or not node_processes and line["command"] == "fullsize"
                shares[name.split("/")[0] if is_measured else f"[{line['command'].split('/')[0]}]"] += busy_seconds * count / sample_count
        seconds = counters["seconds"]
        print(f"host {'+'.join(map(str, sorted(self.nodes))) or 'generator'} %: {format_shares(shares, shares.total())};",
              f"disk {counters['reads'] / seconds:.0f} reads/s of {counters['read_ms'] / max(counters['reads'], 1):.2f},",
              f"{counters['written_sectors'] / 2048 / seconds:.0f} MiB/s written; sends {counters['sent_bytes'] / seconds / 2**20:.0f} MiB/s")
        for node_id, samples in sorted(self.nodes.items()):
            increases, components, processes = sum_increases(samples), collections.Counter(), {sample["process"] for sample in samples}
            if not increases["seconds"]:
                continue
            print(f" node {node_id}: leads {100 * sum(sample['values'].get('leader', 0) for sample in samples) / len(samples):.0f}%,",
                  f"{increases['process_cpu_seconds_total'] / increases['seconds']:.2f} cores, {increases['run_queue_seconds'] / increases['seconds']:.2f} in run queue")
            for line in self.lines["stacks"]:
                for name, count in line["values"].items():
                    components[name.split("/")[1]] += count * (line["process"] in processes)
            if shows_components and components.total():
                print("  CPU %:", format_shares(components, components.total()), "\n ", format_stages(increases))


def format_stages(increases):
    counts = {stage: increases[f'commit_stage_seconds_count{{stage="{stage}"}}'] for stage in STAGES}
    sums = {stage: increases[f'commit_stage_seconds_sum{{stage="{stage}"}}'] for stage in STAGES}
    return "; ".join(f"{stage} {1e3 * sums[stage] / count:.2f}/{estimate_stage_quantile(increases, stage, 0.5):.2f}/{estimate_stage_quantile(increases, stage, 0.99):.1f}"
                     for stage, count in counts.items() if count)


def print_slowest(intervals, interval_seconds, hosts):
    """Compares how many of the slowest 1% were scheduled in an interval with how many of all writes were."""
    groups = collections.defaultdict(list)
    for interval in intervals:
        start_time = interval["start_time"]
        is_stolen = any(host.get_stolen_share(start_time, start_time + interval_seconds) >= STOLEN_SHARE for host in hosts)
        groups["stolen" if is_stolen else "not stolen"].append(interval)
    slowest_count = max(sum(interval["slowest"] for interval in intervals), 1)
    for name, group in groups.items():
        print(f"{name}: {100 * len(group) / len(intervals):.0f}% of the intervals, {100 * sum(interval['slowest'] for interval in group) / slowest_count:.0f}% of the slowest;",
              "median interval", "/".join(f"{get_quantile([interval['latency'][key] for interval in group], 0.5):.1f}" for key in ["p50_ms", "p99_ms"]))
    counts = sorted((interval["slowest"] for interval in intervals), reverse=True)
    print(f"the worst 1% and 10% of the intervals hold {100 * sum(counts[:len(counts) // 100]) / slowest_count:.0f}% and {100 * sum(counts[:len(counts) // 10]) / slowest_count:.0f}% of the slowest")


def print_timeline(intervals, step_seconds, hosts):
    groups = collections.defaultdict(list)
    for interval in intervals:
        groups[interval["start_seconds"] // step_seconds].append(interval)
    for index, group in groups.items():
        start_time = group[0]["start_time"]
        print(f"{index * step_seconds:4.0f} s {sum(interval['success_per_second'] for interval in group) / len(group):6.0f}/s median interval",
              "/".join(f"{get_quantile([interval['latency'][key] for interval in group], 0.5):.1f}" for key in ["p50_ms", "p99_ms"]),
              f"worst p99 {max(interval['latency']['p99_ms'] for interval in group):.0f}; steal %", *(f"{100 * host.get_stolen_share(start_time, start_time + step_seconds):.0f}" for host in hosts))


def report_time():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("result", help="the result of fullsize load, or of ledgerkv bench --json")
    parser.add_argument("hosts", nargs="+", help="the files of record_host.py")
    parser.add_argument("--range", nargs=2, type=float, metavar=("START", "END"), help="seconds from the start of the window; the rows of the waits always cover the whole window")
    parser.add_argument("--timeline", type=float, metavar="SECONDS", help="add a row for each period of this length")
    parser.add_argument("--components", action="store_true", help="add each node's stages and CPU time by component")
    options = parser.parse_args()
    with open(options.result) as file:
        result = json.load(file)
    window_start, duration = datetime.datetime.fromisoformat(result["window_start"]).timestamp(), result["options"]["duration_ns"] / 1e9
    start_seconds, end_seconds = options.range or (0, duration)
    hosts = [Host(path, window_start + start_seconds, window_start + end_seconds) for path in options.hosts]
    phases = result["wait_phases"]
    print("p50/p99:", "; ".join(f"{name} {values['p50_ms']:.2f}/{values['p99_ms']:.2f}" for name, values in [
        ("wait", result["writes"]["latency"]), ("before send", phases["before_send"]), ("generator lag", result["scheduling_lag"]), ("in flight", phases["in_flight"])]))
    if minutes := result["writes"].get("minutes"):
        print("wait by minute:", *(f"{minute['p50_ms']:.1f}/{minute['p99_ms']:.1f}" for minute in minutes))
    print(f"mean of the slowest 1%: {phases['slowest_before_send_ms']:.1f} before send, {phases['slowest_in_flight_ms']:.1f} in flight")
    probes = {name: [line["ms"] for host in hosts for line in host.lines[name] if host.nodes or name == "echo"] for name in ["echo", "read", "sync"]}
    if all(probes.values()):
        limit = compute_limit(probes, result["options"]["rate"] / result["options"]["terminals"])
        print("probes:", "; ".join(f"{name} {format_quantiles(values)}" for name, values in probes.items()), "; limit", format_quantiles(limit))
    increases = collections.Counter()
    for host in hosts:
        for samples in host.nodes.values():
            increases.update(sum_increases(samples))
    print("mean/p50/p99:", format_stages(increases))
    for host in hosts:
        host.print_shares(options.components)
    all_intervals = result["writes"]["intervals"]
    if intervals := [interval | {"start_time": window_start + interval["start_seconds"]} for interval in all_intervals if start_seconds <= interval["start_seconds"] < end_seconds]:
        print_slowest(intervals, duration / len(all_intervals), hosts)
    if options.timeline:
        print_timeline(intervals, options.timeline, hosts)


if __name__ == "__main__":
    report_time()
