# The clock of a former sole voter moves record times ahead

Case: `tests/cases/01-store/former_voters_clock_moves_record_times_ahead.py`. A model tester found it.

**How it shows.** A cluster has grown from one voter to three, and the first voter's clock is a day ahead. Another node restarts with an empty disk, and leads soon afterwards. All later records are a day ahead.

**Cause.** The node measured against its applied membership, the genesis one, in which the wrong clock was a majority. The interval outlasted that membership until the next round, 10 s later.
The property test had fixed voters, and the simulator checks no times once any membership, also a past one, has a wrong majority.

**Fix.** `Clock.SetMembership` discards the interval and the open rounds for every other membership. Comparing only the voters would not do: a node can skip from three voters, past five, to the same three.
A leader uses its applied membership, which is the present one whenever it writes. Any other node uses the newest that it has heard of, so it raises no false alarm while it catches up.

**Cost.** Writes wait for one round trip at each step of a membership change. Beside a silent voter and a wrong clock they wait a second and get a wide bound, as after a restart.
A node that has heard of no later membership still reports the time of the former voters in its status, until a peer tells it of one.

**Tests.** The fault set "membership changes" of `ledgerclock/TestIntervalHoldsTheTrueTimeInRandomSchedules`, `TestAnotherMembershipDiscardsTheInterval`, `simulation/TestNodeThatIsBehindIgnoresTheClocksOfFormerVoters`, and a mutation for each.
