#!/usr/bin/env python3
"""Records where one host's time goes until SIGTERM, as gzipped JSON lines for report_time.py. It needs Linux, root and perf.

Each line has a "kind" and a Unix "time". The probes do the least that a commit needs, beside whatever else runs.
"""

import argparse
import collections
import contextlib
import functools
import glob
import gzip
import json
import mmap
import multiprocessing
import os
import random
import re
import signal
import socket
import ssl
import subprocess
import threading
import time
import tomllib
import urllib.request

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
MESSAGE_BYTES, BLOCK_BYTES, PROBE_FILE_BYTES = 512, 4096, 64 << 20
# The first pattern that matches a stack classifies it.
ACTIVITIES = [
    ("network", r"\b(tcp_\w+|udp_\w+|sock_(read|write)_iter|net_rx_action|tun_\w+|__sys_(send|recv)\w*)\n"),
    ("disk", r"\b(ext4_\w+|xfs_\w+|blk_\w+|submit_bio\w*|\w+io_submit|\w+io_getevents|filemap_\w+|vfs_fsync\w*|jbd2\w+)\n"),
    ("scheduling", r"\b(\w+futex\w*|do_epoll_\w+|__schedule|try_to_wake_up|eventfd_\w+|runtime\.(schedule|findRunnable|sysmon))\n"),
    ("computing", r""),
]
COMPONENTS = [
    ("collector", r"gcBgMarkWorker|gcAssistAlloc|bgsweep|bgscavenge"), ("fingerprint loading", r"(?i)(load|build)\w*fingerprint"),
    ("compaction", r"startSteps"), ("flush", r"scheduleFlush|WriteFlush"),
    ("archive, scrub, state hash", r"storage/archive|chunkzip|deletionindex|[sS]crub|statehash|Statement"),
    ("apply", r"scheduleApply|chunkstore"), ("WAL", r"storage/wal"), ("lookup", r"prefetchTask|replication/lookup|storage/engine"),
    ("client port", r"fasthttp|httpapi|http1|clientport"), ("peers", r"network/transport"), ("loop", r"runRounds"), ("other", r""),
]


def read_text(path):
    try:
        with open(path, errors="replace") as file:
            return file.read()
    except OSError:  # The process has exited.
        return ""


def read_cpu_seconds():
    return {state: int(ticks) / TICKS_PER_SECOND for state, ticks in zip(CPU_STATES, read_text("/proc/stat").split()[1:])}


def read_host_counters(directory):
    counters = read_cpu_seconds()
    counters["sent_bytes"] = max(int(line.split()[9]) for line in read_text("/proc/net/dev").replace(":", " ").splitlines()[2:])
    device = os.stat(directory).st_dev
    if fields := read_text(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").split():
        counters.update(zip(["reads", "_", "read_sectors", "read_ms", "writes", "_", "written_sectors", "write_ms", "_", "disk_busy_ms"], map(int, fields)))
    usage = os.statvfs(directory)
    return counters | {"free_disk_bytes": usage.f_bavail * usage.f_frsize}


def find_nodes(cluster_directory):
    """Yields the process ID and the configuration file of each node below cluster_directory."""
    for path in glob.glob("/proc/[0-9]*/cmdline"):
        arguments = read_text(path).split("\0")
        # A node has a child with the same command line and a single thread.
        if arguments[1:2] == ["serve"] and "--config" in arguments and len(glob.glob(path.replace("cmdline", "task/*"))) > 1:
            if (config_path := arguments[arguments.index("--config") + 1]).startswith(cluster_directory):
                yield int(path.split("/")[2]), config_path


@functools.cache
def prepare_metrics_request(config_path):
    config, admin_directory = tomllib.loads(read_text(config_path)), os.path.join(os.path.dirname(config_path), "../admin")
    url = f"https://{config['members'][str(config['node_id'])]['client_address']}/metrics"
    request = urllib.request.Request(url, headers={"Authorization": "Bearer " + read_text(admin_directory + "/token").strip()})
    handler = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=admin_directory + "/ca.crt"))
    return config["node_id"], request, urllib.request.build_opener(urllib.request.ProxyHandler({}), handler)


def read_node_counters(process_id, config_path):
    node_id, request, opener = prepare_metrics_request(config_path)
    with opener.open(request, timeout=1) as response:
        lines = response.read().decode().splitlines()
    metrics = {name.removeprefix("ledgerkv_"): float(value) for name, value in (line.rsplit(" ", 1) for line in lines if line[0] != "#")
               if "_bucket" not in name or "commit_stage" in name}
    threads = [read_text(path).split() for path in glob.glob(f"/proc/{process_id}/task/*/schedstat")]
    metrics["run_queue_seconds"] = sum(int(fields[1]) for fields in threads if fields) / 1e9
    return {"node": node_id, "process": process_id, "values": metrics}


def repeat_probe(emit, name, rate, run_once):
    while True:
        time.sleep(random.expovariate(rate))
        start_time = time.perf_counter()
        run_once()
        emit(name, ms=round((time.perf_counter() - start_time) * 1e3, 3))


