# A reader used up a session's numbers through a node of 0.2.0

Case `earlier_node_lets_reader_supersede_session`. A model tester found it in the first build of [the request identity](../decisions/150-one-request-identity.md).

**How it showed.** After the finalize step, every entry of the session was refused with `request_superseded`.

**Cause.** That node accepts a public ID as a chosen one, and the upgrade merged the rows of all principals.

**Fix.** The upgrade takes only the rows of the principal that holds the session's claim. If a restore by 0.2.0 has dropped the claim, it still takes all. Test: `requesttable/TestRekeyingTakesASessionOnlyFromItsOwner`.
