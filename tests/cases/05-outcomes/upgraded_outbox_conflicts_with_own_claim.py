"""Input: the Python client of release 0.2.0-dev sends three entries, and its handler fails. The cluster is restored from an earlier backup.
That client sends the batch again, and its handler fails again. The current client then continues the outbox at each stage of an upgrade.
Expected: a repeated result has the same outcome, here ledger_restored (docs/reference/outbox.md#after-a-crash).
Actual: the claims of the two clients conflicted, so each entry stopped with outbox_copied.

The case needs LEDGERKV_TEST_PREVIOUS_BINARY and the checkout's history."""
from harness import require_setup, run_case
from outbox_upgrade import ADDITION, FLUSH, Terminal, UpgradingCluster


def check_outbox():
    upgrading, terminal = UpgradingCluster(), Terminal()
    backup = upgrading.create_backup()
    terminal.run_steps("0.2.0-dev", upgrading.first, ADDITION, ADDITION, ADDITION, FLUSH, crash_count=1)
    upgrading.restore_cluster("restored", backup=backup)
    report = terminal.run_steps("0.2.0-dev", upgrading.first, FLUSH, crash_count=1)
    require_setup(report.outcomes == ["ledger_restored"], "the result ledger_restored", report)
    return upgrading.check_image(terminal, terminal.create_image(), upgrading.first, expected_count=None, final_codes=("ledger_restored",))


run_case(check_outbox, "three results ledger_restored")
