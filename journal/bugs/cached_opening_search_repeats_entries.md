# A search for one principal answered for another

Case: `cached_opening_search_repeats_entries`. Found by a model tester of [the shared scan](backlog_search_after_restore_stalls_outboxes.md), which caused it.

**How it showed.** During an upgrade, a terminal sent one batch to a new node and the next to a node of 1ef112a. Its image, as another principal, then repeated the 32 additions of the second batch.

**Cause.** The new node kept the empty result of the original's search, and gave it to the image. The old node had made no claim.

**Fix.** A result serves only the principals that asked for it, so a copy under another principal always starts with a scan of its own.

**Test.** The case, the last step of `service/TestOpeningIsSearchedOnce`, and one mutation.

**Cost.** Principals that share an opening and ask at different times replace each other's result, and cause more scans.