def probe_disk(emit, directory, name):
    descriptor = os.open(directory, os.O_TMPFILE | os.O_RDWR | os.O_DIRECT)
    content, block = mmap.mmap(-1, PROBE_FILE_BYTES), mmap.mmap(-1, BLOCK_BYTES)
    content.write(os.urandom(PROBE_FILE_BYTES))
    os.write(descriptor, content)
    os.fsync(descriptor)

    def access_block():
        offset = random.randrange(0, PROBE_FILE_BYTES, BLOCK_BYTES)
        if name == "read":
            os.preadv(descriptor, [block], offset)
        else:
            os.pwrite(descriptor, block, offset)
            os.fdatasync(descriptor)

    repeat_probe(emit, name, 30, access_block)


def serve_echoes(_, port):
    def echo_messages(connection):
        while message := connection.recv(MESSAGE_BYTES):
            connection.sendall(message)

    listener = socket.create_server(("", port))
    while True:
        threading.Thread(target=echo_messages, args=[listener.accept()[0]], daemon=True).start()


def probe_echo(emit, host, port):
    while (connection := socket.socket()).connect_ex((host, port)):
        time.sleep(0.2)

    def exchange_message():
        connection.sendall(bytes(MESSAGE_BYTES))
        if not connection.recv(MESSAGE_BYTES, socket.MSG_WAITALL):
            raise ConnectionError(f"{host}:{port} has closed the connection")

    with contextlib.suppress(ConnectionError):  # The other host's recording has ended.
        repeat_probe(emit, "echo", 60, exchange_message)


def sample_steal(emit):
    while True:
        time.sleep(0.1 - time.time() % 0.1)
        emit("steal", seconds=read_cpu_seconds()["steal"])


def sample_counters(emit, directory, cluster_directory, interval):
    while True:
        time.sleep(interval - time.time() % interval)
        emit("host", processors=os.cpu_count(), values=read_host_counters(directory))
        for process_id, config_path in find_nodes(cluster_directory):
            try:
                emit("node", **read_node_counters(process_id, config_path))
            except (OSError, ValueError, KeyError) as error:  # The node is starting or has been killed.
                emit("error", text=repr(error))


def start_recorder(path, record, *arguments):
    def run_recorder():
        with open(path, "w", buffering=1) as file:
            record(lambda kind, **fields: file.write(json.dumps({"kind": kind, "time": round(time.time(), 3), **fields}) + "\n"), *arguments)

    process = multiprocessing.Process(target=run_recorder, daemon=True)
    process.start()
    return process


def classify_stacks(profile_path):
    """Yields a line for each second and process, with its count of samples for each activity and component."""
    @functools.cache
    def classify_stack(stack):
        return "/".join(next(name for name, pattern in patterns if re.search(pattern, stack)) for patterns in (ACTIVITIES, COMPONENTS))

    text = subprocess.run(["perf", "script", "-i", profile_path, "--no-inline", "-F", "comm,pid,time,ip,sym"], capture_output=True, text=True, errors="replace").stdout
    counts = collections.defaultdict(collections.Counter)
    for sample in text.split("\n\n"):
        if match := re.match(r"\s*(.*?) +(\d+) +(\d+)\.\d+:", sample):
            counts[int(match[3]), int(match[2]), match[1]][classify_stack(re.sub(r"\n\s*\w+ ", "\n", sample[match.end():]) + "\n")] += 1
    for (second, process_id, command), values in counts.items():
        yield json.dumps({"kind": "stacks", "time": second + 0.5, "process": process_id, "command": command, "values": values}) + "\n"


def record_host():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", help="file to write; temporary files get its name as a prefix")
    parser.add_argument("directory", help="absolute path on the disk to probe; the nodes whose configuration is below it are sampled")
    parser.add_argument("--echo-port", type=int, default=7600)
    parser.add_argument("--echo-host", default="127.0.0.1", help="another host that runs this program")
    parser.add_argument("--interval", type=float, default=2, help="seconds between two samples of the counters")
    options = parser.parse_args()
    recorders = [(sample_steal,), (sample_counters, options.directory, options.directory, options.interval), (serve_echoes, options.echo_port),
                 (probe_echo, options.echo_host, options.echo_port), (probe_disk, options.directory, "read"), (probe_disk, options.directory, "sync")]
    paths, profile_path = [f"{options.output}.{index}" for index in range(len(recorders))], options.output + ".perf"
    processes = [start_recorder(path, *recorder) for path, recorder in zip(paths, recorders)]
    profiler = subprocess.Popen(["perf", "record", "-q", "-a", "-g", "-N", "-B", "-e", "cpu-clock:I", "-F", "19", "-k", "realtime", "-o", profile_path])
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    signal.sigwait([signal.SIGTERM])
    for process in [*processes, profiler]:
        process.terminate()
    profiler.wait()
    with gzip.open(options.output, "wt") as output:
        for path in paths:
            output.write(read_text(path).rpartition("\n")[0] + "\n")
            os.remove(path)
        output.writelines(classify_stacks(profile_path))
    os.remove(profile_path)


if __name__ == "__main__":
    record_host()
