# 487. Test: the second round of fixes (493, 513, 523 and 533)

This is the report of a model tester that wrote none of the changes. The earlier build is commit 135d891a.

No loss and no wrong answer was seen. The machine's load average was above 100.

| Case | Class | Regression? |
|---|---|---|
| rebuild_never_returns_to_recovered_source | stall | Yes: the earlier build is ready 2 s after the congestion |
| rebuild_mixes_files_of_two_sources | stall | No: the earlier build never leaves a slow source |

## What held

| linkcheck | Build | Faults | Requests | Result |
|---|---|---|---|---|
| Three nodes, frequent file copies; link faults, kills, pauses, empty and old disks | Before 513 | 29 | 204,305 | Passed |
| Sites 2+3; link faults, kills, pauses, transfers | With 513 and the trimmed appends | 36 | 203,491 | Passed, with one gap of 3 s under eight link faults |
| Sites 1+2+2, frequent file copies; link and site faults, kills, empty and old disks | The same | 23 | 373,530 | Passed |
| Sites 2+3; link faults, kills, pauses, transfers | With all fixes | 37 | 227,382 | Passed |

Nothing shows that these runs probed a direct route, or judged a node slow. `refused_chunk_upload_stops_increments` passed once.
Reading `trimCommittedEntries`, the undo of the archive's rule and the page's half time showed no defect.

## Second reading of the changed tests

| Test | As strict as before? |
|---|---|
| TestSlowLeaderTransfersUnlessItWasSlowFromItsStart | **Weaker.** It was the check that a leader sheds, and only after `leaderSheddingDelay`. Two mutations (no delay; a leader never sheds) failed it before, and now pass the detector's whole package. The simulations were not run with them, but none in slow_writes_test.go has a shedding leader. slow-nodes.md still states the rule |
| TestStalledLeaderIsComparedWithItsEarlierSamples | **Looser in time:** 12 s instead of 5 s for the verdict, where the note says 2 s more. Stricter for the negative rows, and in the new check against shedding |
| The other tests of detector/slow_writes_test.go | Yes, for the new rule. Their limits rose by 2 s |
| TestFollowerWithSlowWritesIsNotReadyUntilItHasRecovered | The same assertions and one more, but its fault lasts 11.4 s instead of 6 s |
| TestExcludedVoterIsElectedIfNoOtherCanBe | The same limit, and a new check of the exclusion. It now avoids an append in flight at the kill, in which the election took over 1 s. Whether the earlier build has that delay was not run |
| Mutations of slow-writes | distance-counts and slow-node-may-lead: yes. one-stall-counts is coarser (one sample instead of two). socket-wait-ignored now removes only the evidence, and not the wait in the latency that peers receive |
| Mutations slow-source-is-kept and broken-chunk-starts-again | Yes |
| TestScrubKeepsTheConfiguredRateUnlessItNeedsMore | Restores the floor. It also covers TestSmallStoreIsScrubbedAtTheConfiguredRate, which a later commit deleted |
| repeated_promotion_drops_unsigned_revocation | Yes, the retry is gone |
| cuts_test.go | Yes: a third of the scans never release their snapshot |
| TestIncrementsPassASealedChunkThatIsNotUploaded | Yes, for the opposite rule |
| TestUploadEndsOnceAnotherMemberHasStoredItsChunk | Stricter: all nodes again |
| Relays | No test was changed |

## Leads

- `PeerChunks.slowRates` never expires, like the first find. One run with a delay of 3 s gave no clear failure, and the run of the earlier build failed in its setup.
- By reading, `shouldLeavePeer` looks only at the next peer. With five nodes, one failed read of that peer keeps the reads on a slow one although two others are fast.
- By reading, one reset of a fast stream below 32 MiB/s moves the whole copy of the old chunks to a narrow link.
- The first window of a source's rate includes its fast start. A source that then sent 20 kB/s was kept for the 14 s of its fault beside a peer of 1.2 MB/s.
- Not run: a scenario aimed at shedding or at the leader's time per read, new archive faults, new scans, damaged downloads, TLS, and mixed releases.

## Afterwards

Both finds are fixed. `TestStalledLeaderShedsOnlyAfterItCouldTransfer` restores the lost check, with both mutations. The looser times and mutations stand, since a verdict now needs five samples.
