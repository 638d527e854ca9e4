# A distant follower with readers refused writes and reads

- **Found by:** a model tester, who checked [the separate timer of writes](stalled_data_stream_on_delayed_links_is_not_relayed.md). That change caused it.
- **How it showed:** without a fault, a follower with a round trip of 300 ms answered 503 to over half of its writes and 78% of its reads. No data was lost.
- **Cause:** each write was overdue after 50 ms and started route queries, which expired after about 200 ms, before their answers. Their timeout follows the leader's commit latency, which one distant follower does not raise. Confirmed reads had prevented those queries until that change.
- **Fix:** a confirmed read shows that a majority is reachable, so the node does not refuse requests for one query timeout after it. It still queries its peers and relays.
- **Tests:** the case of this name, and `TestNodeWhoseReadsAreConfirmedRefusesNoRequest` with the mutation `detector/confirmed-reads-show-no-majority`.
