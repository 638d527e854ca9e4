# A delayed TLS link hid a clock alarm

Case: `delayed_tls_link_hides_clock_alarm`. Found by a model tester. The first fix of [`link_delay_raises_clock_alarm`](link_delay_raises_clock_alarm.md) caused it, so no release has it.

**How it showed.** A ready follower whose TLS links had a delay of 2.2 s raised no alarm for a clock that was 30 s ahead.

**Cause.** The alarm needed the response to a new request. By reading, its TLS handshake exceeded the peer's read timeout of 5 s, and a failed request counted as a right clock.

**Fix.** The request is removed. The node measures the round-trip time on its open control streams, and omits only an offset which that time explains. Without a measurement, it raises the alarm.

**Tests.** The case, which CI requires, and `TestOnlyAMeasuredDelayExplainsAClockOffset`.

**Cost.** See the other bug's file.
