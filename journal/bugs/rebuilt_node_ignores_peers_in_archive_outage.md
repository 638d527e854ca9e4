# A rebuilt node did not ask its peers during an outage of the archive

Case: `rebuilt_node_ignores_peers_in_archive_outage`. Found by a model tester.

**How it showed.** Reads of deferred versions got 503, although both peers had them.

**Cause.** The node selected one source, and the peers only during an alarm.

**Fix.** While chunks are deferred, each open and each read tries both sources. The peers come first during an alarm or a known outage, and for a minute after a failed read.

**Test.** `node/TestDeferredChunkIsReadFromAnySourceThatHasIt`, and the mutation `stored-ledger/peers-not-asked`.

**Cost.** A read that is the first to meet a hanging archive waits for its stall timeout.
