# A removal discarded the last copy on an old disk that was still catching up

Case: `removal_discards_old_disk_during_catch_up`. Found by a model tester.

**How it showed.** A voter started from an old disk with the only intact file of a chunk. During its catch-up its declaration stayed above that chunk, and `member remove` accepted its removal.

**Cause.** Two places computed the first held version. That of the catch-up omitted the files which it had just moved to `ledger.detached`.
Reading the code showed two more gaps. A voter that found no leader before its copy did not try again until its replica opened. An open replica that was far behind the log compared its files with its own outdated copy of the declarations.

**Fix.** `findFirstHeldVersion` is the only computation. Its result becomes pending whenever the ledger is opened, as does a declaration that no peer has confirmed. A task that does not depend on the replica asks the peers each second until one confirms it.
A restart with the node's present disk adds no record, because the peer finds the declaration sufficient.

**Test.** The case, `TestPendingDeclarationStaysUntilAPeerConfirmsIt` and `TestVoterThatCopiesWithoutALeaderKeepsItsDeclarationPending`. No case reproduces the two further gaps.

**Limits.** The declaration follows the start, or the return of a leader, by about a second. A removal within that time does not check the old disk's chunks if its replica is closed.
