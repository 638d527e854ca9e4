# 320. Where the time goes at full size

## The questions, written before the machines were borrowed

1. When five nodes with 1.2 billion keys each commit 30,000 handoffs a second, how far is the wait from the least that their hardware allows, and what do the machines and the slowest 1% wait for?
2. At which rate, value size, burst, disk delay or packet loss does that cluster stop keeping up, and why?
3. With this release's changes, does a wiped node serve again at this size, and how soon does a restarted one read the device only once per handoff?

One host cannot hold five such nodes ([270](270-five-nodes-at-full-size.md)). The smallest cluster has five nodes and a generator with 8 cores each, and an archive with 4.
The procedure and the recorders passed first on one host, with 400,000 keys. Question 3 needs a second cluster, once those changes exist.
