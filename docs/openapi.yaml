openapi: 3.1.0
info:
  title: ledgerkv
  version: 0.4.0-dev
  description: |
    A replicated key-value store with an append-only, auditable ledger. Every node accepts every request over HTTP/1.1.

    After 408, 421, 429, 500, 503, 504 or a broken connection, send the same request again to any node. A write with a request ID
    (`request_number` with a `session` or a `client_id`) or an `Idempotency-Key` then gets its first outcome and is never executed twice.

    Any request may have the header `Ledger-Id`, with the `ledger_id` of `trust.json`. A node of another ledger then answers
    421 `wrong_ledger`. With the value `*`, the response has that header with the node's ID. With either value, a node that
    authenticates requests adds `Ledger-Authenticates: true`.

    With the header `Ledger-Principal`, a credential of any other principal gets 401. An outbox of release 0.2.0 states
    `first_ledger` and `legacy_outbox` in the header `Ledger-Batch-Tag`.

    Any request may have the header `Ledger-Members`, with `0` or the last tag from that node. If the node has another tag and the
    request is authenticated, the response has that header with the tag and the members' client addresses, separated by spaces.
    A cluster with a succession key adds `Ledger-Succession`; see writing-a-client.md.

    Unknown or duplicate query parameters and request fields are errors, and so is `null`. Ignore unknown response fields.
    A path that does not exist gives 404 `not_found`, and a method that does not 405 `method_not_allowed`.
externalDocs: {url: api.md, description: Guarantees and limits}
servers:
  - {url: "http://127.0.0.1:7401", description: "Node 1 of `ledgerkv dev`, which needs no credential"}
  - url: "https://{host}:{port}"
    description: Any node of a cluster from `ledgerkv init`
    variables: {host: {default: localhost}, port: {default: "7401"}}
security:
  - bearerToken: []
  - clientCertificate: []
tags:
  - {name: writes, description: Transactions and their status}
  - {name: reads, description: "Committed state, linearizable by default"}
  - {name: ledger, description: "History, watches and proofs"}
  - {name: principals, description: Issuing and revoking access}
  - {name: members, description: Listing and changing the nodes}
  - {name: backup, description: "The requests of `ledgerkv backup`, all to one node. They need `audit` or `admin` on the empty prefix"}
  - {name: succession, description: "Standbys and their promotion. See standby.md"}
  - {name: node, description: Answered by one node alone}

