# The test of costs by age depended on chance

**Found by** a model developer, who repeated the tests that had changed since release 0.3.0 on an overloaded machine.
`TestCostOfOperationsGrowsLogarithmicallyWithAge` failed 1 of 2 runs. A log of every request to its archive showed three causes. No limit of the test has changed.

| Operation | What varied | Fix |
|---|---|---|
| Receipt of the first key | The count included the nodes' background work since their start, which reads the snapshots' descriptions. It was 543 KiB in one run and 1,061 KiB in the failed one, against a limit of 1,052 KiB | The archive holds every request for a snapshot during the start and the receipt. The scrub and the inspection wait there, and neither operation may need one |
| Verification of a range | A bug of the product, described below. Runs took 12 to 28 listings without it, and 56 to 80 with it. A young ledger with 12 allows the old one 64 | `Verify` no longer searches |
| Get as of a version | The search followed the distance to the key's last write, which the order of 16 goroutines decided. Runs took 28 to 70 listings | The key's write precedes the version by 17 writes at both ages |

After the fixes the test passed 6 of 6 runs under the same load, with 19 and 20 listings for the verifications that were examined.
Only the first cause was seen to fail. In the run that logged the requests, the second came within 10 listings of its limit.

A first attempt read the ledger's first key as of that version, and failed every run: that search read the whole ledger before the version, presumably because the archive no longer had a snapshot so old.

**The bug.** If the last verified chunk ended with transactions after its last checkpoint, `Verify` read those again to compute the signed state's digest.
It did so as if it had no trust file, and thus searched the archive for its end and for the genesis record of a restore.
It now reads the chunks that it has listed, with the genesis that it was given. `TestVerificationOfARangeSearchesNoOtherChunks` fails without that.
