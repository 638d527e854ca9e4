# 275. One round trip for a write through any site

## Problem

With sites of 2, 2 and 1, a write through a remote node crossed a link four times: the request, the entry, its acknowledgement and the reply. At a round trip of 10 ms its p99 was 35 ms.
A terminal has one outstanding request and 7.5 arrivals a second, so that became a p99 wait of 80 ms.

## Options

| Option | Why not, or why |
|---|---|
| Followers acknowledge to each other | It also helps a leader that is alone in its site, but it adds messages between all followers, and each must apply the rejoin rules to the others' acknowledgements. Not built; the leadership moves to a site of two instead |
| The leader sends replies early, and the entry node releases them after its sync, without committing | A session read after the write, and every linearizable read at that node, would then wait for the leader's notice. Not built |
| The leader states what its own site has synced, and the follower completes the majority | One further message for each batch, which replaces the commit notice. Chosen |

## Why it is safe

An entry of the leader's term is committed once a majority has synced it, whoever counts. The follower counts under the leader's rules: the same term and the same incarnations.
Three things assumed that the leader knows of a commit first:

- **Linearizable reads.** Their index now includes the offered entries, on the read query and on both paths of Raft's ReadIndex. The follower already has the offer when the answer arrives, so a read still takes one round trip.
- **That a read index commits.** An offered entry can be lost with its leader, and an idle successor may never reach that index. A change of term now repeats the rounds.
- **Raft's configuration,** which changes when an entry is applied. No offer covers an unapplied change. I guessed that a removed voter could otherwise stop too early. The mutation showed that it waits for the leader, so the rule is only caution.

The cost is that reads wait for offered entries. A link whose queue exceeds 30 ms therefore gets no offers. Replies are sent twice, so that a slow disk on the entry node still delays nobody; that adds about 4 bytes per commit.
1,000 seeds of `TestRandomSites` passed, and eleven mutations have scripted tests.

## Results

Node 5, which is alone in its site, at 30,000 handoffs a second on an idle 32-core machine. Each cell has three alternating runs of 8 s, in ms.

| Build | p99 of a request | p99 of a wait | The same at the leader's site |
|---|---|---|---|
| Before | 35.8, 36.4, 34.8 | 80.9, 80.9, 78.8 | 21.2, 21.6, 20.7; 35.8, 36.4, 35.3 |
| Offers | 21.2, 21.8, 21.5 | 35.3, 35.6, 35.8 | 21.1, 21.6, 21.9; 35.8, 36.1, 36.1 |

## Placement

A leader that is alone in its site makes no offers, so the planner now models them. By waits alone, a site without terminals would equal the site that has them all. The earlier model breaks that tie, which keeps the requests off the links.
The successor is judged without the leader's own vote. Otherwise the leader named its site peer, which was then alone, and a second election followed.

## The wait between batches

Across sites the pipeline of three batches is always full, so each batch waited the whole 2 ms, and then took 1.3 ms on the link. The same runs give each limit's own effect, for the terminals at the leader's site:

| Limit | p99 of a request | p99 of a wait | Bytes per commit on a link | Node CPU per handoff, µs |
|---|---|---|---|---|
| 2 ms | 21.1, 21.6, 21.9 | 35.8, 36.1, 36.1 | 386 | 226 to 232 |
| 1 ms | 20.1, 20.4, 19.7 | 32.4, 32.4, 32.3 | 393 | 240 to 245 |
| 0.5 ms, chosen | 19.1, 19.5, 20.0 | 30.7, 30.7, 31.2 | 420 | 242 to 251 |

A batch thus costs a link about 600 bytes. At 2,000 batches a second that is 10 Mbit/s whatever the load, which a smaller cluster on a narrower link could not afford. The short wait therefore applies only once 12 requests are ready.
