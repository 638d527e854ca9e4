"""Input: the Python client of release 0.2.0-dev appends an addition to an outbox. The cluster is restored. The entry commits, and the program exits
in its result handler. That cluster is backed up completely, and restored with --keep-client-ids. The outbox sends at each stage of an upgrade.
Expected: the addition executes once. Until the image can get that outcome, it is refused with upgrade_required and keeps its entry.
Actual: the counter was 2. That client first tries the tag of the append, which this ledger accepted.

The case needs LEDGERKV_TEST_PREVIOUS_BINARY and the checkout's history."""
from harness import require_setup, run_case
from outbox_upgrade import ADDITION, FILLER, FLUSH, Terminal, UpgradingCluster


def check_outbox():
    upgrading, terminal = UpgradingCluster(), Terminal()
    terminal.run_steps("0.2.0-dev", upgrading.first, FILLER, FLUSH, ADDITION)
    upgrading.restore_cluster("once")
    report = terminal.run_steps("0.2.0-dev", upgrading.first, FLUSH, crash_count=1)
    require_setup(report.outcomes == ["committed"], "the entry commits after the first restore", report)
    upgrading.restore_cluster("twice", "--keep-client-ids")
    return upgrading.check_image(terminal, terminal.create_image(), upgrading.first)


run_case(check_outbox, "the counter is 1")
