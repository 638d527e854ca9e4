# HTTP server and JSON codec

## Problem

Sockets, HTTP and JSON are the largest CPU cost of a handoff. Prototypes at the design stage measured 34-41 µs per request
with fasthttp and 46-56 µs with net/http, and encoding/json added about 12 µs. The targets were under 2 µs to decode a
handoff, almost no allocation, and 300,000 stream lines/s, with strict validation and bounded memory.

All numbers below are rough: a 32 vCPU AMD EPYC virtual machine with other load, on which one benchmark varied by 2x between runs.

## JSON library

A 745-byte handoff with three base64 values, three runs each. The first three rows only visit every token and check
syntax and UTF-8; the last fills a struct. None decodes the base64.

| Library | µs | Allocations | Note |
|---|---|---|---|
| go-faster/jx 1.2.0 | 0.69-0.93 | 0 | Chosen. Accepts invalid UTF-8 and replaces lone surrogates, so `scanner.go` checks both. |
| go-json-experiment jsontext 1.27.2 | 1.45-1.49 | 0 | Strict about both by itself; its duplicate-name check was off. |
| valyala/fastjson 1.6.10 | 1.53-1.71 | 0 | Validation and parsing are two passes. |
| encoding/json | 9.3-11.0 | 18 | Ignores case and accepts duplicates. It is the reference of the differential fuzz tests. |

The decoder copies every string into an arena, so the stream can reuse its read buffer while a group executes. The path
in an error (`writes[3].value`) is built only while the error propagates.

## Result

`go test -run '^$' -bench . ./internal/api`, with a backend that does nothing:

| Benchmark | Result |
|---|---|
| Decode and validate a handoff, base64 included | 1.3 µs in one run, 2.1-2.5 µs in four; no allocation. The 2 µs target is not reliably met. |
| Pipelined handoff, one connection | 9.1-9.7 µs; 2 allocations, 31 bytes (fasthttp's body drain; the `timeout` parameter) |
| Pipelined get, one connection | 4.9-5.3 µs; no allocation |
| One stream of handoffs | 304,000-334,000 lines/s |
| Memory per connection, 4,000 connections | 22.9 KB, including the client's socket |

In one profile, standard-library base64 was about a fifth of decoding. A vectorized decoder was not tried.

## What fasthttp needed

Found by reading its source; each has a test.

- It buffers whole bodies before the handler runs, outside any budget. With `StreamRequestBody` and a `MaxRequestBodySize` of
  1, the handler reads the body and reserves memory as bytes arrive. This also lets an interactive stream with
  `Content-Length` start before 8 KiB have arrived.
- A streamed body that ends before its `Content-Length` reports a plain EOF. A `PUT` would have stored the truncated value.
- It has no hook after a response is written, but it closes user values then. That releases the reservation, so a slow
  reader stays accounted for, and discards unread input, so a 413 is not lost to a TCP reset.
- `Serve` returns on `EMFILE`, and ignores an earlier `Shutdown`. A listener wrapper handles both.
- Hijacking would allow full duplex, but `Shutdown` does not wait for hijacked connections. A response body with
  `WriteTo` runs on the connection's goroutine and can still read the request.

## Memory of reads

Reserving the 16 MiB maximum before each scan would allow only 32 concurrent scans. Reserving afterwards would bound
nothing. A page is read with a 32 KiB limit first, then with eight times the limit until it is complete, reserving before each
repeat. Repeats are session reads at the previous `read_at`, so they need no leader. The cost is the discarded attempts: at
worst slightly more than the page itself, by arithmetic. It was not measured.

## Wrong guess

The first stream ran at 192,000 lines/s and allocated 1.4 KB per line. Misses in `sync.Pool` were the suspect. The profile
showed that the arena was replaced by one of twice its *length*, which after one line is about its old capacity, so it never
grew. Doubling the capacity gave, by itself, 304,000-334,000 lines/s and 250 bytes per line.

## `request_expired` does not stop a stream

Its outcome is `unknown`, but the request can never execute again, so no later line can overtake it. Later lines of its
group have already executed. Stopping would make the result depend on how lines were grouped, and would prevent
repeating an import from its first line.
