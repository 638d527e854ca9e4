# The leader checked outdated addresses

Case: `member_address_check_after_address_change`. Found by a model tester.

**How it showed.** After an address change, the address in use was accepted and the free one refused.

**Cause.** The check used the recorded addresses, and compared their spelling.

**Fix.** It uses the leader's configured addresses, normalized as in `config.toml`.

**Test.** `replica/TestConfiguredAddressesReplaceRecordedOnes`, `membership/TestAdditionRefusesAnotherSpellingOfAnAddress`.

**Cost.** None.
