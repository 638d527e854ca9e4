# A second --client-ca dropped the first

Case: `repeated_client_ca_flag_drops_first_ca`. Found by a model tester.

**How it showed.** `init --client-ca A --client-ca B` exited with status 0, and trusted only B.

**Cause.** `singleValueFlagNames` lacked `client-ca`.

**Fix.** It is in the list.

**Test.** `cli/TestSecondClientAuthorityFlagIsRefused`.

**Cost.** None.

**Rejected.** One rule for all flags: the docs of 1ef112a promise that a repeated setting takes its last value. Adding `trust` was tried and undone, because `TestRestoreAuthenticatesItsSource` overrides it as a setting.
