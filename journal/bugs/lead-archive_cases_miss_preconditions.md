# Two archive cases miss their preconditions

Neither script was changed.

**`outdated_archive_is_extended`** needs 2,800 chunks of 1 KiB archived in 55 s. It missed that in four of four runs at a load average above 100 on 32 cores.
In two of them every chunk was uploaded, and `archived_version` was 1,697 and 2,635. That version waits for the attestations, which are written one at a time, so it follows the disk's latency. No run had an alarm.

**`rebuilt_node_ignores_peers_in_archive_outage`** missed readiness in 3 of 15 runs, all in the same minute of that load. The handshakes through the script's proxy timed out, or the proxy carried a few KiB/s.

The reported copy of the whole ledger did not occur in those runs, nor in 52 of shortened scripts. A restart of the peers during the outage produced it at the first attempt: a peer offers a later start
only while it knows the archive to be whole, and otherwise the node copies every chunk that the peer has not pruned. Why a peer lacked that knowledge in the reported run is not established.

**Wrong guesses.** Nine removals of the archive's directory never made a node withdraw its archived version. The delay of up to 1 s before a node publishes that version caused no miss in ten runs that aimed at it.

**Not changed.** The node could defer the chunks that a majority holds, as it does without an archive. That only saves time, and raises an archive alarm if the archive is behind.