paths:
  /v1/transactions:
    post:
      operationId: commitTransaction
      tags: [writes]
      summary: Write several keys under conditions
      description: All conditions hold and all writes apply, or nothing does. Needs `write` on each written key and `read` on each condition's key.
      parameters:
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Transaction"}
      responses:
        "200": {$ref: "#/components/responses/Committed"}
        "202": {$ref: "#/components/responses/Accepted"}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/PermissionDenied"}
        "409": {$ref: "#/components/responses/ConditionFailed"}
        "410": {$ref: "#/components/responses/RequestExpired"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/RequestConflict"}
        default: {$ref: "#/components/responses/Retryable"}

  /v1/transactions/stream:
    post:
      operationId: streamTransactions
      tags: [writes]
      summary: Execute pipelined transactions in order
      description: |
        The body is JSON Lines of any total size. Lines execute in order, across elections too, and `timeout` applies to each
        group of lines. The stream continues after a `refused` line, `request_conflict`, `request_expired`
        and `ledger_restored`. After any other error no further line is submitted: open a new stream from that line, with
        the same request IDs. With an `Idempotency-Key`, send the whole body again.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/Timeout"
      requestBody:
        required: true
        content:
          application/x-ndjson:
            schema:
              type: array
              description: One element per line.
              items: {$ref: "#/components/schemas/Transaction"}
      responses:
        "200":
          description: One result per transaction, in order.
          content:
            application/x-ndjson:
              schema:
                type: array
                description: One element per line.
                items:
                  oneOf:
                    - $ref: "#/components/schemas/TransactionStatus"
                    - $ref: "#/components/schemas/Error"
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/PermissionDenied"}
        default: {$ref: "#/components/responses/Retryable"}

  /v1/transactions/{id}:
    get:
      operationId: getTransactionStatus
      tags: [writes]
      summary: Get the status of a transaction ID
      description: Needs any right. A node answers `pending` or `unknown` only after a majority has confirmed that it is current.
      parameters:
        - $ref: "#/components/parameters/TransactionID"
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: The status on this node.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/TransactionStatus"}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/PermissionDenied"}
        default: {$ref: "#/components/responses/Retryable"}

  /v1/kv/{key}:
    parameters:
      - $ref: "#/components/parameters/Key"
      - $ref: "#/components/parameters/Timeout"
    get:
      operationId: getKey
      tags: [reads]
      summary: Read one key
      description: Needs `read` on the key.
      parameters:
        - $ref: "#/components/parameters/Consistency"
        - $ref: "#/components/parameters/MinTransactionID"
        - $ref: "#/components/parameters/AsOf"
      responses:
        "200":
          description: The key exists.
          headers:
            ETag:
              description: The quoted `transaction_id`.
              required: true
              schema: {type: string, pattern: '^"[0-9]+\.[0-9]+"$'}
          content:
            application/json:
              schema: {$ref: "#/components/schemas/KeyValue"}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/PermissionDenied"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/TransactionInvalid"}
        "410": {$ref: "#/components/responses/HistoryUnavailable"}
        "413": {$ref: "#/components/responses/TooLarge"}
        default: {$ref: "#/components/responses/Retryable"}
    put:
      operationId: putKey
      tags: [writes]
      summary: Write one key
      description: Needs `write` on the key, and `read` for a condition.
      parameters:
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IfNoneMatch"
        - $ref: "#/components/parameters/ClientID"
        - $ref: "#/components/parameters/RequestNumber"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        description: The raw value, of at most 1 MiB. Content-Type is ignored.
        content:
          application/octet-stream:
            schema: {type: string, format: binary}
            example: held by A
      responses:
        "200": {$ref: "#/components/responses/Committed"}
        "202": {$ref: "#/components/responses/Accepted"}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/PermissionDenied"}
        "409": {$ref: "#/components/responses/ConditionFailed"}
        "410": {$ref: "#/components/responses/RequestExpired"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/RequestConflict"}
        default: {$ref: "#/components/responses/Retryable"}
    post:
      operationId: addToKey
      tags: [writes]
      summary: Add to the integer that one key holds
      description: Needs `read` and `write` on the key, and cluster version 2.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [add]
              properties:
                add: {$ref: "#/components/schemas/Integer"}
                min: {$ref: "#/components/schemas/Integer"}
                max: {$ref: "#/components/schemas/Integer"}
            example: {add: 1, max: 5000}
      parameters:
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IfNoneMatch"
        - $ref: "#/components/parameters/ClientID"
        - $ref: "#/components/parameters/RequestNumber"
        - $ref: "#/components/parameters/IdempotencyKey"
      responses:
        "200": {$ref: "#/components/responses/Committed"}
        "202": {$ref: "#/components/responses/Accepted"}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/PermissionDenied"}
        "409": {$ref: "#/components/responses/ConditionFailed"}
        "410": {$ref: "#/components/responses/RequestExpired"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/RequestConflict"}
        default: {$ref: "#/components/responses/Retryable"}
    delete:
      operationId: deleteKey
      tags: [writes]
      summary: Delete one key
      description: Also commits if the key does not exist. Needs `write` on the key, and `read` for a condition.
      parameters:
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IfNoneMatch"
        - $ref: "#/components/parameters/ClientID"
        - $ref: "#/components/parameters/RequestNumber"
        - $ref: "#/components/parameters/IdempotencyKey"
      responses:
        "200": {$ref: "#/components/responses/Committed"}
        "202": {$ref: "#/components/responses/Accepted"}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/PermissionDenied"}
        "409": {$ref: "#/components/responses/ConditionFailed"}
        "410": {$ref: "#/components/responses/RequestExpired"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/RequestConflict"}
        default: {$ref: "#/components/responses/Retryable"}

  /v1/kv:
    get:
      operationId: scanKeys
      tags: [reads]
      summary: Read one page of keys, in key order
      description: Needs one grant of `read` that covers the whole prefix.
      parameters:
        - $ref: "#/components/parameters/Prefix"
        - $ref: "#/components/parameters/StartAfter"
        - name: end_before
          in: query
          description: The scan ends before it reaches this key.
          schema: {type: string, maxLength: 1024}
        - name: reverse
          in: query
          description: Selects descending order, in which `start_after` is the upper bound and `end_before` the lower one.
          schema: {type: boolean, default: false}
        - name: keys_only
          in: query
          description: Omits the value of each item.
          schema: {type: boolean, default: false}
        - name: count_only
          in: query
          description: Returns the `count` of the page's items in place of them. The default of `limit` is then 10,000. It excludes `keys_only`.
          schema: {type: boolean, default: false}
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/Consistency"
        - $ref: "#/components/parameters/MinTransactionID"
        - $ref: "#/components/parameters/AsOf"
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: One page, at one version.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ScanPage"}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/PermissionDenied"}
        "409": {$ref: "#/components/responses/TransactionInvalid"}
        "410": {$ref: "#/components/responses/HistoryUnavailable"}
        "413": {$ref: "#/components/responses/TooLarge"}
        default: {$ref: "#/components/responses/Retryable"}

  /v1/reads:
    post:
      operationId: getKeys
      tags: [reads]
      summary: Read several keys at one version
      description: Needs `read` on each key.
      parameters:
        - $ref: "#/components/parameters/Consistency"
        - $ref: "#/components/parameters/MinTransactionID"
        - $ref: "#/components/parameters/AsOf"
        - $ref: "#/components/parameters/Timeout"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [keys]
              properties:
                keys: {type: array, maxItems: 10000, items: {$ref: "#/components/schemas/Key"}}
            example: {keys: [container/MSCU1234566, hold/MSCU1234566]}
      responses:
        "200":
          description: The keys that exist. More than 16 MiB of them gives 413.
          content:
            application/json:
              schema:
                type: object
                required: [items, read_at]
                properties:
                  items: {type: array, items: {$ref: "#/components/schemas/Item"}}
                  read_at: {$ref: "#/components/schemas/TransactionID"}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/PermissionDenied"}
        "409": {$ref: "#/components/responses/TransactionInvalid"}
        "410": {$ref: "#/components/responses/HistoryUnavailable"}
        "413": {$ref: "#/components/responses/TooLarge"}
        default: {$ref: "#/components/responses/Retryable"}

  /v1/history/{key}:
    get:
      operationId: getHistory
      tags: [ledger]
      summary: Read a key's committed writes, newest first
      description: Needs `read` or `audit` on the key.
      parameters:
        - $ref: "#/components/parameters/Key"
        - name: before
          in: query
          description: Only writes before this committed ID. While `has_more` is true, pass the last item's ID. A time selects the writes with an earlier time.
          schema: {$ref: "#/components/schemas/IDOrTime"}
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/Consistency"
        - $ref: "#/components/parameters/MinTransactionID"
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: One page. A key that was never written has no items.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/HistoryPage"}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/PermissionDenied"}
        "409": {$ref: "#/components/responses/TransactionInvalid"}
        "410": {$ref: "#/components/responses/HistoryUnavailable"}
        "413": {$ref: "#/components/responses/TooLarge"}
        default: {$ref: "#/components/responses/Retryable"}

  /v1/history:
    get:
      operationId: getHistoryByQuery
      tags: [ledger]
      summary: Read the history of a key that is in the query
      description: The same as `getHistory`, for HTTP libraries that remove the keys `.` and `..` from a path.
      parameters:
        - {name: key, in: query, required: true, schema: {$ref: "#/components/schemas/Key"}}
        - name: before
          in: query
          description: Only writes before this committed ID. While `has_more` is true, pass the last item's ID. A time selects the writes with an earlier time.
          schema: {$ref: "#/components/schemas/IDOrTime"}
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/Consistency"
        - $ref: "#/components/parameters/MinTransactionID"
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: One page. A key that was never written has no items.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/HistoryPage"}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/PermissionDenied"}
        "409": {$ref: "#/components/responses/TransactionInvalid"}
        "410": {$ref: "#/components/responses/HistoryUnavailable"}
        "413": {$ref: "#/components/responses/TooLarge"}
        default: {$ref: "#/components/responses/Retryable"}

  /v1/watch:
    get:
      operationId: watchPrefix
      tags: [ledger]
      summary: Follow committed transactions, in ledger order
      description: |
        Reconnect to any node after an `error` event, a closed connection or 3 s of silence, and send the last event's `id`.
        Needs one grant of `read` or `audit` that covers the whole prefix, for each prefix.
      parameters:
        - name: prefix
          in: query
          description: Only keys that begin with one of these. The default is every key.
          schema: {type: array, maxItems: 32, items: {type: string, maxLength: 1024}}
        - name: partition
          in: query
          description: "`INDEX/COUNT` selects the keys whose CRC-32 modulo COUNT is INDEX. COUNT is at most 256."
          schema: {type: string, pattern: "^[0-9]+/[0-9]+$"}
        - name: after
          in: query
          description: |
            Start after this committed ID; `1.1` replays the whole ledger. The default is the next commit. A time selects the transactions with a later time.
            A cursor, `ID@LEDGER_ID`, is `transaction_invalid` in another ledger, unless that was restored from it and has kept the ID. The response's header `Ledger-Id` names the ledger.
          schema: {$ref: "#/components/schemas/IDOrTime"}
        - name: Last-Event-ID
          in: header
          description: A transaction ID or a cursor. Takes precedence over `after`.
          schema: {type: string, pattern: "^[0-9]+\\.[0-9]+(@[0-9a-f]{32})?$"}
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: |
            Server-sent events. One without a type is a transaction. `progress` says that every transaction through an ID has
            been sent, and `error` why the stream ends.
          content:
            text/event-stream:
              schema:
                type: array
                description: One element per event, which is its `data` field.
                items:
                  oneOf:
                    - $ref: "#/components/schemas/TransactionEvent"
                    - $ref: "#/components/schemas/ProgressEvent"
                    - $ref: "#/components/schemas/Error"
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/PermissionDenied"}
        "409": {$ref: "#/components/responses/TransactionInvalid"}
        "410": {$ref: "#/components/responses/HistoryUnavailable"}
        "413": {$ref: "#/components/responses/TooLarge"}
        default: {$ref: "#/components/responses/Retryable"}

  /v1/transactions/{id}/receipt:
    get:
      operationId: getReceipt
      tags: [ledger]
      summary: Get the proof that a record is committed
      description: Waits for the ID to commit and for a checkpoint that covers it. Needs `read` or `audit` on every key of the record. Its author needs neither on a key that it wrote for the first time.
      parameters:
        - $ref: "#/components/parameters/TransactionID"
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: The receipt, which `ledgerkv receipt verify` checks offline.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Receipt"}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/PermissionDenied"}
        "409": {$ref: "#/components/responses/TransactionInvalid"}
        "410": {$ref: "#/components/responses/HistoryUnavailable"}
        default: {$ref: "#/components/responses/Retryable"}

  /v1/checkpoint:
    get:
      operationId: getCheckpoint
      tags: [ledger]
      summary: Get the newest signed checkpoint
      description: Linearizable. Needs any right. 404 before the first checkpoint.
      parameters:
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: The checkpoint.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Checkpoint"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/PermissionDenied"}
        "404": {$ref: "#/components/responses/NotFound"}
        default: {$ref: "#/components/responses/Retryable"}

  /v1/checkpoint/consistency:
    get:
      operationId: getConsistencyProof
      tags: [ledger]
      summary: Get the proof that the newest checkpoint extends an earlier one
      description: Linearizable. Needs any right. 404 before the first checkpoint.
      parameters:
        - name: from
          in: query
          description: The tree size of the earlier checkpoint. Without it, the proof is empty.
          schema: {$ref: "#/components/schemas/Version"}
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: The newest checkpoint and the proof.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ConsistencyProof"}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/PermissionDenied"}
        "404": {$ref: "#/components/responses/NotFound"}
        default: {$ref: "#/components/responses/Retryable"}

  /v1/principals:
    get:
      operationId: listPrincipals
      tags: [principals]
      summary: List the principals that the caller manages, by name
      description: Needs `admin`. A cluster without authentication answers 400.
      parameters:
        - $ref: "#/components/parameters/StartAfter"
        - name: changed_after
          in: query
          description: The `changed_at` of an earlier page. Omits the principals that have not changed since, unless the caller itself has.
          schema: {$ref: "#/components/schemas/TransactionID"}
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                required: [items, has_more]
                properties:
                  items: {type: array, items: {$ref: "#/components/schemas/Principal"}}
                  has_more: {type: boolean}
                  changed_at:
                    description: The last change of any principal. Pages that agree on it show one version.
                    allOf: [{$ref: "#/components/schemas/TransactionID"}]
                  managed_count:
                    description: With `changed_after`, the number of all principals that the caller manages. An earlier list that has more after these changes is outdated.
                    type: integer
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/PermissionDenied"}
        default: {$ref: "#/components/responses/Retryable"}

  /v1/principals/{name}:
    parameters:
      - name: name
        in: path
        required: true
        schema: {type: string, pattern: "^[A-Za-z0-9._@-]{1,64}$"}
        example: gate-17
      - $ref: "#/components/parameters/Timeout"
    get:
      operationId: getPrincipal
      tags: [principals]
      summary: Read one principal
      description: Needs `admin` on a prefix that covers its grants.
      responses:
        "200": {$ref: "#/components/responses/Principal"}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/PermissionDenied"}
        "404": {$ref: "#/components/responses/NotFound"}
        default: {$ref: "#/components/responses/Retryable"}
    put:
      operationId: putPrincipal
      tags: [principals]
      summary: Create or replace a principal
      description: May be repeated after any failure. Needs `admin` on a prefix that covers its grants.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/PrincipalChange"}
      responses:
        "200": {$ref: "#/components/responses/Committed"}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/PermissionDenied"}
        "409": {$ref: "#/components/responses/PrincipalConflict"}
        "413": {$ref: "#/components/responses/TooLarge"}
        default: {$ref: "#/components/responses/Retryable"}
    delete:
      operationId: revokePrincipal
      tags: [principals]
      summary: Revoke a principal permanently
      description: May be repeated after any failure. Needs `admin` on a prefix that covers its grants.
      responses:
        "200": {$ref: "#/components/responses/Committed"}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/PermissionDenied"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/PrincipalConflict"}
        default: {$ref: "#/components/responses/Retryable"}

  /v1/usage:
    get:
      operationId: getUsage
      tags: [node]
      summary: List the busiest principals and keys of this node
      description: |
        Needs any right. The caller sees itself, the principals that it manages, and the keys on which it has `audit` or `admin`.
        With `audit` on the empty prefix it sees every principal. For the cluster, add up the reports of all members.
      parameters:
        - name: by
          in: query
          description: The count by which the rows are selected and ordered.
          schema: {type: string, enum: [requests, refusals, bytes], default: requests}
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: The totals of the last 30 to 60 s.
          content:
            application/json:
              schema:
                type: object
                required: [node_id, window_seconds, principals, keys]
                properties:
                  node_id: {type: integer}
                  window_seconds: {type: number}
                  principals: {type: array, items: {$ref: "#/components/schemas/UsageRow"}}
                  keys: {type: array, items: {$ref: "#/components/schemas/UsageRow"}}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/PermissionDenied"}
        default: {$ref: "#/components/responses/Retryable"}

  /v1/whoami:
    get:
      operationId: getOwnPrincipal
      tags: [principals]
      summary: Read the caller's principal
      responses:
        "200": {$ref: "#/components/responses/Principal"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        default: {$ref: "#/components/responses/Retryable"}

  /v1/members:
    get:
      operationId: listMembers
      tags: [members]
      summary: List the members
      description: Linearizable. Needs any right.
      parameters:
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200": {$ref: "#/components/responses/MemberList"}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/PermissionDenied"}
        default: {$ref: "#/components/responses/Retryable"}

  /v1/members/{id}:
    parameters:
      - name: id
        in: path
        required: true
        description: A node ID. IDs are never reused.
        schema: {type: integer, format: int64, minimum: 1}
      - $ref: "#/components/parameters/Timeout"
    put:
      operationId: addMember
      tags: [members]
      summary: Add a learner, which becomes a voter once it has caught up
      description: "`ledgerkv member add` also writes the node's keys. May be repeated. Needs `admin` on the empty prefix."
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [public_key, peer_address, client_address]
              properties:
                public_key: {type: string, description: A signed-note verifier key.}
                peer_address: {type: string, examples: ["db6:7501"]}
                client_address: {type: string, examples: ["db6:7401"]}
                replaces: {type: integer, format: int64, description: The node to remove once this one is a voter.}
      responses:
        "200": {$ref: "#/components/responses/MemberList"}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/PermissionDenied"}
        "409": {$ref: "#/components/responses/ChangeRefused"}
        "413": {$ref: "#/components/responses/TooLarge"}
        default: {$ref: "#/components/responses/Retryable"}
    delete:
      operationId: removeMember
      tags: [members]
      summary: Remove a member
      description: May be repeated. Needs `admin` on the empty prefix.
      parameters:
        - name: disk_lost
          in: query
          description: States that the disk of an unreachable member is lost, which gives up each chunk that only it may have.
          schema: {type: boolean, default: false}
      responses:
        "200": {$ref: "#/components/responses/MemberList"}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/PermissionDenied"}
        "409": {$ref: "#/components/responses/ChangeRefused"}
        default: {$ref: "#/components/responses/Retryable"}

  /v1/leader:
    put:
      operationId: transferLeadership
      tags: [members]
      summary: Make another voter the leader
      description: Needs `admin` on the empty prefix.
      parameters:
        - $ref: "#/components/parameters/Timeout"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                id: {type: integer, format: int64, description: The default is any other voter.}
            example: {id: 2}
      responses:
        "200": {$ref: "#/components/responses/MemberList"}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/PermissionDenied"}
        "409": {$ref: "#/components/responses/ChangeRefused"}
        "413": {$ref: "#/components/responses/TooLarge"}
        default: {$ref: "#/components/responses/Retryable"}

  /v1/rules:
    parameters:
      - $ref: "#/components/parameters/Timeout"
    get:
      operationId: getRules
      tags: [principals]
      summary: List the rules that the cluster enforces
      description: Needs `admin` or `audit` on the empty prefix. It is linearizable.
      responses:
        "200":
          description: All rules.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/RuleSet"}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/PermissionDenied"}
        default: {$ref: "#/components/responses/Retryable"}
    put:
      operationId: putRules
      tags: [principals]
      summary: Replace all rules
      description: Needs `admin` on the empty prefix, and cluster version 3. It may be repeated after any failure.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/RuleSet"}
            example: {rules: [{name: customs-hold, write: "container/{id}", requires_absent: "hold/{id}/"}]}
      responses:
        "200": {$ref: "#/components/responses/Committed"}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/PermissionDenied"}
        "409":
          description: "`rules_conflict`: `transaction_id` is not the current version. `change_refused`: a rule names keys that have a retention policy. `upgrade_required`: the cluster version is below 3."
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Error"}
        "413": {$ref: "#/components/responses/TooLarge"}
        default: {$ref: "#/components/responses/Retryable"}

  /v1/retention:
    parameters:
      - $ref: "#/components/parameters/Timeout"
    get:
      operationId: getRetention
      tags: [principals]
      summary: List the retention policies
      description: Needs `admin` or `audit` on the empty prefix. It is linearizable.
      responses:
        "200":
          description: All policies. `transaction_id` is their last change, and absent if the ledger has never had one.
          content:
            application/json:
              schema:
                type: object
                required: [policies]
                properties:
                  transaction_id: {$ref: "#/components/schemas/TransactionID"}
                  policies:
                    type: array
                    maxItems: 64
                    items:
                      type: object
                      required: [prefix, seconds, has_backlog, expired_through]
                      properties:
                        prefix: {type: string}
                        seconds: {type: integer, format: int64}
                        has_backlog: {type: boolean, description: Keys from before the policy may remain.}
                        expired_through: {type: integer, format: int64, description: "The puts under the prefix through this version have expired; 0 if none has."}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/PermissionDenied"}
        default: {$ref: "#/components/responses/Retryable"}
    put:
      operationId: putRetention
      tags: [principals]
      summary: Set or remove the retention policy of one prefix
      description: Needs `admin` on the empty prefix, and cluster version 3. It may be repeated after any failure. The removal of a policy that did not exist gives 404.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [prefix, seconds]
              properties:
                prefix: {type: string, minLength: 1, maxLength: 256}
                seconds: {type: integer, format: int64, minimum: 0, maximum: 3155760000, description: Each key is removed this long after its last put. 0 removes the policy.}
                confirm: {type: string, description: The prefix again. A new or shorter policy needs it.}
                transaction_id: {$ref: "#/components/schemas/TransactionID"}
            example: {prefix: event/, seconds: 21600, confirm: event/}
      responses:
        "200": {$ref: "#/components/responses/Committed"}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/PermissionDenied"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409":
          description: >-
            `confirmation_required`: `confirm` is not the prefix. `retention_conflict`: `transaction_id` is not that of the last `GET`.
            `change_refused`: the prefix overlaps another policy or a rule, or is one too many. `upgrade_required`: the cluster version is below 3.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Error"}
        "413": {$ref: "#/components/responses/TooLarge"}
        default: {$ref: "#/components/responses/Retryable"}

  /v1/imports/search:
    post:
      operationId: searchImport
      tags: [writes]
      summary: Find the transactions of an import's rows
      description: >-
        Needs `write` or `create` on each key, and finds only the caller's own records. It reads the ledger, so it also finds
        the rows whose outcomes have expired. After about 1 s it answers for the leading rows only; send the others again.
      parameters:
        - $ref: "#/components/parameters/Timeout"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              description: The body has at most 64 KiB. `after` precedes the transactions of all rows, and shortens the search.
              required: [client_id, rows]
              properties:
                client_id: {type: string, pattern: "^import\\.[0-9a-f]{24}$"}
                after: {$ref: "#/components/schemas/TransactionID"}
                rows:
                  type: array
                  description: In ascending order of `request_number`, each with any key that it writes.
                  minItems: 1
                  maxItems: 1000
                  items:
                    type: object
                    additionalProperties: false
                    required: [request_number, key]
                    properties:
                      request_number: {type: integer, format: int64, minimum: 1}
                      key: {type: string, minLength: 1, maxLength: 1024}
            example: {client_id: import.0123456789abcdef01234567, rows: [{request_number: 1, key: container/MSCU1234566}]}
      responses:
        "200":
          description: One element for each of the leading rows, and at least one. It has no `transaction_id` if no record was found.
          content:
            application/json:
              schema:
                type: object
                required: [rows]
                properties:
                  rows:
                    type: array
                    items:
                      type: object
                      properties:
                        transaction_id: {$ref: "#/components/schemas/TransactionID"}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/PermissionDenied"}
        "413": {$ref: "#/components/responses/TooLarge"}
        default: {$ref: "#/components/responses/Retryable"}

  /v1/delete-prefix:
    post:
      operationId: deletePrefix
      tags: [writes]
      summary: Delete the next keys under a prefix
      description: >-
        Needs `read` and `write` on the prefix. It deletes keys in ascending order for about 100 ms, in transactions of up to 500.
        While `has_more` is true, send it again with `next_start_after` as `start_after`. It may be repeated after any failure.
      parameters:
        - $ref: "#/components/parameters/Timeout"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              description: A key whose last put follows `through` stays. Pass the `read_at` of the scan that listed the keys.
              required: [prefix]
              properties:
                prefix: {type: string, minLength: 1, maxLength: 1024}
                confirm: {type: string, description: The prefix again.}
                through: {$ref: "#/components/schemas/TransactionID"}
                start_after: {type: string, maxLength: 1024}
            example: {prefix: event/MSCU1234566/, confirm: event/MSCU1234566/, through: "3.1052"}
      responses:
        "200":
          description: The progress. `transaction_id` is the last transaction of this request, and absent if it deleted no key.
          content:
            application/json:
              schema:
                type: object
                required: [deleted_count, has_more]
                properties:
                  deleted_count: {type: integer, format: int64}
                  has_more: {type: boolean}
                  next_start_after: {type: string}
                  transaction_id: {$ref: "#/components/schemas/TransactionID"}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/PermissionDenied"}
        "409":
          description: >-
            `confirmation_required`: `confirm` is not the prefix, or `through` is absent. `transaction_invalid`: `through` is not committed.
            `rule_violated`: a rule protects the next key, which the message names.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Error"}
        "413": {$ref: "#/components/responses/TooLarge"}
        default: {$ref: "#/components/responses/Retryable"}

  /v1/cluster-version:
    put:
      operationId: finalizeUpgrade
      tags: [members]
      summary: Finalize an upgrade
      description: Needs `admin` on the empty prefix. It is refused unless every member is up and supports the version. It may be repeated, and cannot be undone.
      parameters:
        - $ref: "#/components/parameters/Timeout"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [cluster_version]
              properties:
                cluster_version: {type: integer, minimum: 1, maximum: 255}
            example: {cluster_version: 2}
      responses:
        "200": {$ref: "#/components/responses/MemberList"}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/PermissionDenied"}
        "409": {$ref: "#/components/responses/ChangeRefused"}
        "413": {$ref: "#/components/responses/TooLarge"}
        default: {$ref: "#/components/responses/Retryable"}

  /v1/rejoin:
    parameters:
      - $ref: "#/components/parameters/Timeout"
    get:
      operationId: getRejoinPlan
      tags: [members]
      summary: List each voter's rejoin state and log position
      description: Needs `admin` on the empty prefix, and no leader.
      responses:
        "200": {$ref: "#/components/responses/RejoinPlan"}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/PermissionDenied"}
        default: {$ref: "#/components/responses/Retryable"}
    put:
      operationId: confirmNoDiskRestored
      tags: [members]
      summary: Let a rebooted majority resume without the other members
      description: >-
        Needs `admin` on the empty prefix, and no leader. The caller states that no waiting node runs on an earlier copy of its
        data directory; if that is false, committed writes may be lost. It may be repeated.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [no_disk_restored]
              properties:
                no_disk_restored: {type: boolean, enum: [true]}
            example: {no_disk_restored: true}
      responses:
        "200": {$ref: "#/components/responses/RejoinPlan"}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/PermissionDenied"}
        "409": {$ref: "#/components/responses/ChangeRefused"}
        "413": {$ref: "#/components/responses/TooLarge"}
        default: {$ref: "#/components/responses/Retryable"}

  /v1/backup:
    get:
      operationId: planBackup
      tags: [backup]
      summary: Retain a snapshot, and list what a backup must copy
      parameters:
        - name: Ledger-Max-Cluster-Version
          in: header
          description: The highest cluster version that the caller reads. A cluster at a higher one refuses the request.
          schema: {type: integer, minimum: 1, maximum: 255, default: 1}
        - name: Ledger-Snapshot
          in: header
          required: true
          description: Which retained snapshot point the plan offers. `any` is the newest, or else the newest flush point.
          schema: {type: string, enum: [newest, oldest, any]}
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: The plan.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/BackupPlan"}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/PermissionDenied"}
        default: {$ref: "#/components/responses/Retryable"}

  /v1/backup/records:
    get:
      operationId: getBackupRecords
      tags: [backup]
      summary: Read at least one frame of the ledger
      parameters:
        - {name: from, in: query, required: true, description: The first version., schema: {type: integer, format: int64, minimum: 1}}
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200": {$ref: "#/components/responses/BackupPage"}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/PermissionDenied"}
        default: {$ref: "#/components/responses/Retryable"}

  /v1/backup/files/{id}:
    get:
      operationId: getBackupFile
      tags: [backup]
      summary: Read a part of a file of the retained snapshot
      description: Any node answers. 404 once the snapshot is no longer retained.
      parameters:
        - {name: id, in: path, required: true, description: "The plan's `lease_id`, a dot, and the index in `snapshot.files`.", schema: {type: string}}
        - {name: offset, in: query, description: In bytes., schema: {type: integer, format: int64, minimum: 0, default: 0}}
      responses:
        "200": {$ref: "#/components/responses/BackupPage"}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/PermissionDenied"}
        "404": {$ref: "#/components/responses/NotFound"}
        default: {$ref: "#/components/responses/Retryable"}

  /v1/backup/statements/{id}:
    get:
      operationId: getBackupStatement
      tags: [backup]
      summary: Have the voters sign the state of a plan's snapshot
      description: >-
        Each voter reads its whole state, which can take long. Send the first request directly after the plan, and repeat it,
        on any node, until `statement` is not empty. The voters stop 30 s after the last request.
      parameters:
        - {name: id, in: path, required: true, description: "The plan's `snapshot.node_id`, a dot, and `snapshot.manifest.log_index`.", schema: {type: string, pattern: "^[0-9]+\\.[0-9]+$"}}
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: The signed state statement, or an empty string while the voters compute it.
          content:
            application/json:
              schema:
                type: object
                required: [statement]
                additionalProperties: false
                properties:
                  statement: {type: string}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/PermissionDenied"}
        default: {$ref: "#/components/responses/Retryable"}

  /v1/backup/completions/{version}:
    put:
      operationId: completeBackup
      tags: [backup]
      summary: Record the time of a verified backup on every node
      parameters:
        - {name: version, in: path, required: true, description: The last version that the backup restores., schema: {type: integer, format: int64, minimum: 1}}
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: The recorded backup.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/BackupStatus"}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/PermissionDenied"}
        default: {$ref: "#/components/responses/Retryable"}

  /v1/backup/position:
    parameters:
      - $ref: "#/components/parameters/Timeout"
    get:
      operationId: getBackupPosition
      tags: [backup]
      summary: Read the end of the ledger
      description: It is linearizable. A standby measures its lag with it.
      parameters:
        - {name: barrier, in: query, description: "`true` adds `time`, which no later record precedes, in the unit of a record's time.", schema: {type: boolean}}
      responses:
        "200":
          description: The last committed record, the tree root there, and whether the cluster is fenced.
          content:
            application/json:
              schema: {type: object, required: [transaction_id, root, fenced], properties: {transaction_id: {$ref: "#/components/schemas/TransactionID"}, root: {$ref: "#/components/schemas/Hash"}, fenced: {type: boolean}, time: {type: integer, format: int64}}}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/PermissionDenied"}
        default: {$ref: "#/components/responses/Retryable"}

  /v1/backup/refusals:
    parameters:
      - $ref: "#/components/parameters/Timeout"
    get:
      operationId: getBackupRefusals
      tags: [backup]
      summary: Read the retained refusals, which are not in the ledger
      description: A planned switch copies them. The encoding is internal.
      responses:
        "200": {$ref: "#/components/responses/BackupPage"}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/PermissionDenied"}
        "409": {$ref: "#/components/responses/ChangeRefused"}
        default: {$ref: "#/components/responses/Retryable"}

  /v1/succession:
    get:
      operationId: listStatements
      tags: [succession]
      summary: List the succession statements
      description: A client trusts only their signatures.
      security: []
      responses:
        "200":
          description: The statements that lead to this ledger, and any that leads away from it, oldest first.
          headers:
            Ledger-Standby-Id: {description: "On a node of a standby, the ledger that its promotion would start.", schema: {type: string}}
          content:
            application/json:
              schema: {type: object, required: [statements], properties: {statements: {type: array, items: {type: string}}}}
        default: {$ref: "#/components/responses/Retryable"}
    put:
      operationId: putStatement
      tags: [succession]
      summary: Tell this node of its ledger's successor
      description: The node stops serving clients for good. The statement's signature authorizes the request.
      security: []
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [statement]
              properties: {statement: {type: string}}
      responses:
        "200":
          description: The statements that lead to this ledger, and any that leads away from it, oldest first.
          content:
            application/json:
              schema: {type: object, required: [statements], properties: {statements: {type: array, items: {type: string}}}}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        default: {$ref: "#/components/responses/Retryable"}

  /v1/succession/settings:
    parameters:
      - $ref: "#/components/parameters/Timeout"
    get:
      operationId: getSuccessionSettings
      tags: [succession]
      summary: Read the succession key and the standbys' addresses
      description: Needs `admin` on the empty prefix. It is linearizable.
      responses:
        "200":
          description: The settings and the fence.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/SuccessionState"}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/PermissionDenied"}
        default: {$ref: "#/components/responses/Retryable"}
    put:
      operationId: changeSuccessionSettings
      tags: [succession]
      summary: Change the succession key or the standbys' addresses
      description: Needs `admin` on the empty prefix, and cluster version 3. It may be repeated after any failure.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                public_key: {type: string, description: An Ed25519 key in base64.}
                add_standby_addresses: {type: array, items: {type: string}}
                remove_standby_addresses: {type: array, items: {type: string}}
                standby_ledger_id: {type: string, description: "The ledger that the standby at the added addresses would start. The cluster refuses the requests that name it."}
                base_version: {type: integer, format: int64, description: "The `settings_version` that the sender has read. With another one, a request that would change anything is refused."}
      responses:
        "200":
          description: The settings and the fence.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/SuccessionState"}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/PermissionDenied"}
        "409": {$ref: "#/components/responses/ChangeRefused"}
        default: {$ref: "#/components/responses/Retryable"}

  /v1/succession/fence:
    parameters:
      - $ref: "#/components/parameters/Timeout"
    put:
      operationId: setFence
      tags: [succession]
      summary: Set or lift the fence of a planned switch, or make it final
      description: Needs `admin` on the empty prefix. A fenced cluster answers clients with 503. It may be repeated after any failure.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [successor_id, fenced]
              properties:
                successor_id: {type: string}
                fenced: {type: boolean}
                final_version: {type: integer, format: int64, description: "With `fenced`, makes the fence final. Refused unless the fence has been in force since this version."}
                standby_stopped: {type: boolean, description: "Confirms that the successor never runs. Only this lifts a final fence."}
                base_version: {type: integer, format: int64, description: "The `fence_version` that the sender has read. With another one, a request that would change the fence is refused. With this one, a request to lift the fence advances it even if none is set."}
      responses:
        "200":
          description: The settings and the fence.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/SuccessionState"}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/PermissionDenied"}
        "409": {$ref: "#/components/responses/ChangeRefused"}
        default: {$ref: "#/components/responses/Retryable"}

  /v1/promotion/steps/{step}:
    put:
      operationId: executePromotionStep
      tags: [succession]
      summary: Run one step of a promotion on a standby node
      description: Only `ledgerkv standby` of the same release sends it, and its bodies are internal. A member answers 404, apart from the `query` for the promotion that made it one.
      security: []
      parameters:
        - {name: step, in: path, required: true, schema: {type: string, enum: [query, inspect, promise, hold, prepare, commit, resume]}}
        - {name: Ledger-Promotion-Proof, in: header, required: true, description: "The succession key's signature of the new ledger's ID. Any other value gives 403.", schema: {type: string}}
        - $ref: "#/components/parameters/Timeout"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
      responses:
        "200":
          description: The node's state.
          content:
            application/json:
              schema: {type: object}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/ChangeRefused"}
        default: {$ref: "#/components/responses/Retryable"}

  /v1/promotion/records:
    get:
      operationId: getPromotionRecords
      tags: [succession]
      summary: Read a standby node's frames
      description: A node that is behind at a promotion sends it. A member answers 404.
      security: []
      parameters:
        - {name: from, in: query, required: true, description: The first version., schema: {type: integer, format: int64, minimum: 1}}
        - {name: Ledger-Promotion-Proof, in: header, required: true, description: "The succession key's signature of the new ledger's ID. Any other value gives 403.", schema: {type: string}}
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200": {$ref: "#/components/responses/BackupPage"}
        "404": {$ref: "#/components/responses/NotFound"}
        default: {$ref: "#/components/responses/Retryable"}

  /v1/status:
    get:
      operationId: getStatus
      tags: [node]
      summary: Get this node's role, position and view of the members
      parameters:
        - name: root_at
          in: query
          description: "`committed` or a version. Adds the Merkle root of this node's own ledger, if it has that version."
          schema: {type: string, pattern: "^(committed|[1-9][0-9]*)$"}
      responses:
        "200":
          description: The status.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/NodeStatus"}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        default: {$ref: "#/components/responses/Retryable"}

  /healthz:
    get:
      operationId: checkHealth
      tags: [node]
      summary: Check that the process is up
      security: []
      responses:
        "200": {$ref: "#/components/responses/Probe"}
        default: {$ref: "#/components/responses/Retryable"}

  /readyz:
    get:
      operationId: checkReadiness
      tags: [node]
      summary: Check that the node can serve reads and writes
      description: Otherwise 503, with the reason in the message.
      security: []
      responses:
        "200": {$ref: "#/components/responses/Probe"}
        default: {$ref: "#/components/responses/Retryable"}

  /v1/profiles/{kind}:
    get:
      operationId: getProfile
      tags: [node]
      summary: Record a profile of this node's process
      description: It needs `admin` on every key. A node records one profile at a time.
      parameters:
        - {name: kind, in: path, required: true, schema: {type: string, enum: [cpu, heap, goroutine, trace]}}
        - {name: seconds, in: query, description: "The duration of `cpu`, of `trace`, and of a process's first `heap`.", schema: {type: integer, minimum: 1, maximum: 60, default: 10}}
      responses:
        "200":
          description: The input of `go tool pprof`, or of `go tool trace`.
          content:
            application/octet-stream:
              schema: {type: string, format: binary}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/PermissionDenied"}
        default: {$ref: "#/components/responses/Retryable"}

  /metrics:
    get:
      operationId: getMetrics
      tags: [node]
      summary: Get this node's metrics
      responses:
        "200":
          description: The Prometheus text format.
          content:
            text/plain:
              schema: {type: string}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        default: {$ref: "#/components/responses/Retryable"}

