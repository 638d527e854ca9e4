# The chaos command

## Problem

P1 to P4 must hold with real processes, sockets and files, at 30,000 tx/s, through hundreds of leader changes. The
handoff load alone is weak evidence: it has no conflicts and no reads, and its terminals leave a faulty node after 300 ms.

## Decisions

- **Two workloads.** The handoff load supplies volume and has its own checks. Beside it, 22 recorded clients contend on
  three groups of four keys. Ten never leave their node, and calls time out after 30 to 500 ms, so new requests keep
  arriving at a paused or deposed leader.
- **Every value names its writer.** One rule then covers reads, chunks and snapshot tables: a value that appears must be
  in the ledger, and its client must not have been refused. This includes writes that failed to replicate.
- **A bounded Porcupine search.** Groups change every 6,000 operations and are checked separately. The ledger decides
  each unknown write, and the model requires writes to apply in version order. Both only remove legal orders, so
  neither can turn a failure into a pass. A model with free write order was not measured. A checker timeout is a failure.
- **No wait for catch-up between faults**, only for a leader. A disk fault that would leave more than a minority
  without its data degrades to SIGKILL. A node counts as caught up once it answers a linearizable read.
- **Leader changes are a lower bound.** The leader is sampled once per round, and a re-election of the same node does not count.

## The checks can fail

The tests doctor a correct history in 27 ways, and put uncommitted values into raw and compressed files. A build whose
leader answers linearizable reads locally failed a 12 s run at 300 tx/s (seed 1) on linearizability and on both P4 checks.

## Bugs found

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 1, 21 | A node with a wiped or old disk exits: "committed state ends before log index 1695" | Catch-up from peers was not yet connected to the supervisor | "Repair, scrub and wait for disk space in the supervisor". Both seeds then passed |
| 31, small chunks | After 357 s a node exits: "too many open files" on opening a chunk | A connection that its client abandons is held until its request ends. During outages, retrying terminals took all 20,000 descriptors; the connection limit was 65,536 | "Reserve file descriptors for storage". In the same command afterwards the nodes logged the new limit 20 times, and none exited |

No run of the product gave a wrong answer or unequal files.

The second run of seed 31 still failed: it reached 125 of 130 leader changes within 10 minutes. Its other 14 checks
passed; at that time a shortfall also skipped the convergence check. It is not counted below.

## Passing runs

`ledgerkv chaos --seed S --leader-changes 40`, 30,000 tx/s offered; seed 21 used `--duration 30s`. Small chunks are
`--chunk-size 262144 --snapshot-interval 5000`. The runs are shorter than seed 31's because that one slowed to 0.2 leader
changes per second; the fault schedule is the same. The machine (32 vCPU) was shared, with load averages of 80 to 208,
and two of these runs at a time. Seeds 21 and 49 ended at load averages of 34 and 42.

| Chunks | Seeds | Leader changes | Seconds per run | Committed/s |
|---|---|---|---|---|
| default | 21 | 24 | 30 | 889,623 in total, none unsent |
| default | 49 | 40 | 52 | 28,814, none unsent |
| default | 41, 43, 44, 46, 47, 62 | 240 | 72-135 | 4,123-10,016 |
| small | 42, 45, 48, 61, 63 | 200 | 104-164 | 5,697-7,287 |

Of the 504 leader changes, only 64 were in runs that carried the whole offered load, and none of those had small chunks.

## Wrong guesses and open problems

- The schedule was meant to give two leader changes per second. It gives 1.0 to 1.4 at low rates, and 0.8 at 30,000 tx/s.
  Many short cuts and pauses cause no election, because followers learn from them and lengthen their timeout (1.2 s was logged).
- Catch-up of about 1 GB took 17 to 40 s in seed 31, and faults interrupted it repeatedly. The cluster then ran on three
  nodes, where each fault is a full outage.
