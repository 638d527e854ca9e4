# Rolling restarts stopped the expiry of keys

Case: `rolling_restarts_stop_retention`. A model tester found it while testing the fixes of retention and the archive. A fix since release 0.3.0 introduced it.

**How it showed.** While the nodes restarted in turn every second, a key under a policy of 10 s was present after 30 s.

**Cause.** Each process waited a whole interval before it wrote the evidence, so none did.

**Fix.** A leader writes at the start of its term, whenever the length of the term has doubled, and before it stops ([436](../decisions/436-ages-across-restarts.md)).

**Test.** The case, in which the key is now absent at 11 s, and `TestAgesGrowUnderAnyFrequencyOfRestarts` with a mutation.

**Cost and limits.** About ten more records per term. The stop of a leader with such keys takes one commit longer, and at most a second.
