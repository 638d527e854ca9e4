# Known limits that have no case

A model developer wrote a case for each other known limit. These have none, for the stated reason.

| Limit | Why it has no case |
|---|---|
| [21,800 of 30,000 handoffs a second](../decisions/365-figures-of-release-0.3.0.md) with five nodes on one disk | It needs ten minutes, a whole machine and a state larger than the caches. Not run |
| [Unexplained stalls](stalls_beside_a_slow_leader.md) between machines | No trigger is known. Not run |
| The [fingerprints](../decisions/330-fingerprint-files.md) of 1.2 billion keys | Only the duration at that size is the limit. Not run |
| The [lag of a standby](../decisions/341-the-drill-at-full-load.md) after its copy | It needs 30,000 handoffs a second on two clusters. Not run |
| The [growth limits of the soak](soak_fails_on_disk_growth.md) | It needs 10 to 30 minutes. Not run |
| Two elections after the loss of the leader's site | Not reproduced. Four runs of `bench --local --sites 2+2+1 --link rtt=10ms,mbit=250 --outage a --rate 1000 --terminals 300 --keys 5000 --duration 10s` had one election each |
| A slow catch-up between sites on a host without spare processors | It needs an overloaded host, which would disturb the concurrent cases, and only a rate shows it. Not run |
| A plain terminal that stays in another site | The terminal's own retry logic decides that, and the effect needs a full link at the full rate. Not run |
| A chunk whose header is damaged on every node | Not reproduced with an inverted byte at offset 20. [A damaged trailer](damaged_chunk_trailer_on_all_nodes_blocks_learner.md) has a case |
| A principal that may write can fill the disks | No quota exists that a case could exceed |
| curl and proxies trust a removed member's certificate | No program of this project makes that decision |