- Each timed-out attempt leaves a connection and a held request behind, and every election resubmits the held requests.
  The overloaded runs had one to four retries per commit. How much of their low throughput comes from this, and how much
  from the shared machine, was not separated.

## The gate, on a quiet machine

After the election timeout stopped learning from faults (journal 20), with nothing else running. Every run passed all 15 checks,
with 30,000 tx/s offered. Seed 31 is the command that had failed, unchanged.

| Chunks | Seed | Leader changes | Committed/s | Unsent |
|---|---|---|---|---|
| small | 31 | 130 | 18,842 | 2,628,972 |
| default | 71 | 130 | 22,013 | 590,020 |
| small | 81, 82, 84 | 40 each | 29,738; 29,792; 27,416 | 0 |
| small | 83 | 40 | 18,808 | 261,241 |
| default | 91, 92, 93 | 40 each | 29,899; 29,719; 29,715 | 0 |

That is 540 leader changes, 240 of them in runs that sent the whole load. A 120-change run (seed 72) was stopped in its first
seconds to make time for the shorter ones.

The slow runs are those in which faults outpace recovery. A wiped node needs 7-33 s to copy a ledger of several gigabytes, further
faults interrupt it, and meanwhile each fault on another node or two is an outage. With small chunks the shared disk also saturates:
in seed 31 a leader applied nothing for a second, and handed over, 23 times. The plain terminals then redial on every 503, which
cost the generator nine cores. The shares of these three causes were not separated.

## The generator ran out of descriptors

To stop the redials, the plain terminals first kept one connection per node during an outage. Seed 101 at 30,000 tx/s then failed
after 92 leader changes: 4,000 terminals times five nodes is this machine's limit of 20,000 descriptors, the link proxies live in
the same process, and so the outage could never end. The safety checks that could run passed. A terminal now holds one connection
again, and in an outage gives a node that still answers four attempts before it dials the next.

**Independent review of that change (7bd40b5): the chaos test is as strict as before.** It alters no check, limit, seed, schedule or
offered rate. The workers that record the checked history use the Go client, not this driver. A plain terminal still retries
without limit, and its first attempts still visit all five nodes. Only from its sixth failure does it stay on a node, for at most
four attempts, which can make its own wait longer but hides no answer. The driver's unit test still requires an exact count of dials.
This journal has no passing run of seed 101 after the change.

## Runs with all features

30,000 tx/s offered by 4,000 terminals, on a machine that other work also loaded. The wait is no result here: a majority is down for much of each run.

| Seed | Flags | Leader changes | Committed/s; unsent | Result |
|---|---|---|---|---|
| 101, after the generator's fix | 64 MiB chunks | 130 | 25,750; 0 | Passed |
| 102 | `--chunk-size 256KiB --snapshot-interval 5000` | 130 | 22,089; 1,009,545 | Passed |
| 103 | `--tls --archive` | 130 | 22,311; 1,810,453 | Passed |
| 104 | `--members --chunk-size 1MiB --snapshot-interval 20000` | 120 | 29,701; 0 | **Failed** "membership changes complete"; the other 16 checks passed |
| 105 | 64 MiB chunks | 115 | 29,745; 0 | Passed |

[Journal 47](47-catch-up-that-ends.md) has the cause of seed 104's failure, and the fix; the guess below was wrong. Its ninth added node was not promoted within the two minutes allowed. The three before it had caught up in 20, 26 and
36 s, as the ledger grew. The ninth copied at the same time as a rebuilding voter, which needed 113 s, while six nodes with 55 GB of data shared one nearly full
disk. That suggests a slow copy rather than a hang, but the learner logs no progress, so it is not proved. To repeat it:

    ledgerkv chaos --seed 104 --leader-changes 120 --members --chunk-size 1MiB --snapshot-interval 20000

`TestChaosWithArchive` failed once under the race detector, because one node had pruned nothing yet. The harness waited for archiving only, and then
sampled pruning, which is a separate task. It now also requires every node to prune once any has, so a node that never prunes fails the run.
