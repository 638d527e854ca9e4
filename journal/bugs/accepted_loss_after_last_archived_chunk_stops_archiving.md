# `accept_loss_through` did not resume an archive that ended at the lost chunk

Case: `accepted_loss_after_last_archived_chunk_stops_archiving`. Found by a model tester.

**How it showed.** Nothing more was archived, and the status said `unreachable`.

**Cause.** The check of the location compares the archive's last root and last increment with the ledger, and needed the lost chunk for both.

**Fix.** It passes over a comparison that an accepted loss prevents, as it does over a damaged object, and compares the preceding object instead.
A first version counted the comparison as equal, and so accepted another history that earlier chunks showed (`TestAcceptedLossAddsNothingToAnotherHistory`).

**Test.** `archive/TestRunningArchiveResumesAfterAnAcceptedLossAndKeepsItsIncrements`, and the mutations `restore-source/root-needs-lost-chunk` and `increment-needs-lost-chunk`.

**Cost.** Until the first later upload, such a node cannot tell from those records that the location has another history.
