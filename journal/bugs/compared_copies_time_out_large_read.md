# Compared copies made a large read time out

Case `compared_copies_time_out_large_read`. Found by a model tester. It was a regression of the [comparison of copies](slow_node_suppresses_hedging.md).

**How it showed.** On a downlink of 600 kbit/s, a read of 300 KB that takes 4.2 s alone timed out in both clients, and so did its retries.

**Cause.** The copies under comparison took part of the link, and the leading one was cancelled at its fixed attempt timeout while it was still arriving.

**Fix.** The attempt timeout of a large response restarts at each comparison that finds new bytes, so the time that other copies take no longer counts against it.
The failover that the timeout provided remains: if no attempt has started for one attempt timeout, another starts and is compared. A call that cannot hedge has no copies and no other failover, so its timeout stays fixed.

**Options that lost.** Continuing serially after a timeout discards 5 s of the transfer, so the case's timeout of 8 s still expires. Adding the shared time to the deadline omits handshakes and the bytes in flight of a dropped copy, which a client cannot measure.

**Test.** `tests/TestConformanceOfAResponseThatOutlastsTheAttemptTimeout` failed for both clients before the fix. `TestConformanceOfFailoverFromAResponseThatKeepsArriving` checks that a slow node cannot keep the call.

**Cost.** Copies still take time, so a call's timeout needs a margin. With five TLS nodes and links of 40 to 1,800 kbit/s, a transfer of 4.3 s took 4.2 to 6.1 s, and up to 7.8 s with a queue of only five packets.
Transfers of 12 s, which exceed the attempt timeout, took 12 to 23 s. One of them, at 40 kbit/s with that queue, timed out after 30 s in Python.
An attempt that lost can continue for one attempt timeout after the call ends, instead of after its own start.
