# 56. Testing upgrades

## Problem

Compatibility is a property of two binaries. Several format changes were written at the same time as the upgrade mechanism, and
any of them could write something that 0.1.0 cannot read.

## Options

| Option | Finds | Misses |
|---|---|---|
| This build with its highest version capped at 1 | Races of the finalize step, under seeded faults | Every difference between the two programs |
| Stored files of 0.1.0 | Old data that no longer opens | Mixed clusters, and going back |
| The real 0.1.0 binary | Those differences | Rare interleavings |

All three are in use: the first in the simulator, the second in `TestDataOfEveryReleaseOpens`, which now also finalizes, and the
third in `tests/upgrade_test.go`. The old binary is built from the git history, so the repository stores no executable. On a shared
machine, a test took 61 s including that build with a cold cache, and 9 s with the binary given.

## Results

- **Simulator.** 750 seeds replaced a running binary 10,470 times. In 374 of them the upgrade was finalized while faults were active.
  Three seeds first failed with an old binary on upgraded data. The model was wrong: it reset the minimum version at each restore of a
  disk image, although a real image contains `identity.json`. With the minimum saved per image, the same 750 seeds pass.
- **Main job.** One run of `bench --local --driver client --fault rolling-upgrade`, with 4,000 terminals at 30,000 tx/s for 30 s:
  891,684 committed, 8,965 stale handoffs refused, and no client error, unknown outcome or unsent request. The checks of answers, equal
  replicas and audit passed. The machine had a load average of 42 to 54 on 32 cores from other work, so the run has no usable latency.
  The cost of reopening the data streams at the finalize step is therefore not measured.
- **A new client against an old node.** `ScanAll` began to send `as_of`, and the catch-up test failed six times out of six, because it
  read the old node with the new client. Dropping `as_of` for such a node would bring back the inconsistent scan without a word. Accepting
  a page only if its version is unchanged would fail under any load. So the error stays, the guide says to upgrade nodes before clients, and
  the test reads page by page.

## Wrong guesses

- I expected a fixed number of writes to push a stopped node out of the leader's WAL. Once it apparently did not, and the test waited for a
  catch-up that was not needed. The test now repeats the absence until a catch-up happens.
- I expected the `backup` command of 0.1.0 to fail on an upgraded ledger, and wrote so in the guide. It succeeds. A forgotten backup job
  thus reports success, so a test now requires that this release restores such a backup.
