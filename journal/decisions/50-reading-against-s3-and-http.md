# Reading the code against S3 and HTTP

A model that did not write the code read `internal/objectstore`, `internal/api`, `client` and the parts of
`internal/archive` that call the bucket, against these sources:

- minio-go 7.4.1, ini.v1 1.67.3, fasthttp 1.80.0, and `crypto/tls` of Go 1.26.8.
- Excerpts of Amazon's reference (`IfNoneMatch`, `ListObjectsV2`, `StartAfter`), and reports that quote its Object Lock
  error (versity/versitygw 1740, aws/aws-sdk-php 1694).

RFC 9110, RFC 9112 and the server-sent events standard were not opened; their rules are from memory and from fasthttp's
comments. No request went to Amazon. Its behaviour is imitated by mocks, and SeaweedFS 4.18 is the only real server tried.

## Defects

Each has a test in `objectstore/s3_test.go`, `bucket_test.go` or `api/protocol_test.go` that failed before the fix.

| Source | Behaviour | Effect | Fix |
|---|---|---|---|
| ini `parser.go`, `error.go` | A syntax error quotes the line | `aws_secret_access_key SECRET`, without `=`, put the secret into the bucket's error, which is logged and is `failure` in `/v1/status` | Only the kind of error is kept |
| minio `chain.go` | The chain discards its providers' errors | A wrong `AWS_PROFILE` or a failed `credential_process` gave anonymous requests, with no cause | No chain; anonymous only without a profile |
| minio `api-error-response.go`, `api-list.go` | A 404 without XML is `NoSuchKey`; any XML or HTML decodes as a listing | A proxy's page was a missing object or an empty directory, so an outage counted as damage | The transport checks the root element |
| Amazon, Object Lock | A `PUT` needs `Content-MD5` or a checksum header; the signed hash does not count | No upload to a bucket with default retention | `x-amz-checksum-sha256`, from the digest that is already known |
| Amazon, directory buckets | No `start-after` | With a server that ignores it, attestation lookups return the wrong chunk and long listings never end | Order is checked; such buckets are refused by name |
| minio `api-remove.go` | A 404 is an error | `DeleteObject` broke its contract on servers that send one | Success |
| minio `api.go` | A 301 is not followed | The error did not name the region | It does |
| fasthttp `header.go` | `Transfer-Encoding: identity` is dropped | A `PUT` committed an empty value, and its body was parsed as the next request | 400 and close |
| fasthttp `server.go` | An unread body is drained only if the connection stays open | With `Connection: close` or HTTP/1.0, a reset followed an early error response | Half-close and drain, as for large bodies |
| Conditional requests | | Membership changes ignored `If-Match`; revoking a principal or removing a member ignored a body, such as a `transaction_id` | 400, from one check for all writes |
| fasthttp `Peek` | It returns the first value | Of two `Authorization` headers, the first decided. An empty one fell back to the certificate | 401 |
| `crypto/tls` `negotiateALPN` | No common protocol ends the handshake | A client that offers only `http/1.0` could not connect | It is offered |
| `Allow` | | It omitted `HEAD` | Listed |

The manual said that fixed keys are read once. `FileAWSCredentials` sets no expiry for them, so it reads the file for each
request. That is the more useful behaviour; the manual and a test now state it.

## Contracts that hold

| Subject | Why |
|---|---|
| Conditional `PUT` | 412 is `ErrExists`. 409 is an ordinary failure, and the retry starts with `HEAD`. A server that ignores the header can lose a race only, and every node reads the object back |
| Retries | `MaxRetries: 1` is one attempt, followed by a sleep of up to one backoff step. Redirects are not followed |
| Sizes, multipart | `Core.PutObject` is one request, so no upload is left incomplete. Chunks have at most 1 GiB and tables a target of 64 MiB, against a limit of 5 GiB |
| ETags | Unused; content is compared by SHA-256 |
| Lazy `GetObject` | `Core.GetObject` sends at once. A response that ignores `Range` is detected |
| Listings | Keys are URL-encoded both ways. The iterator ends silently with its context, which the caller checks |
| 403 for a missing key | An outage, never `ErrNotFound` |
| Metadata services | No provider that asks one is constructed. A profile with SSO settings contacts the SSO portal |
| Buffers | fasthttp closes user values after it has written the response. `NewSubmission` and `AddWatcher` copy their arguments |
| Paths | `PathOriginal` is neither decoded nor normalized; `url.PathUnescape` keeps `+`; `#` and invalid UTF-8 are refused |
| Framing | Truncated bodies, repeated `Content-Length` or `Host`, and other transfer codings are errors. `100-continue` is answered for HTTP/1.1 only |
| Client's parser | No prefix of a response parses as complete, with trailers or a 103 too (`TestParseResponseAtEverySplit`). A read timeout leaves a TLS connection usable |
| Client's retries | It uses no redirect, proxy or library retry. `backup` disables redirects and proxies |
| Caches | Every `GET` and `HEAD` has `no-store` |
| TLS resumption | A session keeps the client's certificate. The API verifies it for each connection and looks up its principal for each request |
| Shutdown | A connection is claimed atomically, so a request is either answered or not started |

## Left

- `credential_process` is split at spaces, needs an argument and has no timeout. One that hangs blocks the archive until it exits.
- A 404 to `HEAD` has no body, so a missing bucket looks like a missing object. A `PUT` or a `GET` follows in a node; an
  audit that meets this between its listing and its read reports the chunk as not found.
- Reads ignore `If-None-Match` and `If-Match`, and a failed condition is 409, as the contract says.
- Removing a CA from `ca.crt` does not end open connections that it authenticated. Revoking the principal does.
- A connection that has sent nothing delays a shutdown by up to 5 s, or by 10 s during its handshake.
- The client ignores `Retry-After` in favour of its own backoff. A retried `TransferLeadership` to any voter may transfer twice.

## Import rate

Import reached 61,000 rows/s. The first guess was the client's JSON handling, but against a node that answers at once it
costs 2.8 µs a row (`go test ./client -run - -bench Import`), of about 17. The larger gap was on the node: it submitted the first lines of
each batch as soon as they were decoded, so a batch of 1,000 took at least two commits in sequence. The first group of a stream with
`Content-Length` now waits until it is full, the body has ended or 5 ms have passed. Chunked streams do not wait.

One million rows of 90 bytes, five nodes and the client on one 8-core machine, alternating runs, in seconds:

| Variant | Run 1 | Run 2 | Run 3, beside another job | Client's CPU time |
|---|---|---|---|---|
| Before | 17.2 | 16.7 | 23.3 | 7.7 to 8.0 |
| One group per batch | 14.6 | 14.3 | 21.4 | 7.4 to 7.8 |
| And preallocated batches in the client | 15.1 | 14.2 | 21.7 | 6.1 to 6.3 |
| `curl -T` to the stream endpoint, same rows, after the import | 13.7 | 12.5 | 12.3 | |

Preallocation saves CPU time and no elapsed time. On this machine the stream endpoint itself reaches only 73,000 to 81,000
rows/s, so the comparison with 200,000/s from many streams overstated the gap. More batches in flight would need more than the
1,024 outcomes that the request table keeps, and a refused row could then be counted as executed. Not built.
