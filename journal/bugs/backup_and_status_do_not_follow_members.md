# backup and status did not follow the members

Case: `backup_and_status_do_not_follow_members`. Found by a model tester.

**How it showed.** Both failed once the three original nodes had been replaced.

**Cause.** They used only requests that bypassed discovery.

**Fix.** `GetNodeStatus` asks for the members, and passes them to discovery if the endpoint is one of the client's and serves its ledger. `backup` adds the new members to its sources, and `status` drops an unreachable former member.

**Test.** `client/TestNodeStatusSavesTheMembers`.

**Cost.** Both commands now write `discovered.json`.
