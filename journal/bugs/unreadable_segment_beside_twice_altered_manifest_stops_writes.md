# An unreadable WAL segment beside a manifest with two altered bytes stops writes

Case: `unreadable_segment_beside_twice_altered_manifest_stops_writes`. It was known as a limit of [the fix for one altered byte](unreadable_segment_beside_altered_manifest_stops_writes.md), and a model developer reproduced it.

**How it shows.** A summarized segment was unreadable, and two digits of `state_digest` in a snapshot manifest of the same node were altered. With one voter down and one lagging, no write committed for the 20 s of the case.

**Cause.** The verification before the drop takes a manifest that differs in more than one byte for evidence against its delta, so the node keeps the segment and waits for a peer.

**Fix.** That verification now ignores the manifests. They were evidence against a well-formed delta of another state, which the stored hash of each delta has since made unnecessary.
`store/TestVerificationOfCopiedFilesNeedsNoManifest` exchanges a delta to show that.
