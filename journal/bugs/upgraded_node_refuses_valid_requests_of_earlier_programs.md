# An upgraded node refused valid requests of programs for 0.2.0

Case `upgraded_node_refuses_valid_requests_of_earlier_programs`. A model tester found it in the first build of [the request identity](../decisions/150-one-request-identity.md).

**How it showed.** An outbox with a UUID, and `containerscanner.1` with nanosecond numbers, got `upgrade_required` for ever.

**Cause.** Both were judged by the form of the IDs that the project's own clients generate.

**Fix.** Any ID with an index can be stated to be an outbox entry. The refusal of 0.2.0-dev also needs the tag that such an outbox always sends. A chosen ID with that whole form gives `first_ledger`.
