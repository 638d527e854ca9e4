"""The TypeScript client's window of calls fails a moderate burst at a long round trip, although the link and the nodes are idle.

Input: three healthy nodes at a round trip of 700 ms. A client with default options starts 1,000 gets at once.
With CASE_CONTROL=1 the round trip is 100 ms. The case needs node, npm ci in typescript/, and a limit of 8,192 open files.
Expected: all succeed within their 10 s, as with the client of release 0.3.0 (TS-2).
Actual: the last ones fail with "timeout" after 7.5 s without having been sent."""
import asyncio
import contextlib
import json
import os
import pathlib
import subprocess
import threading

from harness import create_directory, require_setup, reserve_port, run_case, start_cluster, start_process

CALL_COUNT, ROUND_TRIP_SECONDS = 1000, 0.1 if os.environ.get("CASE_CONTROL") == "1" else 0.7
TERMINAL = """
const { Client } = require("./src");
const client = new Client({ endpoints: process.argv.slice(3) });
(async () => {
  for (let index = 0; index < 3; index++) {
    await client.getItem("key");
  }
  const [outcomeCounts, startTime] = [{}, Date.now()];
  await Promise.all(Array.from({ length: Number(process.argv[2]) }, async () => {
    const outcome = await client.getItem("key").then(() => "read", (error) => error.message);
    outcomeCounts[outcome] = (outcomeCounts[outcome] ?? 0) + 1;
  }));
  console.log(JSON.stringify({ ...outcomeCounts, durationMs: Date.now() - startTime }));
})();
"""


def start_relay(target_port):
    """Delays each direction by half a round trip, and a new connection by a whole one."""
    loop, port = asyncio.new_event_loop(), reserve_port()

    async def copy_bytes(reader, writer):
        with contextlib.suppress(OSError):
            while data := await reader.read(65536):
                loop.call_later(ROUND_TRIP_SECONDS / 2, lambda data=data: writer.is_closing() or writer.write(data))
        loop.call_later(ROUND_TRIP_SECONDS / 2, writer.close)

    async def relay_connection(client_reader, client_writer):
        await asyncio.sleep(ROUND_TRIP_SECONDS)
        node_reader, node_writer = await asyncio.open_connection("127.0.0.1", target_port)
        await asyncio.gather(copy_bytes(client_reader, node_writer), copy_bytes(node_reader, client_writer))

    loop.run_until_complete(asyncio.start_server(relay_connection, "127.0.0.1", port, backlog=4096))
    threading.Thread(target=loop.run_forever, daemon=True).start()
    return f"http://127.0.0.1:{port}"


def build_terminal():
    compiler, directory = pathlib.Path("typescript/node_modules/.bin/tsc"), create_directory("typescript")
    require_setup(compiler.exists(), "npm ci has run in typescript/", f"{compiler} is missing")
    build = subprocess.run([compiler, "--project", "typescript", "--outDir", directory], capture_output=True, text=True)
    require_setup(build.returncode == 0, "the TypeScript client builds", build.stdout[-400:])
    (directory / "terminal.js").write_text(TERMINAL)
    return ["node", directory / "terminal.js"]


def check_behavior():
    command, cluster = build_terminal(), start_cluster(3, "--insecure")
    cluster.put_value("key", "1")
    endpoints = [start_relay(port) for port in cluster.client_ports.values()]
    outcomes = json.loads(start_process([*command, CALL_COUNT, *endpoints], stdout=subprocess.PIPE, text=True).stdout.readline())
    return outcomes.get("read") == CALL_COUNT, outcomes


run_case(check_behavior, f"all {CALL_COUNT} gets succeed")
