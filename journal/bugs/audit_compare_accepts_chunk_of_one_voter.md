# `audit compare --archive` accepted an altered chunk that one voter had attested

Case: `audit_compare_accepts_chunk_of_one_voter`. A model tester found it while testing the fixes of retention and the archive. A fix since release 0.3.0 introduced it.

**How it showed.** One node's key attested an altered chunk, and the other attestations of it were deleted. The command printed `ok`, and that the others attest it through a later chunk.

**Cause.** Nothing compared the records with the root in the later chunk's header.

**Fix.** The command reads the records from the gap through that header. The gap of a removed voter needs a majority's attestations or signatures. A `--to` in the open chunk, which nobody attests, is incomplete ([437](../decisions/437-gaps-in-attestations.md)).

**Test.** The case, `TestAlteredChunkOfOneVoterIsNotImplied` with a mutation, and `TestComparisonNamesASelectedOpenChunk`.

**Cost and limits.** The chunks of each implied range are read once more, in sequence. No test alters a chunk in a removed voter's gap.
