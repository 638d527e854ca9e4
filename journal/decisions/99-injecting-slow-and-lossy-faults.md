# 99. Injecting slow disks, CPU limits and packet loss

`bench` and `chaos` each had a fault dispatcher. Both now call `localcluster.Cluster.InjectFault`. The new faults had to work on one host, from outside the node so that they apply to
release 0.1.0, and without changing anything on the host that outlives the run.

| Fault | Chosen | Rejected |
|---|---|---|
| Packet loss | A classic BPF filter on the link proxy's own sockets drops a random 1%. The node's TCP recovers with the node's socket options | `netem`, which this kernel lacks and which affects the whole interface. A delay in the proxy, which would assume the retransmission time that is to be measured |
| 50 ms syncs | A seccomp filter, inherited from the thread that starts the node, makes each `fsync` and `fdatasync` wait for the parent | A flag in the product, which 0.1.0 lacks. FUSE, which slows all I/O. A block-device limit, which needs root and gives no fixed delay |
| A fraction of a core | Affinity to one core, and SIGSTOP for 7 ms of every 10 | A CPU cgroup, which needs delegation. Its usual period of 100 ms is covered by a unit test of the detector only |

Each costs something outside the fault too: every sync, or all peer traffic, passes through the generator's process. A generator that computes TLS handshakes therefore delays the nodes'
messages, and the figures of these faults are upper bounds. Loss affects peer links only. All runs were made as root; a kernel that refuses a filter makes `bench` fail with that cause, and `chaos` omit the fault.

The simulator has the same faults as a `Degradation` of a node. A third of its random seeds use the contact interval of a busy cluster, which their load would never reach.
