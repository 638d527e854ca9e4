# A slow audit reported an intact, live archive as damaged

Case `slow_audit_of_live_archive` (tests/cases/06-verdicts). Found by a model tester of the archive and upgrades.

## How it showed

Over a link of 16 Mbit/s, `audit verify --archive` failed with "archive is damaged: object does not exist".

## Cause

The nodes merge and delete increments every few seconds. Each of four attempts read the whole chain again from its oldest increment, so the newest ones were always gone. The fourth absence counted as damage.

## Fix

Each attempt, and each later listing, continues from what is already assembled. The reader stops once it has reached the end of its first listing. A listed increment that is gone is never damage; if four attempts in a row add nothing, the audit is incomplete. `restore` reads through the same code.

## Test

`archive/TestAuditIsSlowerThanTheMergesOfIncrements`. It failed before the fix, and passes with it.

## Cost

None. A command that lists several times now reads each increment once.
