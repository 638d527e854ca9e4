# 118. Needless elections with the eager detector

## Problem

On commit 31d8111, ten calm minutes of the production profile had ten elections. `bench --local --rate 30000 --keys 100000 --warmup 4s --duration 8s` beside `condition-stream` and `wide-conditions` had one in three of seven runs.
While the loop was late, a Go timer was meant to send its keep-alives.

## Causes

A temporary goroutine in each node slept for 1 ms at a time, and saved an execution trace whenever it woke more than 13 ms late. `perf` sampled the same runs, on a shared host.
On a quiet machine, three runs of the command above had 20 to 31 delays of over 9 ms each, of up to 28 ms.

| Observation | Delay |
|---|---|
| The leader's collector waited for one thread to stop the world. Its workers then took the processors. Two followers found the leader silent, in a calm production run | 8 ms, then 12 |
| A reactor worker only switched coroutines and called `epoll_wait`, and no other thread waited for timers. No timer fired until the runtime's monitor took the processor. The loop's own timer is a descriptor, and was punctual | 28 ms |
| An `mmap` of the runtime waited while the prefaulter populated huge pages, and other threads waited for a lock of the runtime | 30 ms |
| Nearly every processor was in a page fault for new heap | 18 to 26 ms |

So the causes differ, but each stops the timer, its goroutine or the stream's writer together with the loop. The runs that were traced had no election, so the share of each cause in the earlier ones is unknown.

## Options

| Option | Verdict |
|---|---|
| A longer minimum timeout | Rejected. One stall lasted over 60 ms, and every real pause would cost that |
| Removing each cause | Workers now yield, and the prefaulter repeats less. No program can rule out a pause of the collector |
| Keep-alives from the kernel or from a child process | Rejected. They would continue while the node is paused |
| A goroutine on a locked thread | Rejected. It needs a processor after each system call |
| A thread that stays in the runtime's state for system calls, and makes only raw ones | Chosen. It needs no processor, lock or memory of the runtime, and SIGSTOP stops it |

That thread is the one that holds the exit connections, so it needs no new port. It cannot run TLS, and sends one plain byte. The receiver accepts such notices for 250 ms after an authentic message.
A peer asks for them with one byte after the activation, because release 0.1.0 would take a notice for an exit.

A message that is queued behind an entry of 256 KiB or more no longer replaces a keep-alive. That was found by reading, and not measured.

## Transfers under overload

An overloaded production run transferred its leadership 16 times in 40 s for a "stalled disk", although all nodes shared that disk. A stalled leader stops proposing, so its followers always catch up and look better.
Each such transfer now multiplies the timeout of every node by four. Only a unit test covers that.

## Result

On the quiet machine, all five inputs that once stopped the cluster ran for 5 s each without an election. The build before had none in three runs there either, so this alone shows little. docs/performance-under-faults.md has more runs.

One needless election remained in 66 s of the production profile with leader kills. The leader was silent for about 35 ms, notices included. In that run the virtual CPUs waited 9.6 s for the host, and each node was
at its cgroup's memory limit, where a send can wait for reclaim. Which of the two stopped the thread is unknown. The election took 2 ms.

**Wrong guess:** that the neighbours' large values caused the stalls. The longest delays of the probe came after the load had ended.

Ten calm minutes of the production profile then had no election on commit f292b6e, and one on d36d5d8, in a run whose disk filled. Eight more runs of the heavy inputs on a shared, partly overloaded host had none.
