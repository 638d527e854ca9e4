"""Input: a node has pruned, and its S3 server is paused. Two watchers replay pruned records. A third resumes one transaction behind the end of the ledger.
Expected: the third receives that local transaction within 5 s, as it does during the same outage without the replays.
Actual: one goroutine serves all three, and waits 15 s for each read of the archive. The third receives only progress events, so it does not fail over either.
The case needs weed in PATH. CASE_CONTROL=1 pauses the server too, and leaves out the replays."""
import contextlib
import os
import signal
import subprocess
import time

import harness


def check_behavior():
    with contextlib.ExitStack() as cleanup:
        server, port = harness.start_seaweedfs(cleanup)
        cluster = harness.Cluster(1, "--insecure", "--chunk-size=64KiB", "--snapshot-interval=10")
        path = cluster.get_node_directory(1) / "config.toml"
        path.write_text(path.read_text() + f'\n[archive]\nlocation = "s3://backups/ports?endpoint=http://127.0.0.1:{port}&region=us-east-1"\nlocal_retention = "0 B"\n')
        cluster.start_all_nodes()
        pruned_ids = []
        for index in range(2):
            pruned_ids.append(cluster.put_value("container", str(index)))
            cluster.import_rows(f"old/{index}", 700, 500)
        cluster.write_until_pruned(1000)
        resume_id = cluster.put_value("live", "first")
        cluster.put_value("live", "second")
        server.send_signal(signal.SIGSTOP)
        for pruned_id in [] if os.environ.get("CASE_CONTROL") else pruned_ids:
            harness.start_ledgerkv(["watch", "container", "--after", pruned_id, *cluster.get_endpoint_flags(1)], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        time.sleep(1)
        start_time = time.monotonic()
        result = cluster.run_client("watch", "live", "--after", resume_id, "--limit", "1", check=False, kill_after=50)
        elapsed_seconds = time.monotonic() - start_time
        return "second" in result.stdout and elapsed_seconds < 5, f"{result.stdout.count('put')} events after {elapsed_seconds:.1f} s"


harness.run_case(check_behavior, "the event of a local record arrives within 5 s")
