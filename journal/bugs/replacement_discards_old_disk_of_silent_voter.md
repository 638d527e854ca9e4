# The replacement of a silent voter discarded the last intact file of a chunk that it held on an old disk

Case: `replacement_discards_old_disk_of_silent_voter`. A model developer wrote it for a known limit of [the fix of the removal](removal_discards_old_disk_of_silent_voter.md).

**Trigger.** Three nodes with an archive. Every node has pruned an old chunk. Node 3 starts from an old disk that has the chunk, reaches no peer, and stops. The archived copy gets an inverted byte, which no node has read. "member replace 3" follows. The new node scrubs at 16 KiB/s, which stands for a large archive.

**How it showed.** Node 3 was removed, and all three members answered 503 for a write in that chunk. The case slows the new node's scrub. At the default rate that scrub found the damage in this small archive first, and node 3 stayed.

**Cause.** A replacement checked only the range that the member declared, unless a pruned chunk had an alarm. [Decision 386](../decisions/386-reads-before-a-removal.md) says why it did not read the whole archive.

**Fix.** The leader checks the chunks before the declaration, and only then removes the replaced member. A first attempt left that check to the new node, whose copy then followed the ledger's age ([433](../decisions/433-old-disks-in-a-replacement.md), with the cost).

**Test.** The case, `TestReplacedSilentVoterStaysUntilTheChunksBeforeItsDeclarationAreRead` and its mutation. The case's setup check expected the refusal in the new node's log, and now takes it from any member.
