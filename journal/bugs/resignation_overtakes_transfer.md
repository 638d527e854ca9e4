# A stalled leader's request for an election cancelled its only possible transfer

**Found by** a model developer, in the simulator only. `TestLeaderIsReplacedWhileRequestsTimeOut` failed when an additional message changed its schedule.

**How it showed.** With one of three nodes down, a leader whose reads stalled still led 10 s after it had started a transfer.

**Cause.** `FlagResigned` arrived on the control stream before `MsgTimeoutNow` on the data stream. The follower then ignored the transfer, and had no majority for an election.

**Fix.** If the responsive followers are no majority, the leader reports the flag 250 ms after it starts the transfer. A longer delay of the data stream still loses that transfer.

**Tests.** `TestResignationDoesNotOvertakeTheOnlyPossibleTransfer`, and the mutation `congestion/resignation-overtakes-transfer`.

**Cost.** If a stalled leader also has cut links, the election starts 250 ms later, at the next heartbeat.
