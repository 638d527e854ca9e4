# A corrected jump of the clocks past the certificates' expiry left the members refusing each other

Case: `clock_jump_past_certificate_expiry_stops_cluster`. Found by a model tester, as a regression of the fix of [a slow clock](slow_clock_accepts_expired_member_certificate.md).

**How it showed.** All clocks jumped ten years for 5 s. Afterwards no write committed until the nodes were restarted.

**Cause.** The peer port refused certificates by the majority's time. That time had no age limit, and only the refused peers could correct it.

**Fix.** The peer port uses that time only for 13 s after a round has confirmed it, and not after a jump of the local clock ([decision 440](../decisions/440-confirmed-time-for-peers.md)).

**Test.** `ledgerclock/TestConfirmedTimeRecoversFromAnyCorrectedClockError`, mutation `guards/stale-time-refuses-peers`.

**Cost.** A node whose rounds reach no majority for 13 s judges its peers by its own clock alone.
