#!/usr/bin/python3
"""A terminal that missed a switch cannot follow it while the old site is being rebuilt as the new standby.

Input: A terminal has learned the standby's address, and is then turned off. The cluster, with 300,000 records, is switched to its standby. As
docs/operations/standby.md describes, the old site becomes the standby of the successor, with the same addresses. While that node replays the
ledger, the terminal runs `put` and a Java outbox's sender, each with its own credentials directory.
With CASE_CONTROL=1 the old site stays stopped.

Expected: Both writes commit in the successor, which is healthy, and whose address the terminal has saved (STANDBY-10, CLIENT-13).

Actual: `put` fails with wrong_ledger, and Outbox.runSender throws wrong_ledger and ends. Neither asks the saved standby address.

The case needs the packages of java/build.
"""
import os
import subprocess

import harness

JAVA_TERMINAL = """
import example.hubbard.ledgerkv.*;
import java.nio.file.Paths;

public class Terminal {
  public static void main(String[] arguments) throws Exception {
    Outbox outbox = new Outbox(new Client(ClientOptions.loadCredentials(Paths.get(arguments[0]))), Paths.get(arguments[1]));
    outbox.appendTransaction(new Transaction().putValue("java", "scanned"), "");
    try {
      outbox.runSender(result -> {
        System.out.println(result.commit != null ? "committed" : result.failure);
        System.exit(0);
      });
    } catch (LedgerException failure) {
      System.out.println("runSender threw " + failure.getCode());
    }
  }
}
"""


def build_java_terminal(*java_flags):
    directory = harness.create_directory("java")
    build = subprocess.run(["java/build", directory], capture_output=True, text=True)
    harness.require_setup(build.returncode == 0, "the Java client builds", build.stderr[-400:])
    class_path = ":".join(map(str, [directory, *directory.glob("*.jar"), *(f"/usr/share/java/{name}.jar" for name in ("okhttp", "okio", "gson"))]))
    (directory / "Terminal.java").write_text(JAVA_TERMINAL)
    build = subprocess.run(["javac", "-cp", class_path, directory / "Terminal.java"], capture_output=True, text=True)
    harness.require_setup(build.returncode == 0, "the Java terminal builds", build.stderr[-400:])
    return ["java", *java_flags, "-cp", class_path, "Terminal"]


def run_terminal(*command):
    process = harness.start_process(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    return process.communicate()[0].strip()


def check_behavior():
    java, old_site, new_site = build_java_terminal(), harness.start_cluster(1), harness.Cluster(1)
    root_directory, outbox_directory = old_site.config_directory, harness.create_directory("outbox")
    command_credentials, java_credentials = old_site.add_principal("command", "read,write"), old_site.add_principal("java", "read,write")
    new_site.config_directory = new_site.directory / "standby"
    harness.run_command("standby", "init", "--cluster-dir", root_directory, "--output-dir", new_site.config_directory, *new_site.member_flags)
    new_site.start_all_nodes()
    harness.run_command("put", "command", "1", "--credentials", command_credentials)
    output = run_terminal(*java, java_credentials, outbox_directory)
    harness.require_setup(output == "committed", "the first Java entry commits", output)
    old_site.import_rows("container", 300_000, 10)
    arguments = ["standby", "promote", new_site.config_directory, "--cluster-dir", root_directory]
    harness.require_setup(harness.wait_until(lambda: harness.run_command(*arguments, check=False).returncode == 0, 50, 1), "the switch completes", None)
    new_site.require_ready(1)
    old_site.switch_config_directory("failback")
    if os.environ.get("CASE_CONTROL") != "1":
        harness.run_command("standby", "init", "--cluster-dir", new_site.config_directory, "--output-dir", old_site.config_directory, *old_site.member_flags,
                            "--succession-key", root_directory / "succession.key", "--ca-cert", root_directory / "ca.crt", "--ca-key", root_directory / "ca.key")
        old_site.start_nodes(1)
        harness.require_setup(harness.wait_until(lambda: old_site.send_request(1, "GET", "/v1/succession")[0] == 200, 20, 0.02), "the new standby answers", None)
        harness.require_setup(old_site.send_request(1, "GET", "/readyz")[0] != 200, "the new standby is still replaying", "status 200")
    put = harness.run_command("put", "command", "2", "--credentials", command_credentials, check=False)
    output = run_terminal(*java, java_credentials, outbox_directory)
    return put.returncode == 0 and output == "committed", f"put has {harness.format_result(put)}; Java: {output}"


harness.run_case(check_behavior, "both writes commit in the successor")
