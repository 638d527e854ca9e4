# A rebuild never returned to a fast source that had been congested once

The case is `tests/cases/21-slow-nodes/rebuild_never_returns_to_recovered_source.py`. A model tester found it. It was a regression of [523](../decisions/523-judging-a-source-by-its-progress.md), and in no release.

**How it showed.** The fast link carried 20 kB/s for 12 s. The node changed to a link of 600 kB/s, stayed there, and was not ready 25 s after the congestion, in three of three runs.

**Cause.** The rate at which a source was left never expired, and barred every later probe of that peer.

**Fix.** The rate expires after two minutes, and after twice as long at each further departure. Before then, a source that was left once can return if five probes show 32 MiB/s, above which no source is slow.
One free return at the ordinary probe rate was rejected, because it would let two equal links with long bursts alternate, which an existing test forbids.

**Wrong guess.** My first version also let a peer return that had failed to complete the copy. `TestCopyLeavesASlowSourceOnlyForAFasterOne` showed the repeated downloads, so such a peer stays barred from probes. It is still tried if the source fails.

**Test.** `catchup/TestCopyReturnsToASourceThatHasRecovered`, which fails under the mutation `rebuild-pace/recovered-source-never-returns`. The node of the case is now ready 3 s after the congestion. No tester has tried this fix.

**Cost.** The probes of a returning source read 160 MiB. A source that recovers to less than 32 MiB/s is used again only after the expiry.

**Not changed.** The reads of records that are not yet copied keep their own rates of slow peers, which do not expire. One attempt to show a stall from that failed.
