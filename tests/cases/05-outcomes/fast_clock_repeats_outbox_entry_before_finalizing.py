"""Until an upgrade is finalized, a disk image of an outbox of release 0.2.0 repeats an entry in a restored ledger if its terminal's clock was ahead.

Input: a client of 0.2.0 that knows no ledger ID appends an addition while its clock is an hour ahead, and its disk is backed up. The entry commits,
and release 0.2.0 restores the cluster. The node is upgraded. The image sends with the current client, before and after the finalize step.
CASE_CONTROL=1 leaves the clock correct. The case needs LEDGERKV_TEST_PREVIOUS_BINARY and the checkout's history.
Expected: the counter is 1.
Actual: the time in the entry's number follows the restore, so the entry counts as new, and the counter is 2."""
import os

import outbox_upgrade
from harness import require_setup, run_case
from outbox_upgrade import ADDITION, CURRENT, FLUSH, TERMINAL_PROGRAM, Terminal, UpgradingCluster

FAST_CLOCK_PROGRAM = """
import time
get_true_time_ns = time.time_ns
time.time_ns = lambda: get_true_time_ns() + 3600 * 10**9
time.time = lambda: time.time_ns() / 1e9
"""


def check_outbox() -> tuple[bool, str]:
    upgrading, terminal = UpgradingCluster(), Terminal()
    (upgrading.first / "ledger_id").unlink()
    if os.environ.get("CASE_CONTROL") != "1":
        outbox_upgrade.TERMINAL_PROGRAM = FAST_CLOCK_PROGRAM + TERMINAL_PROGRAM
    terminal.run_steps("0.2.0", upgrading.first, ADDITION)
    outbox_upgrade.TERMINAL_PROGRAM = TERMINAL_PROGRAM
    image = terminal.create_image()
    report = terminal.run_steps("0.2.0", upgrading.first, FLUSH)
    require_setup(report.outcomes == ["committed"], "the entry commits before the restore", report)
    upgrading.restore_cluster("restored")
    upgrading.upgrade_node()
    terminal.restore_image(image)
    reports = [terminal.run_steps(CURRENT, upgrading.first, FLUSH)]
    upgrading.finalize_upgrade()
    reports.append(terminal.run_steps(CURRENT, upgrading.first, FLUSH))
    count = upgrading.cluster.get_value("counter")
    return count == "1", f"the counter is {count} after {reports}"


run_case(check_outbox, "the counter is 1")