components:
  securitySchemes:
    bearerToken:
      type: http
      scheme: bearer
      description: From `ledgerkv principal add`. It takes precedence over a certificate.
    clientCertificate:
      type: mutualTLS
      description: A certificate that a principal names by its SHA-256 or its common name.

  parameters:
    Key:
      name: key
      in: path
      required: true
      description: Percent-encoded; `/` may stay literal. Paths are not normalized.
      schema: {$ref: "#/components/schemas/Key"}
    TransactionID:
      name: id
      in: path
      required: true
      schema: {$ref: "#/components/schemas/TransactionID"}
    Timeout:
      name: timeout
      in: query
      description: Bounds the wait, as in `2s` or `300ms`. More than 60s counts as 60s.
      schema: {type: string, default: 10s}
    Wait:
      name: wait
      in: query
      description: "`accepted` needs a request ID, and returns 202 once the transaction is in the leader's log."
      schema: {type: string, enum: [committed, accepted], default: committed}
    Consistency:
      name: consistency
      in: query
      description: With `session`, the node answers alone once it has committed through `min_transaction_id`.
      schema: {type: string, enum: [linearizable, session], default: linearizable}
    MinTransactionID:
      name: min_transaction_id
      in: query
      description: The highest committed ID or `read_at` that the client has seen. Required with `session`, and refused without. A time stands for the last record at or before it.
      schema: {$ref: "#/components/schemas/IDOrTime"}
    Prefix:
      name: prefix
      in: query
      description: Only keys that begin with this. The default is every key.
      schema: {type: string, maxLength: 1024}
      example: container/
    AsOf:
      name: as_of
      in: query
      description: Read the state after this committed transaction, such as the `read_at` of an earlier response. A time stands for the last record at or before it.
      schema: {$ref: "#/components/schemas/IDOrTime"}
    StartAfter:
      name: start_after
      in: query
      description: While `has_more` is true, pass the previous page's `next_start_after` if it has one, and otherwise its last key or name.
      schema: {type: string, maxLength: 1024}
    Limit:
      name: limit
      in: query
      description: The most items of a page. A page also ends at 16 MiB, or earlier if memory is scarce.
      schema: {type: integer, minimum: 1, maximum: 10000, default: 100}
    IfMatch:
      name: If-Match
      in: header
      description: The ID of the key's last write, quoted or bare, or `*` for any. A mismatch gives 409, not 412.
      schema: {type: string}
      example: '"3.1052"'
    IfNoneMatch:
      name: If-None-Match
      in: header
      description: The key must not exist.
      schema: {type: string, enum: ["*"]}
    ClientID:
      name: Ledger-Client-Id
      in: header
      description: |
        The `client_id` of the request ID. One that contains `~t` and a Unix time of ten digits is forgotten 30 days after that
        time, once it is inactive. All its requests then get `request_expired`.
      schema: {type: string, minLength: 1, maxLength: 128}
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: |
        Identifies the request in place of a request ID. For at least 24 hours, a retry of the same principal gets the first
        outcome, and a request with other content gets 422 `request_conflict`. It may be quoted.
      schema: {type: string, minLength: 1, maxLength: 257}
    RequestNumber:
      name: Ledger-Request-Number
      in: header
      description: The `request_number` of the request ID.
      schema: {type: integer, format: int64, minimum: 1}

  responses:
    Committed:
      description: Committed, which means fsynced on a majority.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/TransactionStatus"}
          example: {transaction_id: "3.1052", status: committed}
    Accepted:
      description: In the leader's log. Poll the ID's status; if it becomes `invalid`, send the request again to learn its outcome.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/TransactionStatus"}
          example: {transaction_id: "3.1052", status: pending}
    Principal:
      description: The principal.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Principal"}
    MemberList:
      description: The members.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/MemberList"}
    RejoinPlan:
      description: The voters.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/RejoinPlan"}
    BackupPage:
      description: At most 1 MiB, unless it is one larger record.
      content:
        application/octet-stream:
          schema: {type: string, format: binary}
    Probe:
      description: The check passed.
      content:
        application/json:
          schema:
            type: object
            required: [status]
            properties:
              status: {type: string, enum: [ok, ready]}
    InvalidRequest:
      description: "`invalid_request`. The message names the field. No request number is used."
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error"}
          example: {error: {code: invalid_request, message: 'unknown field "conditons"'}, outcome: refused}
    Unauthenticated:
      description: "`unauthenticated`. The credential is missing, unknown or revoked."
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error"}
    PermissionDenied:
      description: "`permission_denied`. The principal lacks a right, or a web page caused the request."
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error"}
    NotFound:
      description: "`not_found`. For a key, the body also has `read_at`."
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error"}
    ConditionFailed:
      description: "`condition_failed`, `not_an_integer`, `integer_overflow`, `out_of_bounds`, `already_exists`, `rule_violated` or `request_superseded`. Nothing was written, and with a request ID no delayed copy commits either. If a condition or a write refused the request, the body also has `read_at`, which includes the state that refused it, unless the node could not read that in time. `out_of_order` means that the request in `after` is not decided. `upgrade_required` needs a newer cluster version or client, and was not submitted."
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error"}
          example: {error: {code: condition_failed, message: condition 0 does not hold, condition_index: 0}, outcome: refused}
    TransactionInvalid:
      description: "`transaction_invalid`. A transaction ID of the request can never commit. Or `time_uncertain`: its time is within the wide error bound of a record, or in a period that a jump of the clocks has spoiled."
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error"}
    PrincipalConflict:
      description: "`principal_conflict`. The principal has another version, a credential belongs to another principal, or no admin would remain."
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error"}
    ChangeRefused:
      description: "`change_refused`. The message gives the reason, such as that the majority would be lost."
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error"}
    HistoryUnavailable:
      description: "`history_unavailable`. The answer needs records that the restore which created this ledger did not have. No node has them."
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error"}
    RequestExpired:
      description: |
        `request_expired`: the first outcome of this request ID is no longer retained. It was not executed again.
        `ledger_restored`: the ledger was restored, and the request has no effect here. Decide again, and send a new request. A chosen `client_id` needs `first_ledger`, or the tag that the message names.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error"}
    TooLarge:
      description: "`too_large`. The message names the limit. No request number is used."
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error"}
    RequestConflict:
      description: "`request_conflict`. This request ID was used for a transaction with other content."
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error"}
    Retryable:
      description: |
        Any other error. After `request_timeout` (408), `wrong_ledger` (421), `overloaded` (429), `internal` (500),
        `unavailable` or `quorum_lost` (503) and `timeout` (504), send the same request again to any node.
      headers:
        Retry-After:
          description: Seconds, with 429 and 503. Another node may be tried at once.
          schema: {type: integer}
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error"}
          example: {error: {code: timeout, message: the transaction was not decided within the timeout}, outcome: unknown}

  schemas:
    Key: {type: string, minLength: 1, maxLength: 1024, description: At most 1 KiB of UTF-8., examples: [container/MSCU1234566]}
    Value: {type: string, description: A value of at most 1 MiB that is valid UTF-8.}
    Base64: {type: string, contentEncoding: base64, pattern: "^[A-Za-z0-9+/]*={0,2}$", description: "Bytes in the standard alphabet, padded."}
    Hash: {type: string, pattern: "^[0-9a-f]{64}$", description: SHA-256 in hexadecimal.}
    Version: {type: integer, format: int64, minimum: 0, description: "A ledger version, which is also a tree size."}
    TransactionID: {type: string, pattern: '^[0-9]+\.[0-9]+$', description: "`term.sequence`. The sequence is the ledger version.", examples: ["3.1052"]}

    Transaction:
      type: object
      description: At most 1,000 conditions plus writes, and 4 MiB of keys and values. No key may be written twice.
      additionalProperties: false
      required: [writes]
      dependentRequired: {client_id: [request_number], session: [request_number], after: [request_number], first_ledger: [request_number]}
      properties:
        client_id: {type: string, minLength: 1, maxLength: 128, description: "With `session`, a public label of at most 94 bytes. Otherwise a chosen ID, which is scoped to the principal."}
        session: {type: string, minLength: 22, maxLength: 128, description: "A random secret, such as a UUID. With `request_number` it is the request ID under every principal."}
        request_number:
          description: Needs `session` or `client_id`, and increases per client. Gaps and up to 1,024 in flight are allowed.
          oneOf: [{type: integer, format: int64, minimum: 1}, {$ref: "#/components/schemas/ExactNumber"}]
        after:
          description: Makes the request ordered. It is the number of the request that must be decided first, or 0.
          oneOf: [{type: integer, format: int64, minimum: 0}, {$ref: "#/components/schemas/ExactNumber"}]
        legacy_outbox: {type: boolean, description: "States that an outbox of release 0.2.0 appended the request. It needs `first_ledger`."}
        first_ledger: {type: string, pattern: '^[0-9a-f]{8}([0-9a-f]{24})?$', description: "The ID of the ledger to which the request was first sent, or its first eight digits."}
        conditions: {type: array, maxItems: 999, items: {$ref: "#/components/schemas/Condition"}}
        writes: {type: array, minItems: 1, maxItems: 1000, items: {$ref: "#/components/schemas/Write"}}
      examples:
        - client_id: gate-17
          request_number: 42
          conditions:
            - {key: container/MSCU1234566, value: held by A}
            - {key: event/MSCU1234566/42, exists: false}
          writes:
            - {key: container/MSCU1234566, value: held by B}
            - {key: event/MSCU1234566/42, value: A to B}
            - {key: hold/MSCU1234566, delete: true}
    Condition:
      type: object
      description: >-
        `key` and exactly one of `value`, `value_base64`, `transaction_id` (of the key's last write) and `exists`.
        Or `prefix` and `exists`, which states whether any key begins with the prefix, and needs cluster version 3.
      additionalProperties: false
      oneOf: [{required: [key]}, {required: [prefix, exists]}]
      minProperties: 2
      maxProperties: 2
      properties:
        key: {$ref: "#/components/schemas/Key"}
        value: {$ref: "#/components/schemas/Value"}
        value_base64: {$ref: "#/components/schemas/Base64"}
        transaction_id: {$ref: "#/components/schemas/TransactionID"}
        exists: {type: boolean}
        prefix: {$ref: "#/components/schemas/Key"}
    RuleSet:
      type: object
      description: "`transaction_id` wrote the rules. In a request it is the version to replace. It is absent if the ledger has never had rules."
      required: [rules]
      properties:
        transaction_id: {$ref: "#/components/schemas/TransactionID"}
        rules:
          type: array
          maxItems: 32
          items:
            type: object
            description: Refuses a write of a key that matches `write` while a key exists under `requires_absent`.
            required: [name, write, requires_absent]
            properties:
              name: {type: string, pattern: '^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$'}
              write: {type: string, maxLength: 256, description: "A prefix and then `{id}`, which stands for the rest of the key up to its next slash."}
              requires_absent: {type: string, maxLength: 256, description: "A prefix with `{id}/` that ends in a slash."}
    Integer:
      description: A signed 64-bit integer, as a number or as a decimal string.
      oneOf: [{type: integer, format: int64}, {type: string, pattern: '^(0|-?[1-9][0-9]*)$'}]
    IDOrTime:
      type: string
      description: A transaction ID, or an RFC 3339 time with a zone. A time more than 1 s in the future is `invalid_request`.
      examples: ["3.1052", "2027-01-15T09:30:00Z"]
    Write:
      type: object
      description: "`add` adds to the key's decimal integer, or to 0 if the key does not exist. `min` and `max` are inclusive bounds of the sum."
      additionalProperties: false
      required: [key]
      oneOf: [{required: [value]}, {required: [value_base64]}, {required: [delete]}, {required: [add]}]
      dependentRequired: {min: [add], max: [add]}
      properties:
        key: {$ref: "#/components/schemas/Key"}
        value: {$ref: "#/components/schemas/Value"}
        value_base64: {$ref: "#/components/schemas/Base64"}
        delete: {type: boolean, enum: [true]}
        add: {$ref: "#/components/schemas/Integer"}
        min: {$ref: "#/components/schemas/Integer"}
        max: {$ref: "#/components/schemas/Integer"}
    TransactionStatus:
      type: object
      required: [transaction_id, status]
      properties:
        transaction_id: {$ref: "#/components/schemas/TransactionID"}
        status:
          type: string
          enum: [committed, invalid, pending, unknown]
          description: "`committed` and `invalid` are final. `invalid` describes the ID only, and not the request."
        sums:
          type: object
          description: The new value of each key with `add`, in the answer to a committed write.
          additionalProperties: {type: string, pattern: '^(0|-?[1-9][0-9]*)$'}

    ExactNumber: {type: string, pattern: '^[0-9]+$', description: "An unsigned 64-bit integer as text, which no JSON parser rounds."}

    Error:
      type: object
      required: [error]
      properties:
        error:
          type: object
          required: [code, message]
          properties:
            code:
              type: string
              enum: [condition_failed, not_an_integer, integer_overflow, out_of_bounds, already_exists, rule_violated, rules_conflict, retention_conflict, confirmation_required, upgrade_required, invalid_request, too_large, overloaded, unavailable, unauthenticated, permission_denied,
                principal_conflict, change_refused, request_conflict, transaction_invalid, not_found, method_not_allowed,
                request_timeout, timeout, quorum_lost, request_expired, request_superseded, out_of_order, ledger_restored, history_unavailable, time_uncertain, wrong_ledger, internal]
            message: {type: string}
            part:
              type: string
              enum: [http, query, header, syntax, content]
              description: With `invalid_request` and `too_large`, what was rejected. Only `content` judges every attempt, since a proxy may have altered the rest.
            principal: {type: string, description: "If the header `Ledger-Principal` was wrong, the principal of the credential."}
            transaction_id: {$ref: "#/components/schemas/TransactionID"}
            statement: {type: string, description: "With `wrong_ledger` from a node whose ledger has a successor, the signed statement that names it."}
            retry_after_ms: {type: integer, format: int64, description: "With `overloaded`, the time until the principal's rate limit admits the request."}
            last_request_number: {$ref: "#/components/schemas/ExactNumber"}
            write_index: {type: integer, description: "The first write that refused the transaction: by its `add`, by the right `create`, or by a rule."}
            failures:
              type: array
              description: >-
                From cluster version 3 on, with `condition_failed`, `already_exists` and `rule_violated`: the failed checks from the first on,
                with the committed state that refused them. It is absent if the node could not read that state in time.
              items:
                type: object
                required: [index]
                properties:
                  index: {type: integer, minimum: 0, description: "That of the condition for `condition_failed`, and otherwise that of the write."}
                  rule: {type: string}
                  prefix: {type: string, description: "For a rule or a condition on a prefix. `key` is then the first key under it."}
                  key: {$ref: "#/components/schemas/Key"}
                  value: {$ref: "#/components/schemas/Value"}
                  value_base64: {$ref: "#/components/schemas/Base64"}
                  value_omitted: {type: boolean, description: The value exceeds a size limit.}
                  transaction_id: {$ref: "#/components/schemas/TransactionID"}
            failures_complete: {type: boolean, description: "Whether `failures` has every failed check."}
            condition_index: {type: integer, minimum: 0, description: "With `condition_failed`, the first condition that does not hold."}
        outcome:
          type: string
          enum: [refused, not_submitted, unknown]
          description: |
            Present on writes, and on requests too malformed to classify.
            - `refused` (`condition_failed`, `request_superseded`, `invalid_request`, `too_large`): final; the request never commits, unless `part` shows that only this attempt was judged.
            - `unknown` (`timeout`, `quorum_lost`, `request_expired`, `out_of_order`, `ledger_restored`, `internal`, and `upgrade_required` for an `Idempotency-Key`): it may have committed, or may yet.
            - `not_submitted` (every other code): this attempt entered no log, but an earlier attempt may have.
        read_at: {$ref: "#/components/schemas/TransactionID"}

    Item:
      type: object
      description: Has `value` if the bytes are valid UTF-8, and otherwise `value_base64`; with `keys_only`, neither. `transaction_id` is that of the last write.
      required: [key, transaction_id]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        value: {$ref: "#/components/schemas/Value"}
        value_base64: {$ref: "#/components/schemas/Base64"}
        transaction_id: {$ref: "#/components/schemas/TransactionID"}
    KeyValue:
      type: object
      description: An Item, and the ID of the version that was read.
      required: [key, transaction_id, read_at]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        value: {$ref: "#/components/schemas/Value"}
        value_base64: {$ref: "#/components/schemas/Base64"}
        transaction_id: {$ref: "#/components/schemas/TransactionID"}
        read_at: {$ref: "#/components/schemas/TransactionID"}
      examples:
        - {key: container/MSCU1234566, value: held by B, transaction_id: "3.1052", read_at: "3.1060"}
    ScanPage:
      type: object
      required: [items, has_more, read_at]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/Item"}}
        count: {type: integer, description: "With `count_only`, the number of keys in this page. `items` is then empty."}
        has_more: {type: boolean}
        next_start_after:
          type: string
          description: The `start_after` of the next page. Present with `as_of` or `count_only` while `has_more` is true. A page with `as_of` may be short or empty.
        read_at: {$ref: "#/components/schemas/TransactionID"}

    HistoryPage:
      type: object
      required: [key, items, has_more, read_at]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        items: {type: array, items: {$ref: "#/components/schemas/HistoryItem"}}
        has_more: {type: boolean}
        incomplete:
          type: string
          description: |
            Present if the key's writes before the last item may be missing from a restored ledger, and says why.
            With `has_more`, such writes exist, and the next page is `history_unavailable`.
        read_at: {$ref: "#/components/schemas/TransactionID"}
    HistoryItem:
      type: object
      description: Has one of `value`, `value_base64` and `delete`.
      required: [transaction_id, time, principal, request_number]
      properties:
        transaction_id: {$ref: "#/components/schemas/TransactionID"}
        time: {type: string, format: date-time, description: At most 250 ms ahead of the true time.}
        time_bound_ms: {type: integer, format: int64, description: How much later the true time can have been; usually 250. Absent before cluster version 3.}
        principal: {type: string, description: Empty in a cluster without authentication.}
        client_id: {type: string, description: Empty without a request ID.}
        client_id_base64: {$ref: "#/components/schemas/Base64"}
        request_number: {type: integer, format: int64, description: 0 without a request ID. JavaScript rounds it above 2^53.}
        request_number_string: {$ref: "#/components/schemas/ExactNumber"}
        value: {$ref: "#/components/schemas/Value"}
        value_base64: {$ref: "#/components/schemas/Base64"}
        delete: {type: boolean, enum: [true]}
      examples:
        - {transaction_id: "3.1052", time: "2027-01-15T08:05:00.000412Z", principal: clerk-4, client_id: gate-17, request_number: 42, value: held by B}
    TransactionEvent:
      type: object
      description: A transaction, with only its writes under the prefix. The other fields are those of a HistoryItem.
      required: [transaction_id, time, principal, request_number, writes]
      properties:
        transaction_id: {$ref: "#/components/schemas/TransactionID"}
        time: {type: string, format: date-time}
        time_bound_ms: {type: integer, format: int64}
        principal: {type: string}
        client_id: {type: string}
        client_id_base64: {$ref: "#/components/schemas/Base64"}
        request_number: {type: integer, format: int64}
        request_number_string: {$ref: "#/components/schemas/ExactNumber"}
        writes: {type: array, items: {$ref: "#/components/schemas/Write"}}
    ProgressEvent:
      type: object
      required: [transaction_id]
      maxProperties: 1
      properties:
        transaction_id: {$ref: "#/components/schemas/TransactionID"}

    Checkpoint:
      type: object
      required: [version, root, note]
      properties:
        version: {$ref: "#/components/schemas/Version"}
        root: {$ref: "#/components/schemas/Hash"}
        note: {type: string, description: The signed note.}
    Receipt:
      type: object
      externalDocs: {url: "ledger-format.md#receipts"}
      required: [format_version, transaction_id, record, inclusion_proof, checkpoint]
      properties:
        format_version: {type: integer, enum: [1]}
        transaction_id: {$ref: "#/components/schemas/TransactionID"}
        record: {$ref: "#/components/schemas/Base64"}
        inclusion_proof: {type: array, description: The RFC 6962 audit path., items: {$ref: "#/components/schemas/Base64"}}
        checkpoint: {type: string, description: The signed note.}
        chain: {$ref: "#/components/schemas/Chain"}
    ConsistencyProof:
      type: object
      externalDocs: {url: "ledger-format.md#consistency-proofs"}
      required: [format_version, from_version, consistency_proof, checkpoint]
      properties:
        format_version: {type: integer, enum: [1]}
        from_version: {$ref: "#/components/schemas/Version"}
        consistency_proof: {type: array, description: The RFC 6962 proof., items: {$ref: "#/components/schemas/Base64"}}
        checkpoint: {type: string, description: The signed note.}
        chain: {$ref: "#/components/schemas/Chain"}
    Chain:
      type: [array, "null"]
      description: The membership changes that lead from trust.json to the signers of a checkpoint.
      items:
        type: object
        required: [record, checkpoint]
        properties:
          record: {$ref: "#/components/schemas/Base64"}
          checkpoint: {type: string, description: The signed note in which the previous voters name the membership record.}

    Principal:
      type: object
      description: Only `/v1/whoami` gives `read_at`.
      required: [name, grants, credentials, revoked]
      properties:
        name: {type: string}
        grants: {type: array, items: {$ref: "#/components/schemas/Grant"}}
        credentials: {type: array, items: {$ref: "#/components/schemas/Credential"}}
        rate_limit: {$ref: "#/components/schemas/RateLimit"}
        revoked: {type: boolean}
        read_at: {$ref: "#/components/schemas/TransactionID"}
        transaction_id: {$ref: "#/components/schemas/TransactionID"}
    PrincipalChange:
      type: object
      description: To replace a principal, give its current `transaction_id`. A modified Principal is a valid body. Without `rate_limit`, the current limit stays, and an empty object removes it.
      additionalProperties: false
      properties:
        certificates:
          type: array
          description: Newly pinned certificates in DER. The admin of a prefix must send them, and may pin only self-signed ones. They are not stored.
          items: {type: string, format: byte}
        name: {type: string, description: Equal to the name in the path.}
        grants: {type: array, maxItems: 64, items: {$ref: "#/components/schemas/Grant"}}
        credentials: {type: array, maxItems: 8, items: {$ref: "#/components/schemas/Credential"}}
        rate_limit: {$ref: "#/components/schemas/RateLimit"}
        revoked: {type: boolean, enum: [false]}
        transaction_id: {$ref: "#/components/schemas/TransactionID"}
      examples:
        - grants: [{prefix: container/, rights: [read, write]}]
          credentials: [{token_sha256: 2080a5eb577a8590a96ada2b5ac1115657b7573e70bf78cb435f986664f8e2a3}]
    RateLimit:
      type: object
      description: What each node serves the principal before it answers `overloaded`. An absent rate, or 0, is no limit. Needs cluster version 3.
      additionalProperties: false
      properties:
        requests_per_second: {type: integer, minimum: 0}
        bytes_per_second: {type: integer, minimum: 0}
    UsageRow:
      type: object
      description: The counts of a principal are exact. Those of a key are lower bounds, and its name is cut off at 128 bytes.
      required: [name, requests, refusals, bytes]
      properties:
        name: {type: string}
        requests: {type: integer}
        refusals: {type: integer}
        bytes: {type: integer}
    Grant:
      type: object
      description: Rights on the keys that begin with `prefix`. No right implies another.
      additionalProperties: false
      required: [prefix, rights]
      properties:
        prefix: {type: string}
        rights: {type: array, minItems: 1, items: {type: string, enum: [read, write, create, audit, admin]}}
    Credential:
      type: object
      description: Exactly one field. None is a secret.
      additionalProperties: false
      minProperties: 1
      maxProperties: 1
      properties:
        token_sha256: {$ref: "#/components/schemas/Hash"}
        certificate_sha256: {$ref: "#/components/schemas/Hash"}
        common_name: {type: string, description: Matches every client certificate with this common name from the cluster's CA.}

    MemberList:
      type: object
      required: [ledger_id, version, highest_id, leader_id, changing, members]
      properties:
        ledger_id: {type: string}
        version: {$ref: "#/components/schemas/Version"}
        highest_id: {type: integer, format: int64, description: The highest ID that a member ever had.}
        leader_id: {type: integer, format: int64}
        cluster_version: {type: integer, description: The active cluster version.}
        changing: {type: boolean, description: True until every step of every change is complete.}
        first_held_versions:
          type: object
          description: By node ID, the first version that a member may have on its disk. It omits a learner that has copied nothing.
          additionalProperties: {$ref: "#/components/schemas/Version"}
        members:
          type: array
          items:
            type: object
            required: [id, public_key, learner, peer_address, client_address]
            properties:
              id: {type: integer, format: int64}
              public_key: {type: string}
              learner: {type: boolean}
              replaces: {type: integer, format: int64}
              peer_address: {type: string}
              client_address: {type: string}
    LogPosition:
      type: object
      description: An entry of the Raft log. Its index is not a ledger version.
      required: [term, index]
      properties:
        term: {type: integer, format: int64}
        index: {type: integer, format: int64}
    RejoinPlan:
      type: object
      required: [ledger_id, nodes]
      properties:
        ledger_id: {type: string}
        refusal: {type: string, description: Why a confirmation would be refused.}
        nodes:
          type: array
          items:
            type: object
            required: [id, state]
            properties:
              id: {type: integer, format: int64}
              state: {type: string, enum: [unreachable, waiting, confirmed, unconfirmable, disk_lost, joined]}
              error: {type: string, description: Why the node is unreachable or unconfirmable.}
              replica_closed: {type: boolean, description: "The unreachable node has answered, and reopens its replica after a repair."}
              start_id: {type: string, description: Random for each start of the node.}
              term: {type: integer, format: int64}
              log_end: {$ref: "#/components/schemas/LogPosition"}
              committed: {$ref: "#/components/schemas/LogPosition"}
              min_vote: {$ref: "#/components/schemas/LogPosition"}
              min_vote_waivable: {type: boolean, description: "The disk has shown no loss, so a confirmation may drop a `min_vote` that is in no reachable log."}
    BackupPlan:
      type: object
      required: [format_version, genesis, required_version, last_version, snapshot, lease_id]
      properties:
        format_version: {type: integer, enum: [1]}
        genesis: {type: object, description: The content of trust.json; ledger-format.md has its fields.}
        chain: {$ref: "#/components/schemas/Chain"}
        required_version: {$ref: "#/components/schemas/Version"}
        last_version: {$ref: "#/components/schemas/Version"}
        snapshot: {type: object, description: "Its `manifest` and `files`, in the archive's format. Its version is 0 if the node retains none."}
        chunk_header: {type: [string, "null"], contentEncoding: base64}
        lease_id: {type: string}
        cluster_version: {type: integer}
    BackupStatus:
      type: object
      description: The last backup that the command verified.
      required: [version, completed_at]
      properties:
        version: {$ref: "#/components/schemas/Version"}
        completed_at: {type: string, format: date-time}
    SuccessionState:
      type: object
      required: [public_key, standby_addresses, statements, settings_version, fenced_for, fence_version, final_version]
      properties:
        public_key: {type: string, description: Empty if the cluster has no succession key.}
        standby_addresses: {type: array, items: {type: string}}
        standby_ledger_ids: {type: object, additionalProperties: {type: string}, description: "By address, the ledger that the standby would start."}
        former_public_keys: {type: array, items: {type: string}, description: "The keys that were replaced while a standby was registered, oldest first."}
        statements: {type: array, items: {type: string}}
        settings_version: {$ref: "#/components/schemas/Version"}
        fenced_for: {type: string, description: "The intended successor's ledger ID, or empty."}
        fence_version: {$ref: "#/components/schemas/Version"}
        final_version: {type: integer, format: int64, description: "The version that set the fence once that is final, and otherwise 0."}
    NodeStatus:
      type: object
      required: [node_id, role, leader_id, term, rollback_epoch, committed, members, cluster_name, ledger_id, ready, checkpoint_version, checkpoint_root]
      properties:
        node_id: {type: integer, format: int64}
        role: {type: string, enum: [leader, follower, candidate, learner, recovering, removed, standby]}
        leader_id: {type: integer, format: int64, description: 0 if there is none.}
        term: {type: integer, format: int64}
        rollback_epoch: {type: integer, format: int64}
        cluster_version: {type: integer, description: The highest cluster version that this node knows to be active.}
        min_cluster_version: {type: integer, description: The lowest cluster version that a binary must support to run this node.}
        build_version: {type: string, description: The release of the node's binary.}
        max_cluster_version: {type: integer, description: The highest cluster version that the binary supports.}
        upgrade: {type: string, enum: [none, in_progress, finalize_pending, finalizing], description: The state of a rolling upgrade. See upgrading.md.}
        committed: {$ref: "#/components/schemas/TransactionID"}
        members:
          type: array
          items:
            type: object
            required: [id, peer_address, client_address, learner, connected]
            properties:
              id: {type: integer, format: int64}
              peer_address: {type: string}
              client_address: {type: string}
              learner: {type: boolean}
              connected: {type: boolean}
              build_version: {type: string, description: The release of a connected member's binary.}
              max_cluster_version: {type: integer, description: The highest cluster version that a connected member supports.}
        site: {type: string, description: The label in the node's configuration.}
        leader_priority: {type: integer, description: The priority in the node's configuration.}
        replication:
          type: object
          description: The leader's view of its followers. Other nodes omit it.
          required: [spare_voter, failover_stall_seconds]
          properties:
            spare_voter: {type: boolean, description: A majority would remain after the failure of one more voter.}
            failover_stall_seconds: {type: number, description: "How long commits would then wait for a lagging voter, at its present rate."}
            followers:
              type: array
              items:
                type: object
                required: [id, remote, lag_seconds]
                properties:
                  id: {type: integer, format: int64}
                  remote: {type: boolean, description: It is in another site than the leader.}
                  relay_id: {type: integer, format: int64, description: The follower that passes the entries to it.}
                  lag_seconds: {type: number, description: "The time that it needs for the committed entries that it lacks or, while it takes none, the time for which it has not."}
        cluster_name: {type: string}
        ledger_id: {type: string}
        ready: {type: boolean}
        detail: {type: string, description: Why the node is not ready.}
        alarms: {type: array, items: {type: string}, description: "Faults that need an operator, such as a wrong clock."}
        unused_cas: {type: array, items: {type: string}, description: "CAs in the node's ca.crt that could issue a member's certificate, but issued none of the current ones."}
        diverged: {type: boolean, description: "The node has stopped serving because its ledger differs from the cluster's."}
        damaged_chunk_count: {type: integer, description: "Damaged chunks, and runs of missing ones, that wait for a copy."}
        checkpoint_version: {$ref: "#/components/schemas/Version"}
        checkpoint_root: {type: string, description: "The Merkle root of the newest signed checkpoint, in hexadecimal."}
        root_version: {$ref: "#/components/schemas/Version"}
        root: {$ref: "#/components/schemas/Hash"}
        backup: {$ref: "#/components/schemas/BackupStatus"}
        standby:
          type: object
          description: Present on a node of a standby.
          required: [successor_id, base_version, lag_seconds]
          properties:
            successor_id: {type: string, description: The ledger that a promotion starts.}
            base_version: {$ref: "#/components/schemas/Version"}
            lag_seconds: {type: number, description: An upper bound on the age of the oldest write that the node lacks.}
            failure: {type: string, description: Why the node does not read its cluster.}
            unregistered: {type: boolean, description: True if the cluster's succession settings no longer name this node.}
            unreachable_peer_ids: {type: array, items: {type: integer, format: int64}, description: The running nodes of the standby whose peer ports this one does not reach.}
        successor:
          type: object
          description: Present once the node serves no client, because its ledger has a successor.
          required: [predecessor_id, successor_id, last_kept_transaction_id, genesis_hash, addresses]
          properties:
            predecessor_id: {type: string}
            successor_id: {type: string}
            last_kept_transaction_id: {$ref: "#/components/schemas/TransactionID"}
            genesis_hash: {$ref: "#/components/schemas/Hash"}
            addresses: {type: array, items: {type: string}}
        archive:
          type: object
          description: Present on a node with an archive.
          required: [archived_version, pruned_version, snapshot_version, restorable_version, lag_seconds, behind, alarm_count]
          properties:
            archived_version: {$ref: "#/components/schemas/Version"}
            pruned_version: {$ref: "#/components/schemas/Version"}
            snapshot_version: {$ref: "#/components/schemas/Version"}
            restorable_version: {$ref: "#/components/schemas/Version"}
            lag_seconds: {type: number, description: How long the oldest record that the archive lacks has been committed.}
            behind: {type: boolean, description: The lag exceeds the setting max_lag.}
            unreachable: {type: boolean, description: The node has failed to read the location for longer than max_lag.}
            failure: {type: string, description: Why archiving is being retried.}
            alarm_count: {type: integer}
            alarms: {type: array, description: The first objects that differ or are missing., items: {type: string}}
