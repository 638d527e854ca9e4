# A missing snapshot manifest prevented the drop of an unreadable WAL segment

Case: `unreadable_segment_beside_missing_manifest_stops_writes`. Found by a model tester.

**How it shows.** Of three nodes, one is down and one lags. The third lacks a snapshot manifest, and cannot read an old segment. No write commits in 45 s, in three runs of three. Nothing is lost.

**Cause.** The verification before the drop fails on damage that the node could repair from its own files, and only logs it. The replica then closes, so no repair runs.

**Fix.** A peer that copies the store derives its own manifests. The verification before the drop, `Store.VerifyCopiedFiles`, therefore skips a manifest that it cannot read or parse. It checks every base, delta and table as before.

**Rejected.** Deriving the manifests before the verification would overwrite one that contradicts its delta, before a peer has confirmed that delta. Such a manifest still keeps the segment unless [only one byte differs](unreadable_segment_beside_altered_manifest_stops_writes.md), and so does any damaged base or delta.

**Tests.** The case, and `store/TestVerificationOfCopiedFilesNeedsNoManifest`. Mutations: `local-fault/copy-needs-manifest` and `local-fault/copy-ignores-contradicting-manifest`.

**Cost.** The manifest stays missing until the next scrub finds it.
