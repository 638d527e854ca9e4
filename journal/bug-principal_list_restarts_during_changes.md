# A list of over 10,000 principals times out during changes

Case: `principal_list_restarts_during_changes`. Open. A lead of a model tester.

**How it showed.** Beside one client that adds principals without a pause, `principal list` exits with status 1 at its timeout and prints no principal. It succeeds once the changes end.

**Cause.** `Client.ListPrincipals` returns one version, so it starts again whenever two pages differ in `changed_at`.

**Why it is open.** No fix was implemented. Merging pages in the client would give a list that existed at no version, because a page has only the newest record of each principal.
A fix needs a new parameter of `GET /v1/principals`, for a version or for the changes since one.
