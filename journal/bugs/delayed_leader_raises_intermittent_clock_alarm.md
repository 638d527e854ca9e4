# A delayed leader raises an intermittent clock alarm

- **Found by:** a model tester, who checked [an earlier fix](delayed_tls_link_hides_clock_alarm.md).
- **How it shows:** on an idle cluster with right clocks and a delay of 1.3 s each way on the leader's links, 3 to 7% of the status samples have the clock alarm.
- **Cause, by reading:** the node takes the age of its oldest unacknowledged message as the round-trip time. With one message per 500 ms, that age falls below the round-trip time by more than the tolerance of 250 ms.
- **Why it is open:** a tolerance that is 500 ms larger would also hide more true offsets. A fix needs the round-trip time of acknowledged messages, with an expiry. None was tried.
- **Test:** the case of this name, an expected failure.

**How it ended.** [Round-trip intervals](../decisions/167-record-times-from-intervals.md) replaced the one-way readings. The alarm needs a clock outside the interval, which a delay only widens (`ledgerclock/TestDelayedAnswerOnlyWidensTheInterval`).
