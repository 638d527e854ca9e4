# Reads delayed the relaying of a stalled data stream

**Found by** a model tester, in `tests/cases/04-elections/stalled_data_stream_on_delayed_links_is_not_relayed.py`. Release 0.2.0-dev has it too.

**How it showed.** The round trip was 100 ms, only the data connections between a follower and the leader stalled, and a client read on that follower.
Its first write got 504 after 3 s. With writes through the leader too, none succeeded for 10 s. No data was lost.

**Cause.** Writes and reads shared the timer whose expiry starts the queries for a relay. Each confirmed read restarted it.
Those confirmations use the control stream, which still worked, so the writes on the data stream never became overdue.

**Fix.** Writes have their own timer, which only a reply to a write restarts. The node queries its peers when either timer expires.
To ignore the confirmations would not do: continuous reads would then count as overdue, and a node that queries offers itself as no relay.

**Tests.** The case, `TestConfirmedReadsDoNotDelayTheRelayingOfWrites` with the mutation `detector/reads-restart-timer-of-writes`, and `TestNodeWhoseReadsAreConfirmedQueriesNoRoute`.

**Cost.** A node with continuous reads now queries its peers when its writes are slow. That made it refuse requests on [distant](distant_follower_with_reads_refuses_writes.md) and [slow](large_writes_on_slow_link_refuse_reads.md) links, which later fixes corrected.
