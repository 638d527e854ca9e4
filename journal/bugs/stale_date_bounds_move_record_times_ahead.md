# The corrected clock of a 0.1.0 node counted as wrong for a minute

Case: `tests/cases/01-store/stale_date_bounds_move_record_times_ahead.py`. A model tester found it. Release 0.2.0-dev fails it too.

**How it showed.** A follower of 0.1.0 had a clock 45 days ahead. Its round trip rose to 2.2 s, and the clock was corrected. 25 s later the upgraded leader's clock had that error, and all later records were 45 days ahead.

**Cause.** The requests for the [`Date` header](future_leader_clock_during_upgrade.md) time out after 2 s. Each heartbeat response turned the last bounds, of up to a minute ago, into a current reading.

**Fix.** Bounds that are older than 2 s only support the agreed time, as an old reading does. Without an agreed time they do not count.

**Rejected.** A longer timeout widens the bounds, and so what a wrong clock can add.

**Limit.** Such a clock counts as wrong for up to 3 s after its last wrong `Date` has arrived. That belongs to the open bug of [delayed readings](link_delay_joins_clock_errors.md).

**Test.** `ledgerclock/TestOldBoundsDoNotMoveTheTimeAhead`, with the mutation `clock/old-bounds-count`.

**Cost.** A leader that has no agreed time, and needs a 0.1.0 node whose round trip has exceeded 2 s, commits nothing until a request succeeds. Before, that began a minute later.
