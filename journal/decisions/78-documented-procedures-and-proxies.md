# Documented procedures and proxies

## The problem

Three procedures failed as documented: changing the address of an added member, `member replace` after a change of CA, and
`import` and `watch` through a default nginx. nginx's default retry also stored a value and reported it as refused.

## Where a new node's trust comes from

`member add` copied the cluster directory's own `ca.crt`, which the procedure for a CA change never touches.

| Source | Verdict |
|---|---|
| The CA file of the admin's credentials | It is current, because the command has just used it. Rejected: it may hold a proxy's CA, which could then issue members |
| The file of `--ca-cert` | In the middle of a change it lacks the CA that the peers still use |
| The union of the members' files | One outdated directory brings a removed CA back |
| The intersection of the members' files, without the replaced node | Chosen, also for `client-ca.crt`. An empty intersection is an error |

An operator may edit only the hosts' copies, so the command also makes the new node's TLS handshake with the peers. An unreachable
peer port cannot be an error, because firewalls often admit only members. Behind one, outdated copies still give a learner that cannot join.

The same omission lost the load balancer's host name and the archive's credentials file. Replacing the only node lost the whole
`[archive]` section, and a certificate from an intermediate CA lacked its chain. These were found by reading the code.

A backup holds no CA. `restore` and `recover` take `client-ca.crt` from the directory of `--trust`, which the operator already trusts.
Storing it in the backup was rejected: no majority signs it, so whoever can write there could create clients.

One scripted run on real processes passed this sequence: a 0.1.0 cluster, two additions, the upgrade, a change to an intermediate CA, a replacement
at the same addresses, two removals, an address change, a lost disk, a power loss, a token rotation, a restore, and a replacement and a renewal after it.
Only `bench` then failed, with `ledger_restored`. It now probes whether the ledger needs a tag; always adding one would lengthen each record by nine bytes.
The test must use a principal from before the restore, since the new admin's name has the tag.

## Streams through nginx

| Default of nginx 1.22 | Effect | Fix |
|---|---|---|
| HTTP/1.0 to the node | Streams and watches were refused, because fasthttp can only stream in chunks | The node writes such a response itself, and ends it by closing |
| Bodies of 1 MiB | An import batch could exceed that by one row | The client halves a batch after 413. A smaller constant would have served only this limit |
| It stops sending the body when the response starts | A stream that exceeds the socket buffers hangs, with HTTP/1.1 too | The node defers the response to a `Content-Length` of at most 16 MiB |

Without the deferral, the 16 MiB stream of the test hung until its timeout, while the 1 MiB one passed on loopback. A mock proxy shows neither.
Deferring every response would hold up to 64 MiB of results for direct clients, so longer bodies are answered at once and the shipped file refuses them.

The first version of the client treated a last line without a newline as truncated. Two existing tests showed that complete ones must count.

## Retries

A relay between the proxy and each node drops one response after the commit. Default nginx, and HAProxy with `retry-on all-retryable-errors`,
then answer `refused` to a conditional `PUT` and `DELETE` that committed. The shipped files do not. Both controls stay in the test.

`proxy_next_upstream off` everywhere would also turn each refused connection into an error, so reads, `POST` and writes with a request ID
go to a second location that retries. `http_503` applies only to `/readyz`: on other paths, one read that all nodes refuse would mark healthy nodes as down.

With the shipped files, a watch through nginx and through both HAProxy ports delivered a write after 400 s, which exceeds every timeout in them.
nginx answers 400 to `%00` and to `..` above the root; HAProxy passes both.

## Import rules

A generated tree had every package import every layer and Pebble, 929 imports in all. All twelve depguard rules fired. `audit` could
import `client`, and all of testkit could import Pebble. Now only `chaos` can, which reads table files to check them.
