# A connected majority of unconfirmed copies served nothing

Case: `tests/cases/01-store/unconfirmed_majority_stops_writes.py`. A model tester found it on commit 89fd733. It is a regression of 5dbc8da, the fix of [rebuild_accepts_unconfirmed_files](rebuild_accepts_unconfirmed_files.md).

**Symptom.** After crashes alone, three of five nodes were connected and had every write. No read, write or `member remove` succeeded.

**Cause.** Each had copied its state while another voter was down, and waited for an absent voter without a limit. An unconfirmed node evaluates no request.

**Fix.** An unconfirmed voter asks its connected peers once a second. If they form a majority with it, and all have answered for 5 s that they hold unconfirmed copies, it logs a warning and accepts its own.
While one connected voter gives any other answer, it waits as before.

**Tests.** The case, and `cosign/TestOnlyAConnectedMajorityOfUnconfirmedCopiesLacksAWitness`.

**Cost.** In this state a node trusts a copy that nobody has confirmed, as 1ef112a always did, and its hash counts as a vote. The comparison with the voters stays due.
A node that sees a peer serve before its own 5 s end stays unconfirmed.
