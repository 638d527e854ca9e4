# The service layer, and a context that costs a commit nothing

## Problem

Every policy of the client API lived in functions that took a fasthttp exchange, and backends took a deadline. Nothing could admit work in one
place, and nothing learned that a client had gone. The commit path was not to get more allocations, goroutines or wake-ups.

## Decisions

Only the chosen options were built. The others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| The context of a request | `service.Call`, pooled with the exchange. It creates a timer only when something calls `Done` | `context.WithTimeout` for each request allocates and starts a timer, although the loop already enforces the deadline |
| Noticing a closed connection | One epoll instance with `EPOLLRDHUP`, and one system call per connection | A background read, as in net/http, costs each request a goroutine. A periodic sweep wakes an idle node |
| Ending a wait on the loop | The connection holds one `Canceler`, which moves the deadline to now | `context.AfterFunc` allocates. Polling in the forwarder's scan adds a wake-up to each isolated request |

A close and a half-close look the same to the server. A request therefore continues for 250 ms after the node last sent anything, which
serves `nc -N` and a stream whose client has finished sending. Systems other than Linux rely on the deadline alone.

## Measured

Allocations per request, before the split and with admission in place:

| Benchmark | Before | After |
|---|---|---|
| `BenchmarkPipelined/get` | 0 | 0 |
| `BenchmarkPipelined/handoff` | 2 | 2 |

These cover `httpapi`, `service` and `admission` with a constant backend, but not package `node`.

## Left as it is

The JSON decoder calls the field checks of `service` as it reads, so that it stops at the first invalid field and can name it. The
service checks the rules that span fields, but does not repeat the field checks. A second protocol must call them too.
