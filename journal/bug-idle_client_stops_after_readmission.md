# An idle client stops after its terminal is readmitted under another name

Case `idle_client_stops_after_readmission`, which is open. Found by a model tester.

**How it showed.** After a readmission or `principal add --pin-cert`, a client with no call in progress got `unauthenticated` for its writes until it was recreated. A Go client with static `Certificates` lost its reads too. The tester made one run for each trigger. The clients of 0.2.0-dev continue. The case covers the readmission, in Python.

**Cause.** Since [the fix of a duplicate write](bug-reassigned_certificate_duplicates_write.md) (5521bfd3), a client keeps its first principal's name in `Ledger-Principal`, even for request IDs that it has never sent.

**Why it is open.** The duplicate write was worse, so its fix stays. [An unfinished attempt](bug-closed_principal_query_blocks_writes.md#the-unfinished-attempt) bound only submitted request IDs to a principal. It passed Go's tests, but failed a conformance test in Python, still stopped an idle outbox and had no tester, so it was not landed.
