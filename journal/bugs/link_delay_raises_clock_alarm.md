# A lasting link delay raised a clock alarm

**Found by** a model tester as a lead. `tests/cases/04-elections/link_delay_raises_clock_alarm.py` shows it.

**How it showed.** A follower whose links had a delay above 2 s reported that its clock differed from the majority's.

**Cause.** A reading travels one way, in a heartbeat. A constant delay of 3 s and a local clock that is 3 s ahead give the follower the same readings, so no filter of those can tell them apart.

**Fix.** The transport measures the age of the oldest unacknowledged message of each control stream, which bounds the delay of a reading. Every release sends those acknowledgements.
The status, the log and the metric omit an offset that is at most that age plus 250 ms. Negative offsets are always shown. Record times are unchanged.

**Failed attempt.** A request for the peers' `Date` headers [hid true alarms](delayed_tls_link_hides_clock_alarm.md).

**Tests.** The case, which CI requires, `TestOnlyAMeasuredDelayExplainsAClockOffset` and `TestDelayIsTheAgeOfTheOldestUnacknowledgedFrame`.

**Cost.** A clock that is ahead by less than the delay towards the leader plus about 0.5 s raises no alarm. That matters only above a delay of 1.5 s, or while the leader acknowledges nothing.
A delayed link can still raise the alarm while the node has no control stream to the leader.
