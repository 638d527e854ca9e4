# Wipes discarded the last copies of a chunk in ledger.detached

Case: `wipes_discard_detached_last_copies`. A model tester found it.

**How it showed.** Two of five nodes had the only intact copies of a chunk, in `ledger.detached`. The first was wiped and became ready. After the wipe of the second, no copy of the first write remained.

**Cause.** Only the detached chunks of a leaving member were checked. A rebuilt node took the versions before every peer's ledger directory for versions that no member has.

**Fix.** Before a node with deferred chunks reports that it is ready, and before it ends its copy, it requires the archived copy, or those of a majority, of each deferred version that a peer has detached.
It omits the versions that it has detached itself, since it has not lost them, and those within `accept_loss_through`, whose files stay detached permanently.

**Tests.** The case, which CI requires, and `catchup/TestRebuildRequiresOtherCopiesOfAPeersDetachedChunks`. Mutation: `last-copy/ignore-a-detached-chunk-of-a-peer`.

**Cost and limits.** The end of a copy takes one more survey, and a read of the archived copies of the peers' detached chunks. While a peer has such a chunk and the archive is unreachable or has an alarm,
a rebuilt, new or far lagging node serves and votes, but is not ready, and a running node that it replaces stays. A member of an earlier release does not report its detached chunks.
A wipe can still discard a detached file within `accept_loss_through`.
