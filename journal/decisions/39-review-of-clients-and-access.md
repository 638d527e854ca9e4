# 39. Review of clients and access

An independent reading of the API, principals, TLS, watches, history, the client and the import, against RFC 9110 and 9111,
fasthttp 1.80 and crypto/tls, followed by use of a three-node TLS cluster as a clerk and an operator.

## Fixed

| # | Finding | Found by | Fix |
|---|---|---|---|
| 1 | **Rows lost.** `sort file.csv \| import -` dropped every row above the header as a title, with exit status 0 | Use | A line above the header with the form of a row is an error |
| 2 | The same in a fleet inventory: clusters above the header were never queried | Reading | The same |
| 3 | **Rows executed twice.** A row outside the principal's prefixes stopped an import halfway. Removing the row changes the hash, so the rerun repeated all earlier rows | Reading | Rights are checked with the rows, before the first is sent |
| 4 | A rerun that asked a lagging node counted earlier rows as "committed" | Reading | `whoami` is linearizable and has `read_at`; one request serves 3 and 4 |
| 5 | `audit export \| import -` failed at line 1 on every cluster with principals. Its test used an insecure cluster | Use | Changes of principals are skipped |
| 6 | **Wrong value.** `curl -T file -C 6` stored the file's tail as the whole value (RFC 9110, 14.5). `If-Unmodified-Since` gave an unconditional write. A second `Content-Encoding` was ignored | Use | 400 |
| 7 | `--grant "read,write:$UNSET"` granted every key | Use | An empty prefix after a colon is an error |
| 8 | With `LEDGERKV_TOKEN_FILE` set, `--credentials clerk` and `--cert-file` acted as the variable's principal | Reading | A flag overrides every variable |
| 9 | A watch or a stream outlived its client certificate without limit | Reading | Both end at the expiry |
| 10 | The documented rotation locked out a running Go client with a certificate: pooled connections and resumed TLS sessions keep the old one | Reading, then a failing test | After a 401 on such a connection, the client retries with a full handshake |
| 11 | `renew-certificate` dropped the `--tls-host` names, so a load balancer's clients would fail at the next reload | Reading | The names stay unless the flag is given |
| 12 | With an open-file limit of 16,384 or less, idle unauthenticated connections could fill the node's limit before eviction began | Reading | They get half of it at most |
| 13 | Through DNS rebinding, a web page could read (not write) the files of `dev` on the peer port, whose refusals name the ledger ID | Reading; not tried in a browser | One required header begins with `Sec-`, which scripts cannot set |
| 14 | Reads had no `Cache-Control`, which permits heuristic caching | Reading | `no-store` |

For 1, the cost is that a title such as `Yard list, 15 January` above a comma-separated table of two columns now needs `# `.
For 4, the cost is that `whoami` needs a majority; `/v1/status` remains the local probe.

## Checks that found nothing

- `TestCurlWorksWhileLeadersAreKilled`: conditional writes, streams, get, history, `as_of`, a watch resumed with
  `Last-Event-ID`, receipts, and issuing and revoking, through curl alone, with four leader kills.
- 200,000 rows through the CLI, with the importer and a leader killed by SIGKILL eight times and a rotation in between. A
  `ledgerkv watch` that ran throughout printed each row once, in order.
- Scans with `start_after` outside the prefix or at `ff`, `..` in a path, receipts of foreign and system records, terminal
  escape sequences in keys, values, client IDs and import errors, `Origin` and `Host` on `dev`, the peer port without a certificate.
- One node, one phase after another: 9,000 partial ClientHellos, 1,000 idle peer connections, 150 partial bodies of 7 MB,
  100 unread scans of 16 MB, 600 unread gets and history pages, 300 unread watches. A new client's write took 0.03 s in each
  phase, on a shared machine. Resident memory peaked at 2.1 GB, four times the body budget.

I applied 10 one-line mutations to the authorization code. Three survived. One let a prefix admin read any principal's
record, and one let a watch send events after a revocation; both now have tests. The third only delays the end of a
watch until its next progress event.

## Left

| Finding | Why |
|---|---|
| Proofs hold unsalted leaf hashes of other records. A principal with any right can confirm a guess of a whole record, including its time in microseconds and its client ID | It needs a salt in each record: a format change, and bytes on the commit path. Fixed afterwards, while the format was unreleased: 8 random bytes per transaction, 2% of a handoff record |
| Any principal sees the number of keys, so on an idle cluster a writer can tell whether a key existed | Monitoring needs the metric. Stated in security.md |
| A prefix admin who has someone's certificate can pin it, which takes precedence over its common name, and so locks out and renames that client | The reverse order has the same weakness. Stated in security.md |
| A prefix admin can tell from 403 and 409 that a name exists, and cannot use `--drop-grants` | Names are in every history item. It can revoke |
| A membership change is authorized when it starts. Its later records name a principal that may be revoked by then | The change must finish |
| A backup needs `audit` or `admin` on the empty prefix, so such an admin reads every value without a ledger record | It could grant itself `read` anyway |
| One principal can take all 10,000 watches or the body budget; small writes still succeed | No quotas, as documented |
| Waiting handshakes are served in order of arrival, so a flood of complete ClientHellos delays new connections | Not measured. Open connections are unaffected |
| After a day of idleness, an import's rerun cannot report the refusals of the interrupted batch | The request table keeps one outcome |
| Invalid UTF-16 or Shift-JIS in an import becomes U+FFFD, and CRLF inside a quoted cell becomes LF | The decoders report no error. Afterwards U+FFFD became an error in CSV, and in JSON with `--encoding` |
| `member add` does not copy the other nodes' `--tls-host` names | It takes the flag |
| The import and the fleet inventory each have a CSV header search | Their rules differ: the inventory has synonyms and repeated columns |
