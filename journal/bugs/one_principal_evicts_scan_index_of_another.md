# The scans of one principal kept another's from ending

Case: `one_principal_evicts_scan_index_of_another`. A lead, reproduced by a model developer.

**How it showed.** Beside 200 connections of a principal that scanned with `as_of`, another's scan of 10 keys returned 28 empty pages in 30 s. Beside 20 connections it took 6 pages.

**Cause.** [Admission](one_principal_takes_all_scan_sessions.md) let pages hold every session. The session of a page that had just ended was thus the only idle one, and the next waiting page evicted it with its index.
A scan that needs more than one page of indexing started again each time.

**Fix.** Pages hold at most half of the sessions, and a new session replaces an idle one of the principal with the most.

**Tests.** `history/TestScansOfOnePrincipalKeepTheIndexOfAnother` and `node/TestScanSessionsAreAdmitted`, which now expects half of the sessions, with the mutations `admission/scan-eviction-ignores-principal` and `admission/pages-take-every-scan-session`.

**Cost.** 64 concurrent pages instead of 128. A principal with more scans than sessions still evicts its own.

**Other pools without shares.** In one run on one node, a principal with 30 open scans and two continuous imports left another's scans of 20,000 keys at 1.2 to 1.5 s.
Its 100 connections that compared and replaced values of 1 MiB left another's such write at 0.1 s or less. Each read `blocking.Gate` of clients is larger than the admission resource before it.
The 16 GiB of index files have no shares, so a scan that needs a file gets 503 while others fill them. That was not run.
