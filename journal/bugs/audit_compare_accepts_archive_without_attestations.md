# `audit compare` accepted an archive without any attestation

**Found by** a model tester, in the first version of [184](../decisions/184-every-voter-must-attest.md).

**Cause.** The command took a location without attestations for a backup, which has none, and compared it only with the given directories.

**Fix.** The location's description says whether nodes wrote it. The case of this name runs in CI.
