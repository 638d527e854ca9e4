#!/usr/bin/python3
"""An OutOfMemoryError during one append leaves a hole in the Java outbox's log, so later appends that return are never sent.

Input: An offline Java terminal with a heap of 72 MiB appends 40 entries of 1,000,000 characters in one call, on a worker thread. The call fails with
OutOfMemoryError, which ends that thread. The main thread appends five scans, and each append returns. The program closes the outbox.
A second process, with the default heap, opens the outbox and flushes it. With CASE_CONTROL=1 the first process has a heap of 512 MiB.

Expected: Each entry whose append returned executes (CLIENT-11, CLIENT-12, JAVA-5). It is also correct if the later appends fail.

Actual: The five appends return, but the log has 40 MB of zeros before them. Every opening fails with "the synced record ... is damaged or missing".

The case needs the packages of java/build.
"""
import os
import subprocess

import harness

JAVA_TERMINAL = """
import example.hubbard.ledgerkv.*;
import java.io.IOException;
import java.nio.file.Paths;
import java.util.*;

public class Terminal {
  public static void main(String[] arguments) throws Exception {
    try (Outbox outbox = new Outbox(new Client(ClientOptions.loadCredentials(Paths.get(arguments[0]))), Paths.get(arguments[1]))) {
      if (arguments[2].equals("flush")) {
        outbox.flushEntries(result -> {});
        return;
      }
      Thread worker = new Thread(() -> {
        String document = "d".repeat(1_000_000);
        List<OutboxEntry> entries = new ArrayList<>();
        for (int index = 0; index < 40; index++) {
          entries.add(new OutboxEntry(new Transaction().putValue("document/" + index, document), ""));
        }
        try {
          outbox.appendEntries(entries);
        } catch (IOException failure) {
          System.out.println(failure.getMessage());
        }
      });
      worker.setUncaughtExceptionHandler((thread, failure) -> System.out.println(failure));
      worker.start();
      worker.join();
      for (int index = 0; index < 5; index++) {
        outbox.appendTransaction(new Transaction().putValue("scan/" + index, "scanned"), "");
        System.out.println("appended");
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
    java, cluster = build_java_terminal(), harness.start_cluster(1)
    arguments = [*java[1:], cluster.config_directory / "admin", harness.create_directory("outbox")]
    output = run_terminal("java", "-XX:+UseG1GC", "-Xmx512m" if os.environ.get("CASE_CONTROL") == "1" else "-Xmx72m", *arguments, "append")
    appended_count = output.splitlines().count("appended")
    flush_output = run_terminal("java", *arguments, "flush")
    executed_count = len(cluster.run_client("scan", "scan/").stdout.splitlines())
    return executed_count >= appended_count and not flush_output, (
        f"the first process printed {output.splitlines()[0]!r}; {executed_count} of {appended_count} returned appends execute; the flush printed {flush_output[:300]!r}")


harness.run_case(check_behavior, "the outbox opens, and each entry whose append returned executes")
