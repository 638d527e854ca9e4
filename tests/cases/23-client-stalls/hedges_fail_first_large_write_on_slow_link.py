"""The first large write of a TypeScript client times out on a slow uplink, because its own hedges share that link.

Input: three healthy nodes behind one uplink of 20 kB/s. A new client with default options puts 70 kB, which needs 3.5 s of its 10 s.
With CASE_CONTROL=1 the client has one endpoint, and so sends no hedge. The case needs node, and npm ci in typescript/.
Expected: the put commits, as it does with the client of release 0.3.0 (TS-2).
Actual: it fails with "timeout" and an unknown outcome. Copies start after 1.7 s and 3.3 s, and no attempt completes within its 5 s."""
import contextlib
import os
import pathlib
import socket
import subprocess
import threading
import time

from harness import create_directory, require_setup, reserve_port, run_case, start_cluster, start_process

UPLINK_BYTES_PER_SECOND, VALUE_BYTES, PACKET_BYTES = 20_000, 70_000, 1400
TERMINAL = """
const { Client } = require("./src");
const client = new Client({ endpoints: process.argv.slice(3) });
(async () => {
  await client.putValue("small", "1");
  const startTime = Date.now();
  const outcome = await client.putValue("large", "v".repeat(Number(process.argv[2]))).then(() => "committed", (error) => `${error.code} (${error.outcome})`);
  console.log(`${outcome} after ${Date.now() - startTime} ms`);
})();
"""


class Uplink:
    """Sends the packets of all connections in the order of their arrival."""

    def __init__(self):
        self.lock, self.idle_time = threading.Lock(), 0

    def wait_for_transfer(self, size_bytes):
        with self.lock:
            end_time = self.idle_time = max(self.idle_time, time.monotonic()) + size_bytes / UPLINK_BYTES_PER_SECOND
        time.sleep(max(end_time - time.monotonic(), 0))


def start_relay(target_port, uplink):
    listener = socket.create_server(("127.0.0.1", reserve_port()))

    def copy_bytes(source, target, link):
        with contextlib.suppress(OSError):
            while packet := source.recv(PACKET_BYTES):
                if link:
                    link.wait_for_transfer(len(packet))
                target.sendall(packet)
            target.shutdown(socket.SHUT_WR)

    def accept_connections():
        while True:
            client, node = listener.accept()[0], socket.create_connection(("127.0.0.1", target_port))
            for arguments in ((client, node, uplink), (node, client, None)):
                threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


def build_terminal():
    compiler, directory = pathlib.Path("typescript/node_modules/.bin/tsc"), create_directory("typescript")
    require_setup(compiler.exists(), "npm ci has run in typescript/", f"{compiler} is missing")
    build = subprocess.run([compiler, "--project", "typescript", "--outDir", directory], capture_output=True, text=True)
    require_setup(build.returncode == 0, "the TypeScript client builds", build.stdout[-400:])
    (directory / "terminal.js").write_text(TERMINAL)
    return ["node", directory / "terminal.js"]


def check_behavior():
    command, cluster, uplink = build_terminal(), start_cluster(3, "--insecure"), Uplink()
    endpoints = [start_relay(port, uplink) for port in cluster.client_ports.values()][:1 if os.environ.get("CASE_CONTROL") == "1" else 3]
    outcome = start_process([*command, VALUE_BYTES, *endpoints], stdout=subprocess.PIPE, text=True).stdout.readline()
    require_setup(outcome, "the small put commits", "no output")
    return outcome.startswith("committed"), outcome


run_case(check_behavior, "the put commits")
