# A repeated import reported committed rows with their own request IDs as refused

Case: `import_rerun_reports_own_request_ids_as_refused`. Found by a model tester.

**How it showed.** The second run of 3,000 such rows printed `1976 of 3000 rows were refused`.

**Cause.** `countResult` counted `request_expired` and `ledger_restored` as refusals for every client ID but the import's.

**Fix.** Those rows count as unknown. Their numbers need not be a prefix of the file, so expiry does not prove that they executed; each is printed through the new `OnUnknownOutcome`.

**Test.** `tests/TestImportCountsExpiredOwnRequestIDsAsUnknown`, with the mutation `outcomes/import-refuses-expired-own-id`.

**Cost.** The exit status of such a run is 3 instead of 1.
