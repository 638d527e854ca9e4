# A removal discarded a pruned chunk that only a slow member still had

Case: `removal_discards_pruned_chunk_of_slow_member`, with its variants for a pause, a detached chunk and a replacement. A model tester found it. Both releases have it.

**How it showed.** The archived copy of a chunk was damaged, and only node 3 still had the file. Node 3 was connected, but missed the 2 s survey. `member remove 3` or `member replace 3` removed it, and the first write got 503 on every node.

**Cause.** The check of a silent member started at the first chunk of the other voters, and a replacement took a slow node for lost after 30 s.

**Fix.** The fixes for a cut-off member, in a [removal](removal_discards_last_copy_of_cut_off_member.md) and in a [replacement](replacement_discards_last_copy_of_cut_off_member.md), keep node 3 in every variant. Two defects remained:

- A member that answered the survey with status 503 counted as a holder of pruned chunks only if a connection to it was seen as well. One predicate now decides both the range and the verdict.
- Three checks of 2 s each outlasted the client's attempt of 5 s, so the operator got a timeout with an unknown outcome instead of the refusal. No repetition starts after 3 s now.

**Tests.** The case, which requires the refusal, and `catchup/TestUnavailableMemberMayHaveWhatTheOthersPruned`.

**Cost.** A slow check that fails only because a member lacks the newest chunk is refused sooner; repeat the command. A silent member is still not assumed to have the versions through `accept_loss_through`.
