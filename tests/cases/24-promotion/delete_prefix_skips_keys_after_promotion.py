#!/usr/bin/python3
"""Delete by prefix returns success and the full count although keys remain, if it follows a promotion with --accept-loss.

Input: A Python, a TypeScript and a Java client each delete a prefix of 60,000 keys. The standby is paused for the first deletes, which stands for its lag.
The cluster is killed while the calls run, and the standby is promoted with --accept-loss. The clients follow it.
CASE_CONTROL=1 makes a planned switch instead.

Expected: Each call fails, as that of the Go client does with wrong_ledger, or no key of its prefix remains.

Actual: Each call continues in the successor behind the keys whose deletes were lost, and returns about 60,000. Those keys remain.

The case needs node, npm ci in typescript/, and the packages of java/build.
"""
import os
import pathlib
import signal
import subprocess
import sys

import harness

KEY_COUNT = 60_000
PYTHON_TERMINAL = """
import sys
sys.path.insert(0, "python")
from ledgerkv import Client, Credentials, LedgerError, TransactionId
with Client(Credentials([sys.argv[1]]), timeout=60) as client:
    client.get_item("marker")
    print("ready", flush=True)
    through = TransactionId(*map(int, input().split(".")))
    try:
        print(client.delete_prefix("Python/", confirm="Python/", through=through))
    except LedgerError as failure:
        print(failure.code)
"""
TYPESCRIPT_TERMINAL = """
const client = new (require("./src").Client)({ endpoints: [process.argv[2]], timeoutMs: 60000 });
client.getItem("marker").then(() => console.log("ready"));
process.stdin.once("data", (line) => client.deletePrefix("TypeScript/", { confirm: "TypeScript/", through: String(line).trim() }).then((count) => console.log(String(count)), (error) => console.log(error.code)));
"""
JAVA_TERMINAL = """
import example.hubbard.ledgerkv.*;
import java.util.List;

public class Terminal {
  public static void main(String[] arguments) throws Exception {
    ClientOptions options = new ClientOptions();
    options.endpoints = List.of(arguments[0]);
    Client client = new Client(options);
    client.getItem("marker", new ReadOptions());
    System.out.println("ready");
    String through = new java.util.Scanner(System.in).nextLine();
    try {
      System.out.println(client.deletePrefix("Java/", "Java/", through, null));
    } catch (LedgerException failure) {
      System.out.println(failure.getCode());
    }
  }
}
"""


def build_java_terminal():
    directory = harness.create_directory("java")
    build = subprocess.run(["java/build", directory], capture_output=True, text=True)
    harness.require_setup(build.returncode == 0, "the Java client builds", build.stderr[-400:])
    (directory / "Terminal.java").write_text(JAVA_TERMINAL)
    libraries = [*directory.glob("*.jar"), *(f"/usr/share/java/{name}.jar" for name in ("okhttp", "okio", "gson"))]
    return ["java", "-cp", ":".join(map(str, libraries)), directory / "Terminal.java"]


def build_typescript_terminal():
    compiler, directory = pathlib.Path("typescript/node_modules/.bin/tsc"), harness.create_directory("typescript")
    harness.require_setup(compiler.exists(), "npm ci has run in typescript/", f"{compiler} is missing")
    build = subprocess.run([compiler, "--project", "typescript", "--outDir", directory], capture_output=True, text=True)
    harness.require_setup(build.returncode == 0, "the TypeScript client builds", build.stdout[-400:])
    (directory / "terminal.js").write_text(TYPESCRIPT_TERMINAL)
    return ["node", directory / "terminal.js"]


def count_keys(cluster, prefix):
    key_count, start_after = 0, ""
    while True:
        status, page = cluster.send_request(1, "GET", f"/v1/kv?prefix={prefix}&count_only=true" + (f"&start_after={start_after}" if start_after else ""))
        harness.require_setup(status == 200, f"status 200 for a count of {prefix}", page)
        key_count, start_after = key_count + page["count"], page.get("next_start_after")
        if not page["has_more"]:
            return key_count


def check_behavior():
    is_control = bool(os.environ.get("CASE_CONTROL"))
    commands = {"Python": [sys.executable, "-B", "-c", PYTHON_TERMINAL], "TypeScript": build_typescript_terminal(), "Java": build_java_terminal()}
    cluster, standby = harness.start_cluster(1, "--insecure"), harness.Cluster(1, "--insecure")
    standby.config_directory = standby.directory / "standby"
    harness.run_command("standby", "init", "--cluster-dir", cluster.config_directory, "--output-dir", standby.config_directory, *standby.member_flags)
    standby.start_all_nodes()
    for name in commands:
        for first in range(0, KEY_COUNT, 1000):
            cluster.commit_writes([{"key": f"{name}/{index:05}", "value": "v"} for index in range(first, first + 1000)])
    cluster.wait_until_signed()
    endpoint = cluster.get_endpoint_flags(1)[1]
    terminals = {name: harness.start_process([*command, endpoint], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
                 for name, command in commands.items()}
    for name, terminal in terminals.items():
        harness.require_setup((line := terminal.stdout.readline()) == "ready\n", f"the {name} client starts", line)
    status, page = standby.send_request(1, "GET", "/v1/kv/marker")
    harness.require_setup(status == 200, "the standby has every key", page)
    through = page["transaction_id"]
    if not is_control:
        standby.processes[1].send_signal(signal.SIGSTOP)
    for terminal in terminals.values():
        print(through, file=terminal.stdin, flush=True)
    has_progress = harness.wait_until(lambda: all(cluster.send_request(1, "GET", f"/v1/kv/{name}/10000")[0] == 404 for name in commands), 30, 0.01)
    harness.require_setup(has_progress, "each client deletes 10,000 keys within 30 s", cluster.get_status())
    if not is_control:
        cluster.kill_nodes()
        standby.processes[1].send_signal(signal.SIGCONT)
    harness.run_command("standby", "promote", standby.config_directory, "--cluster-dir", cluster.config_directory, *([] if is_control else ["--accept-loss"]))
    outcomes = {name: terminal.stdout.readline().strip() for name, terminal in terminals.items()}
    remaining_counts = {name: count_keys(standby, name + "/") for name in commands}
    is_correct = all(remaining_counts[name] == 0 or not outcomes[name].isdigit() for name in commands)
    return is_correct, "; ".join(f"{name} returns {outcomes[name]}, and {remaining_counts[name]} keys remain" for name in commands)


harness.run_case(check_behavior, "each call fails, or leaves no key")
