# One paused member stopped a standby for 10 s

Case: `paused_member_stops_standby`. Found by a model tester on release 0.3.0.

**How it showed.** A member was paused as the standby asked it for records. The lag reached 10.2 s, and the standby was not ready for 5 s, while two members served.

**Cause.** Only the request for the position had a short timeout. Nothing left a member that answered slowly either.

**Fix.** Each page has 2 s, which doubles once every endpoint has exceeded it. A round that has waited 1 s in all moves to the next member. [Decision 421](../decisions/421-leaving-a-slow-member.md) has the options. The case's lag is now 2.2 s.

**Test.** `TestSilentMemberFailsAtThePageTimeout` and `TestSlowMembersAreLeftAndSlowLinksStillWork`. No process test has a slow member.

**Cost.** On a link where every page takes over 2 s, each endpoint loses one request before the timeout grows. Under a fence, a paused member still fails the switch, which lifts the fence.
