# One lost archived chunk failed the reads at times in intact chunks

Case: `lost_chunk_fails_time_reads_of_other_chunks`. Found by a model tester.

**How it showed.** The archive lost the chunk in the middle of the pruned versions. Every read at a pruned time got 503, although the read at the ID of the same write answered.

**Cause.** The binary search for a time ended at its first failed read.

**Fix.** The chunk store now tells a missing or damaged archived chunk from an outage. After such a read the search continues behind the damaged versions, then before them, and then with at most 32 reads between them. Only an authenticated record narrows the range, so an answer still needs the records on both sides of the time. An outage ends the search at once, as before.

**Test.** `history/TestTimeSearchNeedsOnlyTheRecordsOnBothSidesOfTheTime` and `history/TestTimeSearchEndsAtAnOutage`. The mutations are `last-copy/time-search-ends-at-damage` and `last-copy/time-search-guesses-in-a-lost-chunk`.

**Cost.** A time in a lost chunk takes up to about 100 reads before its 503. The 32 reads can miss a short intact range between long lost ones, whose times then get 503.

**Rejected.** Starting the search after `accept_loss_through`. The intact chunks before that version would have stayed unreadable, and all of them until the operator had set it.
