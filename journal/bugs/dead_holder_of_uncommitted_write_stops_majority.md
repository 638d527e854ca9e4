# After a power loss, one machine that booted and died stopped the other four

A model tester found this on release 0.3.0. The case is `dead_holder_of_uncommitted_write_stops_majority`.

**How it showed.** Five nodes lost power while the leader had an uncommitted write. All booted, and the former leader answered the recovery queries and died. The four others had every committed write, but accepted no write, and a true `rejoin --confirm-no-disk-restored` refused.

**Cause.** Each node had adopted the dead node's log end as its minimum vote position. That position was lowered only if all peers answered, and a confirmation applied only before the end of a recovery query.

**Fix.** A node whose position is in no reachable log is `waiting` in the plan, and the confirmation lowers the position to the node's own log end. [Decision 501](../decisions/501-dropping-a-minimum-vote-position.md) has the argument for its safety.
Two siblings work too: survivors that restart or reboot before the confirmation, and a survivor with a lost disk or a torn write beside a majority without one.

**Tests.** `TestConfirmationDropsThePositionOfADeadHolder`, `TestConfirmationKeepsAPositionThatMayCoverALoss`, the seeded `TestRandomLossesOfHoldersAfterAPowerLoss`, the search `3 nodes, waiver` of package rejoin, and three mutations.

**Cost.** The operator's statement now also covers nodes that have rejoined and never caught up. After a second reboot the command is needed twice. A position that release 0.3.0 adopted cannot be dropped, since that release does not record whether a torn write preceded it.

**Wrong guess.** The report's hint was to lower the position unless a node had adopted it after a lost disk. `MinVoteCoversLoss` does not cover a damaged last write, so that alone loses a confirmed write; the mutation `rejoin/position-after-a-dropped-tail-is-waived` shows it.
