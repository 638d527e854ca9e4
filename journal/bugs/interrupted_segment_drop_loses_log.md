# An interrupted drop of a damaged WAL segment made the node a lost disk

Case: `interrupted_segment_drop_loses_log`. A model tester found it. No loss of a write was seen.

**How it showed.** Node 2 was down and node 3 lagged. Node 1 was killed, or its disk was full, while it dropped a damaged summarized segment. The next `Open` scanned that segment.
After invalid bytes the node discarded the later log and rejoined; after `EIO` it waited for a ready peer. No write committed until node 2 returned.

**Cause.** `Log.Trim` removed the summaries before it replaced the manifest, which still listed their segments.

**Fix.** `Trim` removes them once the new manifest is durable. A summary that an interruption leaves behind names a salt that no later use of the file or of its number has, so `Open` ignores it and removes it.
0.2.0-dev has the same check and removal. No format changes.

**Tests.** The case and `wal/TestInterruptedDropKeepsTheLog`, which interrupts the drop at each file operation. Mutation: `elections/summary-is-removed-before-manifest`.

**Cost.** None.
