# A lasting link delay raised a clock alarm

**Found by** a model tester as a lead. `tests/cases/04-elections/link_delay_raises_clock_alarm.py` shows it.

**How it showed.** A follower whose links had a delay above 2 s reported that its clock differed from the majority's.

**Cause.** A reading travels one way, in a heartbeat. A constant delay of 3 s and a local clock that is 3 s ahead give the follower the same readings, so no filter of those can tell them apart.

**Fix.** While its clock appears 2 s to a minute ahead, a node requests the `Date` header of its peers, which every release sends. The round trip bounds a peer's clock from above.
The status, the log and the metric show that offset only if the local clock exceeds one of those bounds. Negative and larger offsets need no confirmation. Record times are unchanged.

**Tests.** The case, which CI requires, and `TestRoundTripDistinguishesClockOffsetFromLinkDelay`.

**Cost.** The alarm for such an offset comes up to 2 s later. It may be absent while the offset is less than the request's duration plus 1.25 s, or while no peer completes a request.
A delayed link can still raise the alarm while a peer's clock is behind.
