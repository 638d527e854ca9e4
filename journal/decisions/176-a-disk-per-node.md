# A disk per node

## Problem

Five nodes on one disk wait for each other's reads and syncs, so a design that spreads the lookups over the nodes would gain nothing there. The host has one disk.
The emulation must work with any server binary, and with `O_DIRECT`, native AIO and io_uring.

## Options

| Option | Verdict |
|---|---|
| tmpfs, with a patch that delays the WAL's syncs | A model reviewer's first attempt. It needs a hook, has no page cache and no read counts, and its pages are charged to the node's cgroup |
| Intercept system calls with seccomp, as `--sync-delay` does | It sees neither a page cache miss nor a request of io_uring |
| ublk, NBD, `null_blk`, `dm-delay` | The test kernel has none of them |
| The blkio controller on a loop device | It limits rates in slices of many milliseconds, and replays nothing. Not tried |
| FUSE as the node's file system | Metadata, readahead and `RWF_NOWAIT` would be those of FUSE. Not tried |
| A loop device over a tmpfs file | The cheapest, but it has no delays, and twice the real disk's throughput |
| A loop device over one FUSE file that a process serves from memory | Chosen |

`fio` ran for 3 s per row on an idle 32 vCPU AMD EPYC virtual machine, with random direct reads of 4 KiB beside 500 synced writes of 20 KiB a second. The real disk was idle while the others were measured,
so the emulated rows show the queue and the overhead without the replay. Times are p50 / p99 in ms, and cores are those of the whole machine, `fio` included.

| Reads a second; other writes | Device | Read | Synced write | Cores |
|---|---|---|---|---|
| 12,000 by native AIO; 75 MB/s | Real | 0.05 / 0.24 | 0.27 / 0.59 | 0.9 |
| | Loop over FUSE | 0.12 / 0.38 | 0.35 / 1.00 | 1.4 |
| | Loop over tmpfs | 0.03 / 0.18 | 0.20 / 0.45 | 0.8 |
| 64,000 by io_uring; 75 MB/s | Real | 0.21 / 2.15 | 0.30 / 0.86 | 1.2 |
| | Loop over FUSE | 0.37 / 1.34 | 0.64 / 2.80 | 2.0 |
| | Loop over tmpfs | 0.08 / 0.48 | 0.24 / 0.65 | 1.5 |
| As many as possible; none | Real, 94,700 | 0.62 / 1.99 | 0.35 / 0.94 | 1.5 |
| | Loop over FUSE, 87,600 | 0.68 / 1.19 | 1.38 / 2.90 | 2.4 |
| | Loop over tmpfs, 179,800 | 0.33 / 0.71 | 0.22 / 1.07 | 2.4 |

The emulated disk has the real one's throughput within 8%, and costs up to 0.9 cores more. It is too slow for syncs beside a deep queue of reads, which this real disk lets pass. These rows precede the last two changes below.

## The delay of a request

A replay alone is not enough. With a follower on the real disk, the leader would get the delays of an idle disk at any number of reads. So each disk also has a queue with the real disk's measured capacity, and the later of the two times counts.
Their sum would count the queueing twice when the real node has the same load.

The trace comes from a probe, since the kernel's counters give only means and a hook would tie the mode to one binary. A request that arrives during a replayed stall waits for the rest of it, and not for all of it.
The idle latency of an emulated disk is measured before the run, and subtracted from every sample.

A loop device submits nothing while it waits for a flush. A delayed flush would therefore delay the reads behind it a second time. Each write has the delay of a synced write instead, and a flush has none.

## The error under load

The first run at full load showed about twice the real disk's latencies, and three cores for the emulator:

| Build | Real: read; sync | Emulated: read; sync | Emulator's CPU per handoff |
|---|---|---|---|
| First | 0.17 / 1.20; 0.54 / 2.43 | 0.33 / 2.80; 1.26 / 5.44 | 103 µs |

An emulated request wakes three threads where a real one wakes one, and a flush woke two more. The servers also mapped 350 MB/s of new memory, which this hypervisor supplies on demand. Since then, ext4 is mounted with `barrier=0`,
and a disk's memory is mapped during the load. The two changes were not timed apart, and **the error remained**. [178](178-release-0.2.0-on-the-full-size-profile.md) has the error of each later run.

## Traps

- A process that uses the FUSE file which it serves cannot be killed while it waits for itself. Each server is therefore a process of its own that never touches its disk, and the probes are others.
- An archive on tmpfs is charged to the uploader's cgroup, and cannot be reclaimed. It has an emulated disk without delays instead.
- This host's ext4 has no journal and a readahead of 8 MiB. The emulated disks copy both, or the nodes would not be alike.
