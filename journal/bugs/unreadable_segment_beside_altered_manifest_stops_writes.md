# An altered snapshot manifest prevented the drop of an unreadable WAL segment

Case: `unreadable_segment_beside_altered_manifest_stops_writes`. Found by a model tester.

**How it showed.** A summarized segment was unreadable, and a snapshot manifest had one inverted bit but still parsed. With one voter down and one lagging, no write committed for 45 s.

**Cause.** The verification before the drop took each manifest that contradicts its delta or base for evidence against that file.

**Fix.** It skips a manifest that differs from the expected encoding in exactly one byte. The manifest has no checksum, whereas every block of the delta or base is verified, and another state has another digest or root.
The manifest is not rewritten, so the scrub still reports it.

**Tests.** The case, and `store/TestVerificationOfCopiedFilesNeedsNoManifest` with the mutation `local-fault/copy-needs-unaltered-manifest`.
That test's contradicting manifest had a `key_count` that was higher by one, which is one altered byte. It now has two altered bytes in `state_digest`.

**Limit.** A manifest that parses with several altered bytes still keeps the segment, which may be the only source that the lagging peer would accept.
