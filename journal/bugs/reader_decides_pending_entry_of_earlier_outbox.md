# A reader can expire the pending entry of a 0.2.0 outbox (open)

Case `reader_decides_pending_entry_of_earlier_outbox`. A model tester found it in the first build of [the request identity](../decisions/150-one-request-identity.md).

**How it showed.** A principal with rights on other keys sent 1,025 entries under the outbox's ID, which then stopped with `outbox_copied`. Nothing is lost or repeated. Release 0.2.0 passes.

**Cause.** That ID is public, and must be shared by all principals, so that a disk image under a new one repeats nothing.

**Why it is open.** Such requests equal those of a copy that has run ahead under another principal, where executing the entry would repeat it. Release 0.2.0 told them apart by searching the history of every principal's rights, which is the mechanism that sessions replace. The case first passed when the statement `legacy_outbox` was introduced, only because its writer did not make that statement. It now does.
