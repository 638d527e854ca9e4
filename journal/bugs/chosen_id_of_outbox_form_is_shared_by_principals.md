# Two principals shared a chosen ID of an outbox's form

Case `chosen_id_of_outbox_form_is_shared_by_principals`. A model tester found it in the first build of [the request identity](../decisions/150-one-request-identity.md).

**How it showed.** The second principal's addition under `containerscanner.1` was answered with the first one's transaction.

**Cause.** The leader recognized the entries of 0.2.0 outboxes by the form of their IDs. The design took a false match for improbable, but any name of 16 letters has that form.

**Fix.** The request states that it is such an entry, and the entry node turns it into a session. No form of a chosen ID changes its scope. Test: `tests/TestSessionExecutesOnceUnderAnyPrincipal`.
