# A list of principals from a node of 0.1.0 mixed versions

Case `principal_list_of_first_release_mixes_versions`. A lead of a model tester. The client of 0.2.0-dev shows it too.

**How it showed.** Beside changes, `principal list` of over 10,000 principals exited with status 0, and had later principals without earlier ones.

**Cause.** The pages of 0.1.0 have no `changed_at`, and the client took two absent values for the same version.

**Fix.** At first the client confirmed such pages by listing twice. Since nodes of 0.1.0 are refused, it fails a list whose pages have no `changed_at`, and the case, which needed such a node, is gone.

**Test.** `client/TestListPrincipalsRefusesPagesWithoutAVersion`.
