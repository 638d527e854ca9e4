# The lease of a rebuild expired on a slow link

A review of the code found it.

**Symptom.** If one file or the ledger took over a minute or two at less than about 2 MiB/s, the source released the files that the rebuild still needed.

**Cause.** The lease expires by time, but the receiver renewed it after every 128 MiB. One failed renewal also ended all later ones.

**Fix.** The receiver renews it every 15 s while it makes progress, also after a failure.

**Tests.** `catchup/TestSlowTransferKeepsItsLease`.

**Cost.** Up to four inventories a minute on a slow link.
