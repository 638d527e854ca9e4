# The OpenAPI file, examples and rolling restarts

## Keeping docs/openapi.yaml true

| Option | Verdict |
|---|---|
| Generate the server from the file | Not tried: the encoders on the commit path are written by hand |
| Generate the file from Go types | Not tried: most response bodies have no type to reflect on |
| Write it by hand, and test it against the server | Chosen |

The file is OpenAPI 3.1, because 3.0 cannot describe client certificates. kin-openapi validates it, and only tests import that.

- `internal/api` compares methods, paths, query parameters and public routes with the route table. On its first run it
  reported the three backup routes, which had landed minutes before.
- `tests` calls every operation on a three-node TLS cluster, and validates each request and response. It fails for an operation
  without a successful call. A request that is meant to be malformed must be refused by both the file and the server.
- Response schemas are open in the file, so that a generated client survives a new field. The test closes them after loading,
  and another test shows that an undocumented field then fails.
- Not provoked: 408, 429 and 500. `genesis` and `snapshot` of a backup plan are opaque objects.

## Rolling restart

    ledgerkv bench --local --driver client --fault rolling-restart

With this driver, `retries` counts the errors that the client returned. The first version of the test checked only `unknown` and
`unsent`, which the driver's own retry would have kept at 0.

One run with `--rate 5000 --terminals 1000 --keys 200000 --duration 31s`, on a machine with a load average of 47 on 32 cores:
10 restarts, 154,656 writes, 0 errors, and every check passed. Each node exited within 1.01 s; the fault lasts 1 s at least.

Journal 21 saw 9 of 120 SIGTERMs take 2.2 to 5.6 s. Pebble's `DB.Close` does wait for running compactions, and the commit
measured there had no way to abort them. Commit ad41edc has since made `database.Close` fail their next write. The run above
is probably too small to compact, so it does not confirm that this was the cause.

## Dashboard

Neither Debian nor conda-forge offered Grafana, so deploy/dashboard.json has not been rendered.
