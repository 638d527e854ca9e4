# 570. A rebuild under load and the highest rate, at full size

## The questions, written before the machines were borrowed

1. With five nodes of 8 cores and 1.2 billion keys each, does a wiped node serve within 20 minutes while 30,000 handoffs a second continue, and does the cluster hold that rate? Release 0.3.0 would have needed about an hour, and fell behind ([322](322-where-the-time-goes-in-release-0.3.0.md)).
2. What is the highest rate that such a cluster sustains, with and without its fingerprints, when the terminals and generators are not the limit? The target is 60,000 a second, and [321](321-where-the-full-size-breaks.md) reached 42,000.
3. If time remains: what does release 0.3.0 sustain on the same machines, and does a follower with half of its CPU time shed its terminals?

One host cannot hold five such nodes ([270](270-five-nodes-at-full-size.md)). Each question needs five nodes, an archive and a generator, and the second needs another generator.
The first takes 45 minutes with its build, fingerprints and checks, and less than an hour is available, so the two run side by side on separate machines.
