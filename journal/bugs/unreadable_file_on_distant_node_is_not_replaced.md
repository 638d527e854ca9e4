# A distant node never replaced an unreadable WAL file

A review of the code found it.

**Symptom.** With round trips of 500 ms, the node waited for a ready peer although its peers were ready.

**Cause.** It asked them with the 400 ms timeout of the connection rebalancer.

**Fix.** The repair asks each connected peer with the 5 s timeout of a catch-up. The rebalancer keeps 400 ms, so it moves no connections to a distant member.

**Tests.** `tests/TestUnreadableWALIsReplacedOverDistantLinks`.

**Cost.** A connected peer that is paused delays the repair by 5 s.
