#!/usr/bin/python3
"""A flush inside a result handler writes an invalid record to the Java outbox's log, which then cannot be opened.

Input: A Java terminal has one helper that appends a transaction and flushes the outbox. Its handler ignores a result that it already has, as
docs/reference/outbox.md advises, and reports a refusal through the same helper. One handoff is refused. The terminal then appends five scans
without sending them, and closes the outbox. A second process opens it and flushes. With CASE_CONTROL=1 the handler only appends its report.

Expected: The five scans execute (CLIENT-11, CLIENT-12, JAVA-5). It is also correct if the inner flush fails without changing the log.

Actual: Both flushes acknowledge entry 1. The outer one throws after it has written that record. The five appends return, but every later opening
fails with "type=acknowledgement sequence=1 cannot follow", also with the Python client after outbox.synced was deleted.

The case needs the packages of java/build.
"""
import os
import subprocess
import sys

import harness

sys.path.insert(0, "python")
from ledgerkv import Client, Outbox, load_credentials

JAVA_TERMINAL = """
import example.hubbard.ledgerkv.*;
import java.io.IOException;
import java.nio.file.Paths;
import java.util.*;

public class Terminal {
  static final Set<String> handledReferences = new HashSet<>();
  static Outbox outbox;

  static void submitTransaction(Transaction transaction, String reference, boolean needsFlush) {
    try {
      outbox.appendTransaction(transaction, reference);
      System.out.println("appended " + reference);
      if (needsFlush) {
        outbox.flushEntries(Terminal::handleResult);
      }
    } catch (IOException | IllegalStateException failure) {
      System.out.println("the entry waits in the outbox: " + failure.getMessage());
    }
  }

  static void handleResult(OutboxResult result) {
    if (handledReferences.add(result.reference) && result.failure != null) {
      submitTransaction(new Transaction().putValue("refusal/" + result.reference, "reported"), "report", !"1".equals(System.getenv("CASE_CONTROL")));
    }
  }

  public static void main(String[] arguments) throws Exception {
    try (Outbox opened = new Outbox(new Client(ClientOptions.loadCredentials(Paths.get(arguments[0]))), Paths.get(arguments[1]))) {
      outbox = opened;
      if (arguments[2].equals("flush")) {
        outbox.flushEntries(result -> {});
        return;
      }
      submitTransaction(new Transaction().requireValue("container/1", "ship").putValue("container/1", "yard"), "handoff", true);
      for (int index = 0; index < 5; index++) {
        submitTransaction(new Transaction().putValue("scan/" + index, "scanned"), "scan", false);
      }
    } catch (IOException failure) {
      System.out.println(failure.getMessage());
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
    java, cluster, directory = build_java_terminal(), harness.start_cluster(1), harness.create_directory("outbox")
    credentials = cluster.config_directory / "admin"
    output = run_terminal(*java, credentials, directory, "append")
    harness.require_setup(output.splitlines().count("appended scan") == 5, "five appends return", output)
    java_failure, python_failure = run_terminal(*java, credentials, directory, "flush"), None
    if java_failure:
        (directory / "outbox.synced").unlink()
        try:
            with Client(load_credentials(credentials)) as client, Outbox(client, directory) as outbox:
                outbox.flush_entries(lambda result: None)
        except Exception as error:
            python_failure = error
    executed_count = len(cluster.run_client("scan", "scan/").stdout.splitlines())
    return executed_count == 5 and not java_failure, f"{executed_count} of 5 scans execute; Java: {java_failure!r}; Python without outbox.synced: {python_failure}"


harness.run_case(check_behavior, "the outbox opens, and the five scans execute")
