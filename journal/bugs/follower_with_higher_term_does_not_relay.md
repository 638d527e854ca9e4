# A follower whose campaign had raised its term never relayed

A model tester found this on commit 1ef112a. The case is `tests/cases/04-elections/follower_with_higher_term_does_not_relay.py`.

**How it showed.** With its leader link cut, the follower answered 503 to 74 of 74 writes, although its peer reached the leader.

**Cause.** It accepted a relay only for a leader of its own term or a later one.

**Fix.** A node without a leader accepts a relay to any leader that is not older than the last one it followed, and prefers the highest term. A write through a deposed leader commits nothing.

**Tests.** `TestFollowerWithAHigherTermRelays`.

**Cost.** None.
