# A slow link counted as a peer that sends nothing

No case of its own. Found by the model that fixed `archive_section_disables_removal_check`, when that case failed once after its fix.

**How it showed.** A read of a deferred record got 503 with "peer sent nothing for 5s", while the peer sent 100 kB/s. It depends on where the record falls. With 49 documents in place of 50 in the case, it also occurred in the control run of commit 1ef112a.

**Cause.** The stall timeout covered one `Read` of the response. For a chunked body, Go's `Read` waits until its buffer is full, which was 669,005 bytes.

**Fix.** Each timed read takes at most 32 KiB. That covers every transfer of a catch-up.

**Test.** `catchup/TestSlowResponseIsNoStall`. Mutation: `last-copy/take-a-slow-link-for-a-stall`.

**Cost.** More read calls for a catch-up, whose effect was not measured.
