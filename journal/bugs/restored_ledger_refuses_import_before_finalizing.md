# Until an upgrade is finalized, a ledger that release 0.2.0 restored refuses every import of a current client (open)

Case: `restored_ledger_refuses_import_before_finalizing`. A model developer wrote it for a known limit of [the fix for sessions](restored_ledger_refuses_current_clients_before_finalizing.md).

**Trigger.** Release 0.2.0 restores a ledger. All nodes are upgraded, and the finalize step is pending. The current binary runs "import".

**How it shows.** The import of three rows failed with `upgrade_required`.

**Cause.** [Decision 402](../decisions/402-identity-before-finalizing.md) says why such a ledger cannot serve an import before cluster version 3.

**Fix.** None is built.
