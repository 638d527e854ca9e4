# A rebuild alternated between links that permit bursts

Case: `rebuild_alternates_between_burstable_links`. A model tester found it in the changes of [522](../decisions/522-keeping-and-leaving-a-source.md), before their release.

**How it showed.** Both links carried 1 MB/s with a burst of 6 MB. The node deleted its downloads up to 12 times in 75 s, and was never ready.

**Cause.** It compared the source's sustained rate with one second of an idle link, and forgot the rate of each source that it left.

**Fix.** A peer must pass five probes in a row. The receiver remembers the rate at which it left each source, and returns only if that rate is also four times the present one. See [523](../decisions/523-judging-a-source-by-its-progress.md).

**Test.** The case is ready after about 25 s, as before 522. `TestNoBurstMakesACopyAlternateBetweenEqualLinks` draws rates and bursts from seeds, and has a mutation.

**Cost and limits.** A burst of more than about 15 s of the sustained rate still causes one needless change per peer. A former source that has recovered is used again only if the present one fails, or falls to a quarter of the former's rate.
