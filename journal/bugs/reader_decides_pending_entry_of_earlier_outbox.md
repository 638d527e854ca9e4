# A reader could expire the pending entry of a 0.2.0 outbox

Case `reader_decides_pending_entry_of_earlier_outbox`. A model tester found it in the first build of [the request identity](../decisions/150-one-request-identity.md).

**How it showed.** A principal with rights on other keys sent 1,025 entries under the outbox's ID, which then stopped with `outbox_copied`. Nothing was lost or repeated. Release 0.2.0 passes.

**Cause.** That ID is public, and must be shared by all principals, so that a disk image under a new one repeats nothing. All of them shared one window of outcomes.

**Fix.** [Only the first sender's outcomes enter the window](../decisions/352-the-owner-of-a-legacy-session.md). That entry also has the limits that remain.

**A false pass.** The case first passed when the statement `legacy_outbox` was introduced, only because its writer did not make that statement. It now does.
