# A repeated member add kept an incomplete directory

Case: `repeated_member_add_keeps_incomplete_directory`. Found by a model tester.

**How it showed.** After SIGHUP, the second run exited 0 with a directory that had no certificate.

**Cause.** The directory was written in place, and any that had a configuration and a signing key was reused.

**Fix.** It is prepared in a hidden directory and renamed. An existing one must load its TLS files and pass the handshake check.

**Test.** `provision/TestRepeatedAdditionRefusesAnIncompleteDirectory`; only the case interrupts a process.

**Cost.** None.
