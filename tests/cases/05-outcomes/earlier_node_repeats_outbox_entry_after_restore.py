"""Input: a client that knows no ledger ID appends an addition offline, and the disk is backed up. The entry commits, and the previous release
restores and serves the cluster. The terminal's disk is restored, and its current client sends at each stage of an upgrade.
Expected: the addition executes once. Until the image can get that outcome, it is refused with upgrade_required and keeps its entry.
Actual: a node of 0.2.0-dev ignored Ledger-Match-Tags, and the counter was 2.

The case needs LEDGERKV_TEST_PREVIOUS_BINARY and the checkout's history."""
from harness import run_case
from outbox_upgrade import ADDITION, FLUSH, Terminal, UpgradingCluster


def check_outbox():
    upgrading, terminal = UpgradingCluster(), Terminal()
    (upgrading.first / "ledger_id").unlink()
    terminal.run_steps("0.2.0", upgrading.first, ADDITION)
    image = terminal.create_image()
    terminal.run_steps("0.2.0", upgrading.first, FLUSH)
    upgrading.restore_cluster("restored")
    return upgrading.check_image(terminal, image, upgrading.first)


run_case(check_outbox, "the counter is 1")
