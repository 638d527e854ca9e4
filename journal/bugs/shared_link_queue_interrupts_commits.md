# One long queue for all peer links interrupts commits (open)

**Open again.** It was taken for fixed by the [peer session and its measured limits](../decisions/205-peer-session.md), but then failed in CI. Of 30 concurrent runs of each build, 7 failed on commit 508bc410
and 8 on 910c8c18, with gaps of 15 to 35 s. So that fix was incomplete, and the later changes did not cause it. Four of those 8 had no election, so the cause below is not the whole one. The rest of this file describes release 0.2.0.

**Found by** a model developer, in `tests/cases/04-elections/shared_link_queue_interrupts_commits.py`.

**How it shows.** Three of five nodes share 40 kB/s with a queue of 100 kB, under a load far beyond that. Nothing committed for 35 s.

**Cause, as far as known.** Heartbeats and handshakes wait in the same queue as entries. The logs show elections, and streams that end because a dial times out.
By reading, each of those sends the uncommitted entries again, in messages of up to 1 MiB that count only when complete.
One run then had no leader for about 50 s, half of it after the overload. The likely reason is that the limits of a campaign are multiples of a commit latency that included the queue.

**Attempt.** [Holding requests during congestion](congested_links_keep_backlog_after_overload.md) bounds the backlog, but the gaps remain.
Smaller appends and a lower limit of the latency estimate were not tried. The first changes all catch-up, and elections over long round trips depend on the second.
