# A killed uploader's claim held back a required snapshot

No case script. A lead that a model tester saw once.

**How it showed.** A cluster without its early history stayed unrestorable for over 60 s. The test reproduces the wait.

**Cause.** A claim blocked every other node for five minutes, whether or not its owner was running. Later ranks then waited up to five minutes each.

**Fix.** The claim of a disconnected member only costs each node one turn, in which a restarted owner continues. A turn is 15 s while a restore needs the snapshot.

**Test.** `archive/TestClaimOfADisconnectedUploaderDelaysOnlyOneTurn`. Mutation: `last-copy/honor-an-abandoned-claim`.

**Cost.** During a partition, two nodes may upload the same snapshot.
