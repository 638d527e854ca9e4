# 251. The CPU time of a request

## Problem

At 30,000 handoffs a second, `perf` on a shared host gave these µs per handoff over five nodes, at commit 508bc410. Each column is one profile of 5 s.

| Part | Small state | Full-size profile, 4 million keys |
|---|---|---|
| Client sockets, TLS, HTTP, JSON and the service | 67 | 85 |
| Lookups | 14 | 61 |
| Peer streams | 50 | 48 |
| The reactor, Go's scheduler and its monitor | 59 | 60 |
| Apply | 25 | 36 |
| The loop | 25 | 27 |
| WAL | 23 | 16 |
| Flush, compaction and archive | 12 | 40 |
| Watches, gets, scans, history and receipts | | 18 |
| Other, including the blocking reads of gets and history | 5 | 19 |
| Total | 279 | 410 |

The first row was flat. The kernel had 25 µs of it. About 17 were in fasthttp and in the calls that adapted it: generic header tables, a URI parser, about twenty lookups by name, and deadlines through four wrappers.
Four bugs had also come from that library's behaviour. The workarounds included a counter of header lines and an admission resource for its memory per field.

## Method

Separate runs differ by more than any of these changes gains. So the builds ran at the same time, each as one node with TLS, 9,000 handoffs a second and 1,200 terminals, on a shared host.
The figures are the µs per handoff that `perf` found in the Go code of client connections. Each is one run, and only those of one row compare.

| Change | Before | After |
|---|---|---|
| Package `http1` in place of fasthttp, and a connection keeps the hash of its token | 50.1, 43.7 | 40.9, 35.4 |
| A JSON tokenizer in place of jx; the decoding alone | 6.2, 5.2 | 4.6, 3.8 |
| Keys are counted 64 at a time; the counting alone | 2.7 | 1.9 |
| A connection keeps its principal and account, with a principal per terminal; the lookups and the accounting alone | 2.9 | 0.6 |
| Profile-guided optimization; rejected. It also adds 70 s to a build | 35.7, 33.4, 35.8 | 37.5, 34.1, 37.3 |

## The HTTP server

`http1` rejects whatever RFC 9112 lets a server either reject or repair, and `FuzzReadRequest` compares it with net/http. It indexes fields by the length of their name, so a lookup usually compares one line or none,
and a header needs no memory beyond its bytes. In `many_headers_exceed_memory_budget`, the peak memory fell from 521 to 279 MiB. Package `clientport` has the connections, TLS and the shutdown.

The variants `fasthttp` and `net-http` keep the libraries measurable. They check no header, and so understate their cost. In the runs of journal 250 without steal time, `fasthttp` used 242 and 255 µs per handoff,
`net-http` 387 and 403, and the product 246. So fasthttp without the API's checks costs what `http1` costs with them. net/http cannot run on the reactor's tasks.

## Back-office traffic

| Cause | Change |
|---|---|
| A get that missed the page cache started a goroutine, which blocked in a buffered read. So did every refusal, for its list of failures, and 1% of handoffs are refusals | Both use the direct lookups of writes. The lookup starts on a stage, because even `io_submit` can block on a stalled disk. In one profile each, the handler of gets fell from 3.8 to 1.4 µs per handoff and the 5.6 µs of its goroutines left, while the lookups now include those reads |
| Watches, scan pages and history reads allocated their buffers anew, which was about two fifths of the leader's allocated bytes | Frames and events come from `bufferpool`, a scan page is built in place, and a record keeps its array of writes. The effect on the p99 was not measured alone |
| Each 1 MiB document emptied the memory of recent batches. The watch readers then read and authenticated the open chunk, for 2 to 3.6 µs per handoff, and forced its buffer to be written | That memory holds 4 MiB, and a batch is returned whole. Not timed |

## Saturation

With TLS and 50,000 keys on the idle machine, the closed loop committed 138,400 handoffs a second before the new server, in its one run without steal time, and 142,500 and 151,200 with it.
The nodes then use 118 to 128 µs per handoff and the generator 44 to 48, which is about 25 of the 32 vCPUs. 15 times tuned etcd would be about 290,000 a second, and so at most 110 µs for both together.
That target is missed. etcd was not run again, and neither was the closed loop with all of these changes and no instrumentation.

## Wrong guesses

- That the state of 4,000 connections misses the caches. With 60 terminals in place of 1,200, the client path cost 65 µs in place of 73. JSON, which touches no such state, takes three times as long in a node as in its benchmark.
- That the code then misses the TLB. Copying it into huge pages changed nothing (journal 252).
- That a hand-written tokenizer would halve the decoding. In the benchmark it gained nothing clear, and in a node a quarter.

## Left

A request still costs about 33 µs in Go and 20 to 28 in the kernel, most of it for the client's side of the loopback interface. No Go function has over 2 µs. A binary protocol could save the 4 µs of JSON and the 2 of the parser, so HTTP and JSON are not the limit.

- Each event of a prefix watcher wakes a thread and takes a system call, about 5 µs per handoff in all. Watchers could be tasks of a lower priority.
- At 400 linearizable reads a second per node, nearly each has its own round of four messages. A write that was forwarded after the read arrived could confirm it, at the price of a write's latency.
- History and receipts still use a goroutine per read, about 6 µs per handoff.
