openapi: 3.0.3
info:
  title: qshard HTTP API
  version: "1"
  description: |
    A record is an opaque byte string under (account, collection, key). Any node answers any request.

    Each path segment is percent-encoded once, so `did:web:localhost%3A1234` travels as
    `did:web:localhost%253A1234`. Names are case-sensitive, non-empty UTF-8 without control characters,
    and not `.` or `..`.

    Any request may repeat its escaped path in the header `Qshard-Path`, and gets 400 if the two differ. Through a
    proxy, the caller or the proxy must set it.

    A failed write was not applied, unless the code is `outcome_unknown`. Then repeat it with the same
    `Idempotency-Key`.

    The reply to each data request has a `Server-Timing` header, with the milliseconds that it spent in
    `queue`, in `replication`, waiting for the `bucket`, and in `total`.
  license:
    name: Apache-2.0
servers:
  - url: http://127.0.0.1:7401
    description: The first node of `qshard dev`.
security:
  - token: []
  - {}
tags:
  - name: data
  - name: cluster
paths:
  /v1/accounts/{account}/records/{collection}/{key}:
    parameters:
      - $ref: "#/components/parameters/Account"
      - $ref: "#/components/parameters/Collection"
      - $ref: "#/components/parameters/Key"
      - $ref: "#/components/parameters/Timeout"
    put:
      operationId: putRecord
      tags: [data]
      summary: Store a record
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IfNoneMatch"
        - {name: expires_in, in: query, description: Delete the record after this duration., schema: {type: string, example: 24h}}
      requestBody:
        description: The value, from 0 bytes to 1 MiB. The Content-Type is ignored.
        content:
          application/octet-stream:
            schema: {type: string, format: binary}
      responses:
        "200": {$ref: "#/components/responses/Revision"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: getRecord
      tags: [data]
      summary: Read a record
      parameters:
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/KnownRevisions"
        - $ref: "#/components/parameters/AllowStale"
      responses:
        "200":
          description: The value.
          headers:
            Qshard-Expires-At: {description: Present if the record expires., schema: {type: string, format: date-time}}
            ETag: {$ref: "#/components/headers/ETag"}
          content:
            application/octet-stream:
              schema: {type: string, format: binary}
        "304": {$ref: "#/components/responses/NotModified"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteRecord
      tags: [data]
      summary: Delete a record, which may be absent
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IfNoneMatch"
      responses:
        "200": {$ref: "#/components/responses/Revision"}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{account}/records/{collection}:
    get:
      operationId: listRecords
      tags: [data]
      summary: List a collection in bytewise key order
      parameters:
        - $ref: "#/components/parameters/Account"
        - $ref: "#/components/parameters/Collection"
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/Cursor"
        - name: reverse
          in: query
          description: List in descending order.
          schema: {type: boolean, default: false}
        - {name: start, in: query, description: "The lowest key to list, in either direction.", schema: {type: string}}
        - {name: end, in: query, description: "The lowest key not to list, in either direction.", schema: {type: string}}
        - {name: prefix, in: query, description: List only the keys that begin with this., schema: {type: string}}
        - {name: keys_only, in: query, description: Leave out the values., schema: {type: boolean, default: false}}
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/AllowStale"
      responses:
        "200":
          description: One page, cut at 4 MiB. An absent account or collection gives an empty page.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/RecordPage"}
        default: {$ref: "#/components/responses/Error"}
  /v1/reads:
    post:
      operationId: readMany
      tags: [data]
      summary: Run gets and lists of any accounts concurrently
      parameters:
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/AllowStale"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [reads]
              properties:
                reads: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/Read"}}
                atomic:
                  type: boolean
                  description: >-
                    The reads of each account see one revision. Those that are well-formed fail together, unless with
                    not_found.
      responses:
        "200":
          description: A result for each read, in order. Each is linearizable by itself, and fails by itself.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [results]
                properties:
                  results:
                    type: array
                    items:
                      oneOf:
                        - $ref: "#/components/schemas/Record"
                        - $ref: "#/components/schemas/RecordPage"
                        - $ref: "#/components/schemas/Error"
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{account}/writes:
    post:
      operationId: applyBatch
      tags: [data]
      summary: Apply operations atomically
      parameters:
        - $ref: "#/components/parameters/Account"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/Timeout"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Batch"}
      responses:
        "200":
          description: The write is saved. A repeat with its Idempotency-Key gets the same reply.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/BatchResult"}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{account}:
    parameters:
      - $ref: "#/components/parameters/Account"
      - $ref: "#/components/parameters/Timeout"
    get:
      operationId: getAccount
      tags: [data]
      summary: Read the revision of an account's last write, or wait for a later one
      parameters:
        - name: after
          in: query
          description: First wait until the account has a later revision. If it has none in time, the reply has the present one.
          schema: {$ref: "#/components/schemas/Revision"}
        - name: wait
          in: query
          description: The longest wait, which is 30s with after and capped at 1m. Without after, wait until the account exists.
          schema: {type: string, example: 30s}
        - $ref: "#/components/parameters/AllowStale"
      responses:
        "200": {$ref: "#/components/responses/Revision"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteAccount
      tags: [data]
      summary: Delete all records of an account
      parameters:
        - name: Qshard-Path
          in: header
          description: The escaped path. Required, except on a loopback node without credentials.
          schema: {type: string}
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/IfMatch"
      responses:
        "200": {$ref: "#/components/responses/Revision"}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{account}/collections:
    get:
      operationId: listCollections
      tags: [data]
      summary: List an account's non-empty collections
      parameters:
        - $ref: "#/components/parameters/Account"
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/AllowStale"
      responses:
        "200":
          description: All names, in bytewise order.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [collections]
                properties:
                  collections: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{account}/export:
    get:
      operationId: exportAccount
      tags: [data]
      summary: Export an account at one revision
      parameters:
        - $ref: "#/components/parameters/Account"
        - name: at
          in: query
          description: |
            Export the state at this time, within the history's retention. The default is now.
            An account that had no records then, or was deleted since, gives 404.
          schema: {type: string, format: date-time}
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/KnownRevisions"
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/AllowStale"
      responses:
        "200":
          description: |
            One line for each record, with `account`, `collection`, `key`, and `value` or `value_base64`.
            If the export fails midway, the last line is an Error and the connection is aborted.
          headers:
            ETag:
              description: The account's revision, in double quotes. An export of a past time may lack it if the account has changed since.
              schema: {type: string}
          content:
            application/x-ndjson:
              schema: {type: string}
        "304": {$ref: "#/components/responses/NotModified"}
        default: {$ref: "#/components/responses/Error"}
  /v1/changes:
    post:
      operationId: readChanges
      tags: [data]
      summary: Read the change stream
      description: |
        A consumer that stores each reply's cursor with its results gets every durable write exactly once,
        in each account's order. Of a deleted account only the deletion remains.
      parameters:
        - $ref: "#/components/parameters/Timeout"
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                cursor: {type: string, description: From an earlier reply of any node. The changes follow it.}
                since: {type: string, format: date-time, description: "Without a cursor, the time to start from. The default is now."}
                partition: {type: integer, minimum: 0, description: One of partition_count disjoint sets of accounts.}
                partition_count: {type: integer, minimum: 1, description: At most the number of shards. The cursor remembers both.}
                collections: {type: array, items: {type: string}, minItems: 1, maxItems: 64, description: "Keeps only the operations in these. Account deletions and losses pass. The cursor remembers it."}
                account_prefix: {type: string, description: "Keeps only the accounts that begin with it. Losses pass. The cursor remembers it."}
                losses_only: {type: boolean, description: "Replaces both filters by one that only losses pass. Any token that reads or writes may use it."}
                limit: {type: integer, minimum: 1, maximum: 10000, description: "The most changes in the reply: 1,000 by default."}
                wait: {type: string, description: "How long to wait for a first change, as a Go duration. More than 1m counts as 1m."}
      responses:
        "200":
          description: One page, cut at 4 MiB.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [changes, cursor, has_more, stalled_shard_count]
                properties:
                  changes: {type: array, items: {$ref: "#/components/schemas/Change"}}
                  cursor: {type: string}
                  has_more: {type: boolean, description: False once the consumer has caught up on all shards that are not stalled.}
                  stalled_shard_count: {type: integer, description: "The shards that could not be read, whose changes come later."}
        default: {$ref: "#/components/responses/Error"}
  /v1/groups/{group}/poll:
    post:
      operationId: pollGroup
      tags: [data]
      summary: Lease the next changes that no consumer of a group has committed
      description: |
        The first poll creates the group. It keeps `partition_count` and the filters, and later polls must leave each out or
        repeat it. Each change goes to a consumer at least once, in its account's order.
      parameters:
        - $ref: "#/components/parameters/Group"
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                since: {type: string, format: date-time, description: "The time at which a new group starts. The default is now, or the position of a group that was deleted after a switchover or a restore. It is refused if it precedes such a default start."}
                partition_count: {type: integer, minimum: 1, maximum: 256, description: "The most consumers that work at once: 16 by default, and at most the number of shards."}
                collections: {type: array, items: {type: string}, minItems: 1, maxItems: 64, description: As for /v1/changes.}
                account_prefix: {type: string, description: As for /v1/changes.}
                limit: {type: integer, minimum: 1, maximum: 10000, description: As for /v1/changes.}
                wait: {type: string, description: As for /v1/changes.}
                lease_duration: {type: string, description: "How long the caller has to commit before another poll may get the page: 30s by default, and from 1s to 1h."}
      responses:
        "200":
          description: The next page of one partition.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [changes, has_more, stalled_shard_count]
                properties:
                  changes: {type: array, items: {$ref: "#/components/schemas/Change"}}
                  lease: {type: string, description: For the commit. It is absent without changes.}
                  has_more: {type: boolean, description: "For the page's partition or, without changes, for all that are not leased."}
                  stalled_shard_count: {type: integer, description: "The shards of those partitions that could not be read."}
        default: {$ref: "#/components/responses/Error"}
  /v1/groups/{group}/commit:
    post:
      operationId: commitGroup
      tags: [data]
      summary: Count a leased page as consumed
      description: It gives 412 if the lease has ended and another poll has taken the page. It may be repeated.
      parameters:
        - $ref: "#/components/parameters/Group"
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, additionalProperties: false, required: [lease], properties: {lease: {type: string}}}
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Error"}
  /v1/groups/{group}/restart:
    post:
      operationId: restartGroup
      tags: [data]
      summary: Continue a group after a switchover or a restore
      description: It keeps the filters and skips no change. It does nothing to a group of this cluster, so it may be repeated.
      parameters:
        - $ref: "#/components/parameters/Group"
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/IdempotencyKey"
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Error"}
  /v1/groups:
    get:
      operationId: listGroups
      tags: [data]
      summary: List the groups whose state is in one shard, for `qshard rebuild`
      description: A name may be that of a deleted group. The token must have no scope.
      parameters:
        - {name: shard, in: query, required: true, schema: {type: integer, minimum: 0}}
        - {name: after, in: query, description: The last name of the previous page., schema: {type: string}}
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: The next names in order, and none at the end.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [groups]
                properties:
                  groups: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/groups/{group}:
    parameters:
      - $ref: "#/components/parameters/Group"
      - $ref: "#/components/parameters/Timeout"
    get:
      operationId: getGroup
      tags: [data]
      summary: Read a group's filters and committed cursors
      responses:
        "200":
          description: The group.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [partitions]
                properties:
                  account_prefix: {type: string}
                  collections: {type: array, items: {type: string}}
                  partitions:
                    type: array
                    items: {type: object, required: [cursor, leased], properties: {cursor: {type: string}, leased: {type: boolean}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteGroup
      tags: [data]
      summary: Forget a group, so that its next poll creates it anew
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{account}/backfill:
    post:
      operationId: backfillAccount
      tags: [data]
      summary: Write old data as if that had preceded all changes since a time
      description: |
        It takes puts and deletes without conditions, or the account's deletion, and leaves out what someone else has
        changed since the time. After an error it may be applied in part, and a repeat completes it.
      parameters:
        - $ref: "#/components/parameters/Account"
        - {name: since, in: query, required: true, description: "A time within the history's retention, the same for all requests of a backfill.", schema: {type: string, format: date-time}}
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                operations: {type: array, maxItems: 10000, items: {$ref: "#/components/schemas/Operation"}}
                delete_account: {type: boolean}
      responses:
        "200":
          description: What was left out.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [kept_indexes, account_kept]
                properties:
                  kept_indexes: {type: array, items: {type: integer}, description: The operations that were not applied.}
                  account_kept: {type: boolean, description: The deletion removed at most the records that have not changed.}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{account}/rollback/start:
    post:
      operationId: startRollback
      tags: [data]
      summary: Begin a rollback that proceeds in steps, and so has no limit on its duration
      parameters:
        - $ref: "#/components/parameters/Account"
        - {name: at, in: query, required: true, description: As for a rollback., schema: {type: string, format: date-time}}
        - {name: start, in: query, description: As for a rollback., schema: {type: string}}
        - {name: dry_run, in: query, description: As for a rollback., schema: {type: boolean, default: false}}
        - {name: elapsed, in: query, description: "How long ago the caller began, as a Go duration. Writes since then are conflicts.", schema: {type: string}}
        - {name: step_timeout, in: query, description: "The timeout of each later read and write: 20s by default.", schema: {type: string}}
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: 'A line with `{"start"}`, and then the first state. Nothing is written.'
          content:
            application/x-ndjson:
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{account}/rollback/step:
    post:
      operationId: advanceRollback
      tags: [data]
      summary: Make one step of a rollback
      description: Any node takes any step. A repeat within 60 s writes nothing more, and reports the same records.
      parameters:
        - $ref: "#/components/parameters/Account"
        - $ref: "#/components/parameters/Timeout"
      requestBody:
        required: true
        description: The state from the previous reply, unchanged.
        content:
          application/octet-stream:
            schema: {type: string, format: binary}
      responses:
        "200":
          description: A line with the step's RollbackResult, and then the next state, unless the rollback is done.
          content:
            application/x-ndjson:
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{account}/rollback:
    post:
      operationId: rollBackAccount
      tags: [data]
      summary: Return an account to its state at a past time
      description: |
        It writes the difference under new revisions. An error after the first write also says what was written, and
        repeating the request with `start` resumes it. The header `Qshard-Rollback-Start` has that value, in every reply
        once the rollback has begun. A repeat without it is a new rollback, and `Idempotency-Key` is refused. An account that
        was deleted after the time gives 404, even if it exists again.
      parameters:
        - $ref: "#/components/parameters/Account"
        - {name: at, in: query, required: true, description: A time within the history's retention., schema: {type: string, format: date-time}}
        - {name: start, in: query, description: "An earlier reply's `Qshard-Rollback-Start`. Every write since that run began is a conflict.", schema: {type: string}}
        - {name: dry_run, in: query, description: Only report the difference., schema: {type: boolean, default: false}}
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: The account is rolled back.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/RollbackResult"}
        "409":
          description: The account is rolled back, except for its conflicts.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/RollbackResult"}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{account}/erasure:
    get:
      operationId: getErasure
      tags: [data]
      summary: Check whether a deleted account's bytes have left the bucket and the running nodes' caches
      parameters:
        - $ref: "#/components/parameters/Account"
        - {name: revision, in: query, required: true, description: The revision that the deletion returned., schema: {type: string}}
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: The state of the erasure.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [erased]
                properties:
                  erased: {type: boolean}
                  not_covered:
                    description: >-
                      If `erased` is true, the copies that the cluster cannot check. `late_puts` means that the bucket accepts expired
                      requests, or that the cluster version is 4.
                    type: array
                    items: {type: string, enum: [absent_nodes, object_versions, backups, standbys, late_puts]}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts:
    get:
      operationId: listAccounts
      tags: [data]
      summary: List accounts, by shard and then by name
      parameters:
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/Cursor"
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/AllowStale"
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/AccountPage"}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{account}/placement:
    get:
      operationId: getPlacement
      tags: [cluster]
      summary: Find the shard of an account, which need not exist
      parameters:
        - $ref: "#/components/parameters/Account"
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: The shard.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Shard"}
        default: {$ref: "#/components/responses/Error"}
  /v1/shards:
    get:
      operationId: listShards
      tags: [cluster]
      summary: List all shards
      parameters:
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: The shards, in order.
          content:
            application/json:
              schema:
                type: object
                required: [shards]
                properties:
                  shards: {type: array, items: {$ref: "#/components/schemas/Shard"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      operationId: getStatus
      tags: [cluster]
      summary: Report the state of the cluster
      parameters:
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: The report. The figures of a silent node are zero.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Cluster"}
        default: {$ref: "#/components/responses/Error"}
  /v1/top:
    get:
      operationId: getTop
      tags: [cluster]
      summary: List the busiest accounts and shards
      description: Needs the read role.
      parameters:
        - name: limit
          in: query
          description: How many of the first by each of bytes, writes, reads and refusals.
          schema: {type: integer, minimum: 1, maximum: 100, default: 10}
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: Averages over about the last two seconds.
          content:
            application/json:
              schema:
                type: object
                required: [accounts, shards]
                properties:
                  accounts: {type: array, items: {$ref: "#/components/schemas/Load"}}
                  shards: {type: array, items: {$ref: "#/components/schemas/Load"}}
                  silent_nodes: {type: array, items: {type: string}, description: Addresses of the nodes whose load is missing.}
        default: {$ref: "#/components/responses/Error"}
  /v1/routes:
    get:
      operationId: getRoutes
      tags: [cluster]
      summary: Find the owners of all shards
      description: |
        A request that is sent to its account's owner saves a hop. An account's shard is the XXH64 of its
        name in UTF-8, with seed 0, modulo the length of `owners`. Any other node still answers, and adds
        the header `Qshard-Owner` with the URL to use for that shard from then on.
      parameters:
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: The routes.
          content:
            application/json:
              schema:
                type: object
                required: [nodes, owners]
                properties:
                  nodes:
                    type: array
                    items:
                      type: object
                      required: [address, url]
                      properties:
                        address: {type: string, description: The host:port of the binary protocol.}
                        url: {type: string, description: "The base of the HTTP API, or empty if it is unknown or private."}
                  owners:
                    description: For each shard, an index into nodes, or -1.
                    type: array
                    items: {type: integer}
        default: {$ref: "#/components/responses/Error"}
  /v1/discovery:
    get:
      operationId: getDiscovery
      tags: [cluster]
      summary: Find this node's address for the Go client
      responses:
        "200":
          description: The host:port of the binary protocol.
          content:
            application/json:
              schema:
                type: object
                required: [address]
                properties:
                  address: {type: string}
                  cluster_id: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/tunnel:
    get:
      operationId: openTunnel
      tags: [cluster]
      summary: Relay this connection to a node's binary port
      description: For commands that reach only an HTTP port. That node authenticates the client itself.
      parameters:
        - {name: address, in: query, required: true, description: The advertised address of a node of this cluster., schema: {type: string}}
        - {name: Upgrade, in: header, required: true, schema: {type: string, enum: [qshard]}}
        - $ref: "#/components/parameters/Timeout"
      responses:
        "101": {description: The connection now carries the binary protocol.}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{node}/drain:
    post:
      operationId: drainNode
      tags: [cluster]
      summary: Start to move all replicas off a node
      description: With 200, the cluster map has the drain. It is complete when /v1/status shows the node as `drained`.
      parameters:
        - $ref: "#/components/parameters/Node"
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/IdempotencyKey"
      responses:
        "200": {$ref: "#/components/responses/Impact"}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{node}/undrain:
    post:
      operationId: undrainNode
      tags: [cluster]
      summary: Let a drained node take shards again
      parameters:
        - $ref: "#/components/parameters/Node"
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/IdempotencyKey"
      responses:
        "200": {$ref: "#/components/responses/Impact"}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{node}/declare-dead:
    post:
      operationId: declareNodeDead
      tags: [cluster]
      summary: Declare that a node's process has ended
      description: >-
        A false declaration can lose acknowledged writes. With 200, the cluster map shows the process as dead. A node
        that is visibly alive, or returns first, is refused. Without `force`, so is any node while a majority is silent.
        The wait for the end of the process's lease, up to 5 s, is added to `timeout`.
      parameters:
        - $ref: "#/components/parameters/Node"
        - name: dry_run
          in: query
          description: Only report the impact.
          schema: {type: boolean, default: false}
        - name: force
          in: query
          description: >-
            State that the processes have ended, where too few nodes run to fence them. If that is false, they can serve
            stale reads.
          schema: {type: boolean, default: false}
        - name: processes
          in: query
          description: >-
            From the reply to a dry run. The declaration then applies to no later process of the node, however late
            it or a repeat arrives. Without it, each request selects the processes that are silent then.
          schema: {type: string}
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200": {$ref: "#/components/responses/Impact"}
        default: {$ref: "#/components/responses/Error"}
  /v1/loss-reports/acknowledge:
    post:
      operationId: acknowledgeLosses
      tags: [cluster]
      summary: Record that loss reports have been dealt with
      description: Needs the admin role. The reports stay in the status, but are no longer a problem.
      parameters:
        - {name: through, in: query, description: Leaves later reports unacknowledged., schema: {type: string, format: date-time}}
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: The cluster map holds the acknowledgement.
          content:
            application/json:
              schema:
                type: object
                required: [report_count]
                properties:
                  report_count: {type: integer}
                  through: {type: string, format: date-time, description: The time of the newest of the reports.}
        default: {$ref: "#/components/responses/Error"}
  /v1/settings:
    parameters:
      - $ref: "#/components/parameters/Timeout"
    get:
      operationId: getSettings
      tags: [cluster]
      summary: Read the cluster's settings
      description: It gives invalid_argument until the upgrade to cluster version 5 is finalized.
      responses:
        "200":
          description: All settings.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Settings"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: changeSettings
      tags: [cluster]
      summary: Change some settings
      description: Needs the admin role. It applies all of the changes or none.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Settings"}
      responses:
        "200":
          description: All settings, once the cluster map has the changes.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Settings"}
        default: {$ref: "#/components/responses/Error"}
  /v1/switchover:
    post:
      operationId: switchOver
      tags: [cluster]
      summary: Stop this standby's source, and become the primary with no loss
      description: >-
        Needs the admin role. condition_failed means that nothing was changed. After outcome_unknown the standby goes
        on by itself, and the message names the shards that it waits for. Repeating it is harmless.
      parameters:
        - name: force
          in: query
          description: >-
            Go on while the source's bucket is down, or although consumer groups could not be restarted yet. It states
            that none of the source's nodes will start with an empty cache directory, or be declared dead, until its
            map has the stop.
          schema: {type: boolean}
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200": {$ref: "#/components/responses/Promotion"}
        default: {$ref: "#/components/responses/Error"}
  /v1/promote:
    post:
      operationId: promote
      tags: [cluster]
      summary: Make this standby the primary, once its source has ended
      description: >-
        As /v1/switchover, but each shard that the source does not hand over gets a loss report.
      parameters:
        - name: force
          in: query
          description: >-
            Go on although the source still serves, which stops it permanently.
          schema: {type: boolean}
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200": {$ref: "#/components/responses/Promotion"}
        default: {$ref: "#/components/responses/Error"}
  /v1/upgrade/finalize:
    post:
      operationId: finalizeUpgrade
      tags: [cluster]
      summary: Turn on the formats of the release that the nodes run
      description: >-
        Needs the admin role. No older release can start afterwards. While a process of an older one is not dead,
        it gives invalid_argument and names the process. Repeating it is harmless.
      parameters:
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: The cluster map has the new version.
          content:
            application/json:
              schema:
                type: object
                required: [cluster_version]
                properties:
                  cluster_version: {type: integer}
        default: {$ref: "#/components/responses/Error"}
  /healthz:
    get:
      operationId: checkHealth
      tags: [cluster]
      summary: Check that the process is alive
      security: []
      responses:
        "200": {$ref: "#/components/responses/Healthy"}
  /readyz:
    get:
      operationId: checkReadiness
      tags: [cluster]
      summary: Check that it is safe to stop the next node
      description: This gates deploys. Do not route traffic by it.
      security: []
      responses:
        "200": {$ref: "#/components/responses/Healthy"}
        default: {$ref: "#/components/responses/Error"}
  /readyz/node:
    get:
      operationId: checkNodeReadiness
      tags: [cluster]
      summary: Check that this node is an up member and is not stopping
      security: []
      parameters:
        - name: primary
          in: query
          description: Also require that the cluster is no standby, and has not stopped for one.
          schema: {type: boolean}
      responses:
        "200": {$ref: "#/components/responses/Healthy"}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      operationId: getMetrics
      tags: [cluster]
      summary: Read this node's Prometheus metrics
      responses:
        "200":
          description: The Prometheus text format.
          content:
            text/plain:
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /debug/pprof/{profile}:
    get:
      operationId: getProfile
      tags: [cluster]
      summary: Read one of Go's standard profiles of this node
      description: Needs the admin role. It takes the parameters of net/http/pprof, and `/debug/pprof/` lists the profiles.
      parameters:
        - {name: profile, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: The profile, for `go tool pprof`.
        default: {$ref: "#/components/responses/Error"}
  /openapi.yaml:
    get:
      operationId: getOpenAPI
      tags: [cluster]
      summary: Read this document
      security: []
      responses:
        "200":
          description: The document.
          content:
            application/yaml:
              schema: {type: object}
components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      description: Required if the nodes run with credentials.
  parameters:
    Account:
      {name: account, in: path, required: true, description: "Up to 2,048 bytes.", schema: {type: string}}
    Group:
      {name: group, in: path, required: true, description: Up to 128 bytes., schema: {type: string}}
    Collection:
      {name: collection, in: path, required: true, description: Up to 512 bytes., schema: {type: string}}
    Key:
      {name: key, in: path, required: true, description: Up to 512 bytes., schema: {type: string}}
    Node:
      {name: node, in: path, required: true, description: A node ID., schema: {type: string}}
    Limit:
      name: limit
      in: query
      description: The most elements in the page.
      schema: {type: integer, minimum: 1, maximum: 1000, default: 100}
    Cursor:
      name: cursor
      in: query
      description: The cursor of the previous page. It is exclusive.
      schema: {type: string}
    Timeout:
      name: timeout
      in: query
      description: How long to wait for the cluster, as a Go duration. The default is 5s, and 10s for a write, a rollback, and a group's poll, commit, restart or deletion. More than 1m counts as 1m.
      schema: {type: string}
    AllowStale:
      name: allow_stale
      in: query
      description: Lets a standby cluster answer. The result may then lack recent writes.
      schema: {type: boolean, default: false}
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: A UUIDv7 at most 60 s old. A retry with the same key applies once. That of a write returns the first result.
      schema: {type: string}
    IfMatch:
      name: If-Match
      in: header
      description: The revision that the record or account must have, in double quotes.
      schema: {type: string}
    IfNoneMatch:
      name: If-None-Match
      in: header
      description: Requires that the record is absent.
      schema: {type: string, enum: ["*"]}
    KnownRevisions:
      name: If-None-Match
      in: header
      description: Revisions that the caller has, in double quotes and separated by commas.
      schema: {type: string}
  headers:
    ETag:
      description: The revision of the record or account, in double quotes.
      required: true
      schema: {type: string}
  responses:
    Promotion:
      description: The cluster is the primary.
      content:
        application/json:
          schema:
            type: object
            required: [cluster_id, source_cluster_id, shard_count, loss_report_count]
            properties:
              cluster_id: {type: string}
              source_cluster_id: {type: string}
              shard_count: {type: integer}
              loss_report_count: {type: integer, description: The shards that may lack writes of the source.}
              last_source_loss: {type: string, format: date-time, description: The newest of the source's own loss reports.}
    Empty:
      description: Done.
      content:
        application/json:
          schema: {type: object, additionalProperties: false}
    NotModified:
      description: The revision is one of those in If-None-Match.
      headers:
        ETag: {$ref: "#/components/headers/ETag"}
    Revision:
      description: The revision.
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [revision]
            properties:
              revision: {$ref: "#/components/schemas/Revision"}
    Impact:
      description: The effect on the shards.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Impact"}
    Healthy:
      description: The check passed.
      content:
        application/json:
          schema:
            type: object
            required: [status]
            properties:
              status: {type: string, enum: [ok]}
    Error:
      description: |
        | Status | Code |
        |---|---|
        | 400, 405 | `invalid_argument` |
        | 401 | `unauthenticated` |
        | 403 | `permission_denied` |
        | 404 | `not_found` |
        | 409 | `request_expired` |
        | 410 | `cursor_expired` |
        | 412 | `condition_failed` |
        | 413 | `too_large` |
        | 429 | `buffer_full` |
        | 500 | `data_corrupt` |
        | 503 | `unavailable` |
        | 504 | `outcome_unknown` |
      headers:
        Retry-After:
          description: Seconds to wait, with 429 and 503.
          schema: {type: integer}
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error"}
  schemas:
    Revision:
      type: string
      description: Opaque, and of varying length. The revisions of one account sort bytewise in write order.
    Error:
      type: object
      additionalProperties: false
      required: [code, message]
      properties:
        code:
          type: string
          enum:
            - invalid_argument
            - too_large
            - unauthenticated
            - permission_denied
            - not_found
            - condition_failed
            - buffer_full
            - unavailable
            - outcome_unknown
            - request_expired
            - data_corrupt
            - cursor_expired
        message: {type: string}
        not_primary: {type: boolean, description: "The cluster is a standby, or has stopped for one. Repeat the request on the primary."}
        account_revision: {$ref: "#/components/schemas/AccountRevision"}
        operation_index:
          type: integer
          description: The zero-based operation whose condition failed. Absent if the account's condition failed.
        recreated: {type: boolean, description: "A step of a rollback has found that the account was deleted and written again."}
        account: {type: string, description: Only a partly applied rollback has this and the following members.}
        restored: {$ref: "#/components/schemas/RecordNames"}
        deleted: {$ref: "#/components/schemas/RecordNames"}
        conflicts: {$ref: "#/components/schemas/RecordNames"}
    Batch:
      type: object
      additionalProperties: false
      required: [operations]
      properties:
        if_account_revision: {$ref: "#/components/schemas/Revision"}
        if_account_exists: {type: boolean}
        operations:
          type: array
          description: >-
            Each sees the effects of those before it. At most one put or delete for each key, 4 MiB of values in
            all, and 5 MiB with collections and keys.
          minItems: 1
          maxItems: 10000
          items: {$ref: "#/components/schemas/Operation"}
    BatchResult:
      type: object
      additionalProperties: false
      required: [revision, results]
      properties:
        revision: {$ref: "#/components/schemas/Revision"}
        results:
          type: array
          description: One for each operation. It is empty for a put, a delete and a check.
          items:
            type: object
            additionalProperties: false
            properties:
              value: {type: string, description: "The sum of an add, as decimal text."}
              key: {type: string, description: The key of an append.}
    Integer:
      description: A signed 64-bit integer, as a number or as decimal text.
      oneOf:
        - {type: integer, format: int64}
        - {type: string, pattern: "^-?[0-9]+$"}
    Operation:
      type: object
      description: >-
        A put and an append have exactly one of value and value_base64. An add has delta, and may have min and max.
        A check has a condition, and an append has none.
      additionalProperties: false
      required: [op, collection]
      properties:
        op: {type: string, enum: [put, delete, add, append, check]}
        collection: {type: string}
        key: {type: string, description: "Required, except for an append, whose new key begins with it."}
        value: {type: string}
        value_base64: {type: string, format: byte}
        delta: {$ref: "#/components/schemas/Integer"}
        min: {$ref: "#/components/schemas/Integer"}
        max: {$ref: "#/components/schemas/Integer"}
        if_revision: {$ref: "#/components/schemas/Revision"}
        if_absent: {type: boolean}
        if_exists: {type: boolean}
        expires_in: {type: string, example: 24h, description: "For a put, an append, or an add that creates its counter."}
        expires_at: {type: string, format: date-time, description: "Instead of expires_in. A time that has passed deletes the record."}
    Read:
      type: object
      description: A get has a key. A list has none, and takes the parameters of listRecords.
      additionalProperties: false
      required: [account, collection]
      properties:
        account: {type: string}
        collection: {type: string}
        key: {type: string}
        limit: {type: integer, minimum: 1, maximum: 1000}
        cursor: {type: string}
        reverse: {type: boolean}
        start: {type: string}
        end: {type: string}
        prefix: {type: string}
        keys_only: {type: boolean}
    Record:
      type: object
      description: It has value if the value is valid UTF-8, value_base64 otherwise, and neither with keys_only.
      additionalProperties: false
      required: [key, revision]
      properties:
        key: {type: string}
        revision: {$ref: "#/components/schemas/Revision"}
        value: {type: string}
        value_base64: {type: string, format: byte}
        expires_at: {type: string, format: date-time}
        account_revision: {$ref: "#/components/schemas/AccountRevision"}
    AccountRevision:
      type: string
      description: The revision of the account that an atomic read has seen. An absent account has none.
    RecordPage:
      type: object
      additionalProperties: false
      required: [records]
      properties:
        records: {type: array, items: {$ref: "#/components/schemas/Record"}}
        account_revision: {$ref: "#/components/schemas/AccountRevision"}
        cursor: {type: string, description: Absent on the last page.}
    Change:
      type: object
      description: |
        A `loss` has a shard instead of an account, and says that acknowledged writes of that shard after
        its revision may have been lost.
      additionalProperties: false
      required: [kind, revision, time]
      properties:
        kind: {type: string, enum: [write, account_deleted, loss]}
        account: {type: string}
        shard: {type: integer}
        revision: {$ref: "#/components/schemas/Revision"}
        time: {type: string, format: date-time, description: "The commit time, which never falls within an account."}
        operations:
          description: Those of a write, by collection and key and without conditions.
          type: array
          items: {$ref: "#/components/schemas/Operation"}
    RollbackResult:
      type: object
      description: Conflicts were written by someone else after the rollback began, and are left as they are.
      additionalProperties: false
      required: [account, restored, deleted, conflicts]
      properties:
        account: {type: string}
        restored: {$ref: "#/components/schemas/RecordNames"}
        deleted: {$ref: "#/components/schemas/RecordNames"}
        conflicts: {$ref: "#/components/schemas/RecordNames"}
    RecordNames:
      type: object
      additionalProperties: false
      required: [count, records]
      properties:
        count: {type: integer}
        records:
          description: The first 1,000.
          type: array
          items:
            type: object
            required: [collection, key]
            properties:
              collection: {type: string}
              key: {type: string}
    AccountPage:
      type: object
      additionalProperties: false
      required: [accounts]
      properties:
        accounts:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [account, revision]
            properties:
              account: {type: string}
              revision: {$ref: "#/components/schemas/Revision"}
        cursor: {type: string, description: "Opaque, and absent on the last page."}
    Shard:
      type: object
      required: [shard, epoch, owner, followers, witnesses, state]
      properties:
        shard: {type: integer}
        epoch: {type: integer, format: int64}
        owner: {type: string}
        followers: {type: array, items: {type: string}}
        witnesses: {type: array, items: {type: string}}
        state: {type: string, enum: [serving, recovering, waiting]}
        waiting_for:
          description: The nodes whose return or declared death lets a waiting shard recover.
          type: array
          items: {type: string}
        cause: {type: string, description: What a recovering shard is doing.}
        loss_reports:
          description: The shard's loss reports, in an account's placement only.
          type: array
          items: {$ref: "#/components/schemas/LossReport"}
        restore:
          description: The origin of a restored cluster, in an account's placement only.
          type: object
          required: [source_cluster_id, time, last_revision]
          properties:
            source_cluster_id: {type: string}
            time: {type: string, format: date-time}
            last_revision: {type: string, description: The end of the shard's log in the backup.}
        error: {type: string}
    Load:
      type: object
      description: The traffic of one account, or of one shard.
      properties:
        account: {type: string}
        shard: {type: integer}
        node: {type: string, description: The ID of the node that owns the account.}
        writes_per_s: {type: number}
        reads_per_s: {type: number}
        written_bytes_per_s: {type: number}
        read_bytes_per_s: {type: number}
        refusals_per_s: {type: number, description: "Refused attempts, including those that a client retries."}
    Impact:
      type: object
      required: [node, shard_count, shards_at_risk]
      properties:
        node: {type: string}
        shard_count: {type: integer, description: The number of shards with a replica on the node.}
        shards_at_risk:
          description: The shards that wait for the node, and will recover without its memory.
          type: array
          items: {type: integer}
        processes: {type: string, description: Identifies the processes that a declaration of death applies to.}
    Settings:
      type: object
      description: Values as the node's flags of the same names take them.
      additionalProperties: {type: string}
      example: {history-retention: 72h0m0s, erasure-delay: 30m0s, commit-policy: in-sync, declare-dead-after: 0s}
    Cluster:
      type: object
      required: [cluster_id, controller, map_version, commit_policy, ready, shard_counts, nodes, problems, loss_reports]
      properties:
        cluster_id: {type: string}
        controller: {type: string, description: A node ID.}
        map_version: {type: integer, format: int64}
        commit_policy: {type: string}
        settings: {$ref: "#/components/schemas/Settings"}
        settings_revision: {type: integer, format: int64, description: It rises with each change of the settings.}
        cluster_version: {type: integer, description: Selects the formats in use. It rises when an upgrade is finalized.}
        reported_by: {type: string, description: The ID of the node that built the report.}
        health: {type: string, description: "The highest severity of the problems: critical, unknown, warning or ok."}
        ready: {type: boolean, description: "True when any one node can be killed, with no write lost and no shard left waiting."}
        shard_counts:
          type: object
          required: [total, serving, recovering, waiting, under_replicated, exposed, misplaced]
          properties:
            total: {type: integer}
            serving: {type: integer}
            recovering: {type: integer}
            waiting: {type: integer}
            unknown: {type: integer, description: Those of recovering whose owner is silent but has not been replaced.}
            read_only: {type: integer, description: Those of serving that refuse all writes.}
            under_replicated: {type: integer}
            exposed: {type: integer}
            misplaced: {type: integer}
        nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
        problems:
          type: array
          items:
            type: object
            required: [summary, action]
            properties:
              summary: {type: string}
              action: {type: string}
              kind: {type: string, description: Names the alert and the runbook section.}
              severity: {type: string, enum: [critical, unknown, warning]}
              blocks_stop: {type: boolean}
        awaited_processes:
          type: array
          items:
            type: object
            properties:
              node: {type: string}
              incarnation: {type: string}
              address: {type: string}
              shard_count: {type: integer}
              needs_declaration: {type: boolean, description: A restart can no longer prove its death.}
        failure_count: {type: integer}
        failures:
          description: Jobs and bucket requests that keep failing, up to 64 for each node.
          type: array
          items:
            type: object
            required: [node, job, shard, message]
            properties:
              node: {type: string}
              job: {type: string}
              shard: {type: integer, description: -1 for the whole node.}
              object: {type: string, description: "The key of an object that is missing, damaged, stale or foreign."}
              method: {type: string, description: That of a failing bucket request.}
              message: {type: string}
              refuses_writes: {type: boolean}
        standby:
          description: Present only on a standby cluster.
          type: object
          required: [source_cluster_id, state, lag_ms, copying_shard_count, stopped_shard_count, unknown_shard_count]
          properties:
            source_cluster_id: {type: string}
            state: {type: string, enum: [copying, following, stopped, unknown]}
            lag_ms: {type: integer, description: Bounds the age of the oldest acknowledged write that the standby lacks.}
            copying_shard_count: {type: integer}
            stopped_shard_count: {type: integer}
            unknown_shard_count: {type: integer, description: "Shards that no reporting owner serves, which lag_ms leaves out."}
            failure: {type: string}
            last_source_loss: {type: string, format: date-time}
        loss_report_count: {type: integer}
        loss_reports:
          description: Up to 16,384 reports, with the unacknowledged and the newest preferred.
          type: array
          items: {$ref: "#/components/schemas/LossReport"}
    LossReport:
      type: object
      description: Writes after last_revision and before epoch may be missing.
      required: [shard, epoch, last_revision, time]
      properties:
        shard: {type: integer}
        epoch: {type: integer, format: int64}
        last_revision: {$ref: "#/components/schemas/Revision"}
        time: {type: string, format: date-time}
        acknowledged: {type: boolean}
    Node:
      type: object
      description: Counts are cumulative since the node started.
      required: [id, rack, feed, state, unflushed_bytes, unflushed_age_ms]
      properties:
        id: {type: string}
        rack: {type: string}
        feed: {type: string}
        state: {type: string, enum: [up, draining, drained, unknown, down, dead]}
        silent: {type: boolean, description: "The node does not report, so its figures are unknown and zero."}
        address: {type: string}
        incarnation: {type: string}
        version: {type: string}
        owned_shards: {type: integer}
        replica_count: {type: integer}
        weight: {type: number, description: "The share of the shards relative to the median node's, or 0 if it is to have none."}
        unflushed_bytes: {type: integer, format: int64}
        unflushed_age_ms: {type: integer, format: int64}
        write_count: {type: integer, format: int64}
        read_count: {type: integer, format: int64}
        refused_count: {type: integer, format: int64, description: "Writes whose callers got a refusal, as clients reported them to this node."}
        unknown_outcome_count: {type: integer, format: int64}
        failed_read_count: {type: integer, format: int64}
        hedge_count: {type: integer, format: int64}
        hedge_bytes: {type: integer, format: int64}
        append_bytes: {type: integer, format: int64}
        commit_p50_ms: {type: number}
        commit_p99_ms: {type: number}
        bucket_write_count: {type: integer, format: int64}
        bucket_read_count: {type: integer, format: int64}
        stored_bytes: {type: integer, format: int64}
        mark_count: {type: integer, format: int64}
        marked_follower_ms: {type: integer, format: int64}
        process_cpu_seconds: {type: number}
        read_p99_ms: {type: number}
        local_read_ratio: {type: number, description: "Share of the last second's reads that did not wait for the bucket."}
        owned_warmth: {type: number, description: "Share of the owned shards' tables that is on disk."}
        successor_warmth: {type: number, description: "The same for the shards that the node would take over."}
        cache_bytes: {type: integer, format: int64}
        cache_limit_bytes: {type: integer, format: int64}
        cache_needed_bytes: {type: integer, format: int64, description: "The limit with which both warmths reach 1."}
        cache_filling: {type: boolean}
