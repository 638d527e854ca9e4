# A shared address blocked every addition

Case: `second_replacement_refused_by_shared_address`. Found by a model tester.

**How it showed.** While a replacement had the addresses of its predecessor, `member add` and `replace` exited 2.

**Cause.** The new `config.toml` listed both nodes, and must have distinct addresses.

**Fix.** It omits every member whose address a later member has.

**Test.** `provision/TestNewNodeListsEveryMemberThatKeepsItsAddress`.

**Cost.** None.
