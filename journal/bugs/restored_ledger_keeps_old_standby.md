# A restored ledger keeps the standbys of its parent

Case: `restored_ledger_keeps_old_standby`. Found by a model tester.

**How it showed.** The only standby of a restored ledger was refused a planned switch, because it "is not the oldest". The older addresses were those of the parent's standbys, which do not follow the new ledger.

**Cause.** A promotion starts its ledger without standby addresses, and a restore keeps them.

**Fix.** `restore` and `recover` clear the addresses in the first term of the new ledger. They did so only with `--succession-key`.
