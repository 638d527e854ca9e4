"""Input: the Python client of 0.2.0-dev appends 64 additions to an outbox, and the terminal's disk is imaged. The client of 0.2.0 sends the first batch,
and that of 0.2.0-dev the second. The image's current client sends at each stage of an upgrade, as another principal.
Expected: the counter is 64.
Actual: the second batch executed twice, because a node reused its search among the principals for the first.

The case needs LEDGERKV_TEST_PREVIOUS_BINARY and the checkout's history."""
from harness import run_case
from outbox_upgrade import ADDITION, FLUSH, Terminal, UpgradingCluster


def check_outbox():
    upgrading, terminal = UpgradingCluster(), Terminal()
    terminal.run_steps("0.2.0-dev", upgrading.first, *[ADDITION] * 64)
    image = terminal.create_image()
    terminal.run_steps("0.2.0", upgrading.first, FLUSH, crash_count=32)
    terminal.run_steps("0.2.0-dev", upgrading.first, FLUSH)
    return upgrading.check_image(terminal, image, upgrading.second, expected_count=64)


run_case(check_outbox, "the counter is 64")
