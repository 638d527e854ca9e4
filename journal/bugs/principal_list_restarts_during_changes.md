# A list of over 10,000 principals timed out during changes

Case: `principal_list_restarts_during_changes`. A lead of a model tester.

**How it showed.** Beside one client that adds principals without a pause, `principal list` exited with status 1 at its timeout and printed no principal.

**Cause.** `Client.ListPrincipals` returns one version, so it started again whenever two pages differed in `changed_at`.

**Fix.** The client keeps its pages, and merges the principals that changed after the first (`changed_after`). Those normally fit one page, whose version the list then has.
A node may not name a principal that has left the caller's prefixes, so it gives `managed_count`, and the client starts again if it has more. If the caller's own record has changed, the node omits nothing.

**Tests.** `httpapi/TestPrincipalListHasTheChangesAfterAVersion`, with the mutation `trust/changes-ignore-grants-of-caller`. `client/TestListPrincipalsReturnsOneVersionAfterAChange` replaces `TestListPrincipalsStartsAgainAfterAChange`, whose exchange is its row for an earlier node.

**Cost.** One new parameter and one new field. The client starts again as before if no node accepts the parameter, or if a principal leaves the prefixes of the caller.
