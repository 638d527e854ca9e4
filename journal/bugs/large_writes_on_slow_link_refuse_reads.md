# Large writes on a slow link made a follower refuse reads

- **Found by:** a model tester, as a cost of [the separate timer of writes](stalled_data_stream_on_delayed_links_is_not_relayed.md). With the case's load, the build before that change refuses reads too.
- **How it showed:** a follower with links of 1.25 MB/s forwarded values of 900 kB, and answered about half of its reads with 503. No data was lost.
- **Cause:** the route query to the leader waited behind each value, so the node relayed its writes. A node that had relayed for 200 ms refused reads, although the leader confirmed them on the control stream.
- **Fix:** while the leader confirms its reads, a relaying node refuses them only once that query has waited for 2 s. An unconfirmed read ends this allowance after one query timeout.
- **Tests:** the case of this name, and `TestRelayingNodeRefusesConfirmedReadsOnlyAfterALongStall` with the mutation `detector/slow-data-stream-refuses-reads`.
- **Cost:** if the data stream has really stalled, reads that need its entries wait up to 2 s for their 503, and the node reports itself ready for that long. A follower whose link is slower than the growth of the log still refuses reads.
