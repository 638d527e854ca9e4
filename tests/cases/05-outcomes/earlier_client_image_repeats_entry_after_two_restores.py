"""Input: the Python client of release 0.2.0-dev appends an addition to an outbox, and an image of the outbox is taken. The cluster is restored, and the
entry commits. That cluster is backed up completely, and restored too. The cluster and the image's client are upgraded, and the image sends at each stage.
Expected: the addition executes once. Until the image can get that outcome, it is refused with upgrade_required and keeps its entry.
Actual: the counter was 2. That client tries the tag of the append and the current tag, but the outcome has the tag of the ledger in between.

The case needs LEDGERKV_TEST_PREVIOUS_BINARY and the checkout's history."""
from harness import require_setup, run_case
from outbox_upgrade import ADDITION, FILLER, FLUSH, Terminal, UpgradingCluster


def check_outbox():
    upgrading, terminal = UpgradingCluster(), Terminal()
    terminal.run_steps("0.2.0-dev", upgrading.first, FILLER, FLUSH, ADDITION)
    image = terminal.create_image()
    upgrading.restore_cluster("once")
    report = terminal.run_steps("0.2.0-dev", upgrading.first, FLUSH)
    require_setup(report.outcomes == ["committed"], "the entry commits after the first restore", report)
    upgrading.restore_cluster("twice")
    return upgrading.check_image(terminal, image, upgrading.first)


run_case(check_outbox, "the counter is 1")
