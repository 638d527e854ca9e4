# A list of principals from a node of 0.1.0 mixed versions

Case `principal_list_of_first_release_mixes_versions`. A lead of a model tester. The client of 0.2.0-dev shows it too.

**How it showed.** Beside changes, `principal list` of over 10,000 principals exited with status 0, and had later principals without earlier ones.

**Cause.** The pages of 0.1.0 have no `changed_at`, and the client took two absent values for the same version.

**Fix.** Such pages never count as one version. The client asks any newer node for the changes after the newest principal of the first page.
If there is none, it repeats the list until two successive ones have the same principals with the same transaction IDs.

**Test.** `client/TestListPrincipalsConfirmsPagesWithoutAVersion`.

**Cost.** With only nodes of 0.1.0, a list of several pages is read at least twice, and times out beside changes that never pause, as with 0.2.0-dev.
Two equal lists do not show a principal that entered and left the caller's prefixes between them.
