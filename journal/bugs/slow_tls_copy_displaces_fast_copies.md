# A slow TLS copy displaced fast copies of a large read

Case `slow_tls_copy_displaces_fast_copies`. Found by a model tester. It was a regression of the [extended attempt timeout](compared_copies_time_out_large_read.md).

**How it showed.** When one of five nodes slowed to 7 kB/s within a response, both clients timed out after 30 s on a downlink of 120 kB/s.

**Cause.** Copies were compared by their gain in one interval of 250 ms. TLS delivers 16 KiB at once, so the slow copy seemed fast whenever a record ended, and each faster copy was dropped.

**Fix.** Each copy keeps its byte counts at the last 21 comparisons. The leading copy counts with its lowest mean gain since any of them, and a copy that is behind with its mean gain since the oldest.

**Options that lost.** Counting bytes before decryption leaves other bursts, such as retransmissions. A plain mean for the leading copy notices a slowdown seconds later. Waiting for a whole record of each copy costs seconds on a shared slow link.

**Test.** `tests/TestConformanceOfASlowResponseThatArrivesInBursts`, for both clients.

**Cost.** On a shared link, a copy can outlast a pause of the leading one for longer. A fast copy that gains nothing in its first interval can still be dropped, and is then replaced.
