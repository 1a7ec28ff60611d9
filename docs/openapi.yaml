openapi: 3.1.0
info:
  title: Varve
  version: 0.7.0
  description: >-
    The HTTP interface of a peer. docs/reference/http.md explains it. Wherever application/edn is listed, so is
    application/vnd.varve.typed+json allowed, which is JSON with the type of each value named.
servers:
  - url: http://127.0.0.1:7400
security:
  - token: []

paths:
  /v1/transact:
    post:
      operationId: transact
      summary: Commit a transaction. Needs the write role.
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/TransactRequest" }
            example:
              key: fnol-7731
              user: intake
              data:
                - { db/id: c, claim/number: C-1, claim/status: status/open }
          application/edn: { schema: { $ref: "#/components/schemas/TransactRequest" } }
      responses:
        "200":
          description: The transaction is saved.
          content:
            application/json: { schema: { $ref: "#/components/schemas/TransactReply" } }
            application/edn: { schema: { $ref: "#/components/schemas/TransactReply" } }
        default: { $ref: "#/components/responses/Error" }

  /v1/pull:
    post:
      operationId: pull
      summary: Read an entity as a tree.
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/PullRequest" }
            example:
              entity: [claim/number, C-1]
              pattern: ["*", { claim/notes: [note/body] }]
              asOf: 2
          application/edn: { schema: { $ref: "#/components/schemas/PullRequest" } }
      responses:
        "200":
          description: The entity at that basis.
          content:
            application/json: { schema: { $ref: "#/components/schemas/PullReply" } }
            application/edn: { schema: { $ref: "#/components/schemas/PullReply" } }
        default: { $ref: "#/components/responses/Error" }

  /v1/query:
    post:
      operationId: query
      summary: Run a Datalog query.
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/QueryRequest" }
            example:
              query: "[:find ?c :in $ ?number :where [?c :claim/number ?number]]"
              args: [C-1]
              explain: true
          application/edn: { schema: { $ref: "#/components/schemas/QueryRequest" } }
      responses:
        "200":
          description: The answer, one page of it, with stream its lines, or with csv a table.
          content:
            application/json: { schema: { $ref: "#/components/schemas/QueryReply" } }
            application/edn: { schema: { $ref: "#/components/schemas/QueryReply" } }
            application/x-ndjson: { schema: { $ref: "#/components/schemas/Line" } }
            text/csv: { schema: { type: string } }
        default: { $ref: "#/components/responses/Error" }

  /v1/datoms:
    post:
      operationId: datoms
      summary: Stream the facts of an index, or of a range of one attribute's values.
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/DatomsRequest" }
            example:
              index: avet
              components: [claim/number]
              start: C-1
              end: C-2
          application/edn: { schema: { $ref: "#/components/schemas/DatomsRequest" } }
      responses:
        "200":
          description: A stream, whose rows are facts.
          content:
            application/x-ndjson: { schema: { $ref: "#/components/schemas/Line" } }
            application/edn: { schema: { $ref: "#/components/schemas/Line" } }
        default: { $ref: "#/components/responses/Error" }

  /v1/history:
    post:
      operationId: history
      summary: List who changed what in an entity, oldest first.
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/HistoryRequest" }
            example:
              entity: [claim/number, C-1]
              components: true
              limit: 1
          application/edn: { schema: { $ref: "#/components/schemas/HistoryRequest" } }
      responses:
        "200":
          description: One page of changes.
          content:
            application/json: { schema: { $ref: "#/components/schemas/HistoryReply" } }
            application/edn: { schema: { $ref: "#/components/schemas/HistoryReply" } }
        default: { $ref: "#/components/responses/Error" }

  /v1/diff:
    post:
      operationId: diff
      summary: Give the net change in an entity and its components.
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/DiffRequest" }
            example:
              entity: [claim/number, C-1]
              from: 1
              to: 2
          application/edn: { schema: { $ref: "#/components/schemas/DiffRequest" } }
      responses:
        "200":
          description: The facts that hold at only one of the two moments.
          content:
            application/json: { schema: { $ref: "#/components/schemas/DiffReply" } }
            application/edn: { schema: { $ref: "#/components/schemas/DiffReply" } }
        default: { $ref: "#/components/responses/Error" }

  /v1/log:
    get:
      operationId: log
      summary: List transactions, both ends included.
      parameters:
        - { name: from, in: query, schema: { $ref: "#/components/schemas/Moment" }, example: 1 }
        - { name: to, in: query, schema: { $ref: "#/components/schemas/Moment" }, example: 2 }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, default: 1000 }, example: 1 }
        - { name: minT, in: query, schema: { $ref: "#/components/schemas/MinT" } }
        - { name: sync, in: query, schema: { $ref: "#/components/schemas/Sync" } }
        - { name: timeoutMs, in: query, schema: { $ref: "#/components/schemas/TimeoutMs" } }
        - { name: db, in: query, schema: { $ref: "#/components/schemas/Db" } }
        - { name: longsAsStrings, in: query, schema: { $ref: "#/components/schemas/LongsAsStrings" } }
      responses:
        "200":
          description: One page of transactions.
          content:
            application/json: { schema: { $ref: "#/components/schemas/LogReply" } }
            application/edn: { schema: { $ref: "#/components/schemas/LogReply" } }
        default: { $ref: "#/components/responses/Error" }

  /v1/schema:
    get:
      operationId: schema
      summary: List the attributes.
      parameters:
        - { name: asOf, in: query, schema: { $ref: "#/components/schemas/Moment" }, example: 1 }
        - { name: minT, in: query, schema: { $ref: "#/components/schemas/MinT" } }
        - { name: sync, in: query, schema: { $ref: "#/components/schemas/Sync" } }
        - { name: timeoutMs, in: query, schema: { $ref: "#/components/schemas/TimeoutMs" } }
        - { name: db, in: query, schema: { $ref: "#/components/schemas/Db" } }
        - { name: longsAsStrings, in: query, schema: { $ref: "#/components/schemas/LongsAsStrings" } }
      responses:
        "200":
          description: Every attribute at that basis, built-in ones included.
          content:
            application/json: { schema: { $ref: "#/components/schemas/SchemaReply" } }
            application/edn: { schema: { $ref: "#/components/schemas/SchemaReply" } }
        default: { $ref: "#/components/responses/Error" }

  /v1/cluster:
    get:
      operationId: cluster
      summary: Ask every listed node how far it has got.
      responses:
        "200":
          description: The nodes, as this peer finds them.
          content:
            application/json: { schema: { $ref: "#/components/schemas/ClusterReply" } }
            application/edn: { schema: { $ref: "#/components/schemas/ClusterReply" } }
        default: { $ref: "#/components/responses/Error" }

  /v1/token:
    get:
      operationId: token
      summary: Say whose token was shown.
      responses:
        "200":
          description: The name of the token or of the person, with its role.
          content:
            application/json: { schema: { $ref: "#/components/schemas/TokenReply" } }
            application/edn: { schema: { $ref: "#/components/schemas/TokenReply" } }
        default: { $ref: "#/components/responses/Error" }

  /v1/checkpoint:
    get:
      operationId: checkpoint
      summary: Give the signed checkpoint of the log up to a basis.
      parameters:
        - { name: asOf, in: query, schema: { $ref: "#/components/schemas/Moment" }, example: 2 }
        - { name: minT, in: query, schema: { $ref: "#/components/schemas/MinT" } }
        - { name: sync, in: query, schema: { $ref: "#/components/schemas/Sync" } }
        - { name: timeoutMs, in: query, schema: { $ref: "#/components/schemas/TimeoutMs" } }
        - { name: db, in: query, schema: { $ref: "#/components/schemas/Db" } }
        - { name: longsAsStrings, in: query, schema: { $ref: "#/components/schemas/LongsAsStrings" } }
      responses:
        "200":
          description: A checkpoint, to be kept outside the database.
          content:
            application/json: { schema: { $ref: "#/components/schemas/CheckpointReply" } }
            application/edn: { schema: { $ref: "#/components/schemas/CheckpointReply" } }
        default: { $ref: "#/components/responses/Error" }

  /v1/export:
    post:
      operationId: export
      summary: Give an entity's history, other transactions or the log's growth, with proofs.
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/ExportRequest" }
            example:
              entity: [claim/number, C-1]
              since: 1
          application/edn: { schema: { $ref: "#/components/schemas/ExportRequest" } }
      responses:
        "200":
          description: The file that "varve check" reads. It is always JSON.
          content:
            application/json: { schema: { $ref: "#/components/schemas/Export" } }
        default: { $ref: "#/components/responses/Error" }

  /v1/reads:
    post:
      operationId: reads
      summary: Say who read what through the listed peers, newest first. Needs an admin token.
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/ReadsRequest" }
            example:
              mentions: [C-1]
          application/edn: { schema: { $ref: "#/components/schemas/ReadsRequest" } }
      responses:
        "200":
          description: A page of reads.
          content:
            application/json: { schema: { $ref: "#/components/schemas/ReadsReply" } }
            application/edn: { schema: { $ref: "#/components/schemas/ReadsReply" } }
        default: { $ref: "#/components/responses/Error" }

  /health:
    get:
      operationId: health
      summary: Say who this node is. Served by every node.
      security: []
      responses:
        "200":
          description: The node is running. A storage node's disk takes writes, a transactor or an indexer reaches the log group, and a peer can read and is current.
          content:
            application/json: { schema: { $ref: "#/components/schemas/Health" } }
            application/edn: { schema: { $ref: "#/components/schemas/Health" } }
        default: { $ref: "#/components/responses/Error" }

  /metrics:
    get:
      operationId: metrics
      summary: Give this node's figures. Served by every node. Needs a token only off loopback.
      security: [{}, { token: [] }]
      responses:
        "200":
          description: Prometheus's text format.
          content:
            text/plain: { schema: { type: string } }
        default: { $ref: "#/components/responses/Error" }

  /authority.crl:
    get:
      operationId: revocationList
      summary: Give the revoked certificates, as the cluster's authority has signed them. Served by every node.
      security: []
      responses:
        "200":
          description: A certificate revocation list in PEM.
          content:
            application/x-pem-file: { schema: { type: string } }
        default: { $ref: "#/components/responses/Error" }

components:
  securitySchemes:
    token: { type: http, scheme: bearer, description: "A token from Varve, or a provider's access token. See docs/operating/sign-in.md." }

  responses:
    Error:
      description: A refusal or a failure. The status follows from the code.
      content:
        application/json: { schema: { $ref: "#/components/schemas/Error" } }
        application/edn: { schema: { $ref: "#/components/schemas/Error" } }

  schemas:
    Waits:
      type: array
      items: { type: integer, format: int64 }
      description: A peer's HTTP reads since it started. The first count is of those that took up to 0.125 ms, and each bound is twice the one before. The last has no bound.
    T: { type: integer, format: int64, minimum: 0, description: A transaction number. }
    Instant: { type: string, format: date-time }
    Moment: { type: [integer, string], description: "A transaction's number or entity id, or an instant with an offset." }
    Db: { type: string, format: uuid, description: The identity of the database. A restored or recovered one needs it in every write and in every read that ends after its earliest fork. }
    Entity: { type: [integer, string, array], description: "An id, an ident with its colon or a lookup ref." }
    Value: { description: "Written as its attribute's type decides. A date is a string such as 2024-03-01, with no other spelling." }
    With: { type: array, description: Operations to apply first without saving them. }
    MinT: { type: integer, format: int64, minimum: 0, description: The oldest basis to accept. }
    Sync: { type: boolean, description: Cover everything acknowledged before the call. }
    TimeoutMs: { type: integer, minimum: 0, maximum: 86400000, default: 5000 }
    LongsAsStrings: { type: boolean, description: Write values of type long as strings. }

    TransactRequest:
      type: object
      additionalProperties: false
      required: [data]
      properties:
        data: { type: array, items: { type: [array, object] } }
        key: { type: string }
        attempt: { type: integer, format: int64, minimum: -1, maximum: 9007199254740990, default: 0, description: Raise it to use a key again after a refusal. An attempt that is no higher than a refused one gets the conflict refused-before. Attempt -1 never commits and is told the highest that was refused. }
        user: { type: string, description: Not allowed with a provider's token. }
        reason: { type: string }
        timeoutMs: { $ref: "#/components/schemas/TimeoutMs" }
        db: { $ref: "#/components/schemas/Db" }
        longsAsStrings: { $ref: "#/components/schemas/LongsAsStrings" }
    PullRequest:
      type: object
      additionalProperties: false
      required: [entity, pattern]
      properties:
        entity: { $ref: "#/components/schemas/Entity" }
        pattern: { type: [array, string], description: A pull pattern as data or as EDN text. }
        asOf: { $ref: "#/components/schemas/Moment" }
        minT: { $ref: "#/components/schemas/MinT" }
        sync: { $ref: "#/components/schemas/Sync" }
        timeoutMs: { $ref: "#/components/schemas/TimeoutMs" }
        db: { $ref: "#/components/schemas/Db" }
        longsAsStrings: { $ref: "#/components/schemas/LongsAsStrings" }
        with: { $ref: "#/components/schemas/With" }
    QueryRequest:
      type: object
      additionalProperties: false
      required: [query]
      properties:
        query: { type: [string, array, object], description: "EDN text, or in an EDN body the query itself." }
        args:
          type: array
          description: One for each entry of :in but $. An object with asOf, since or history is a source.
        limit: { type: integer, minimum: 1, description: The most rows in a page. }
        cursor: { type: string }
        maxBytes: { type: integer, minimum: 1, default: 67108864, description: The query's memory. }
        explain: { type: boolean }
        stream: { type: boolean, description: "Send the answer as lines, whatever its size. It takes no cursor." }
        csv: { type: boolean, description: "Stream the answer as CSV. The headers Varve-T and Varve-Db name its basis." }
        history: { type: boolean, description: Match every assertion and retraction. }
        since: { $ref: "#/components/schemas/Moment" }
        with: { $ref: "#/components/schemas/With" }
        asOf: { $ref: "#/components/schemas/Moment" }
        minT: { $ref: "#/components/schemas/MinT" }
        sync: { $ref: "#/components/schemas/Sync" }
        timeoutMs: { $ref: "#/components/schemas/TimeoutMs" }
        db: { $ref: "#/components/schemas/Db" }
        longsAsStrings: { $ref: "#/components/schemas/LongsAsStrings" }
    DatomsRequest:
      type: object
      additionalProperties: false
      required: [index]
      properties:
        index: { enum: [eavt, aevt, avet, vaet] }
        components: { type: array, maxItems: 4, description: "The leading components, in the order that the index spells." }
        start: { description: "The lowest value. Needs avet, and an attribute as the only component." }
        end: { description: The value before which the range ends. }
        limit: { type: integer, minimum: 1 }
        history: { type: boolean, description: Give every assertion and retraction. }
        since: { $ref: "#/components/schemas/Moment" }
        asOf: { $ref: "#/components/schemas/Moment" }
        minT: { $ref: "#/components/schemas/MinT" }
        sync: { $ref: "#/components/schemas/Sync" }
        timeoutMs: { $ref: "#/components/schemas/TimeoutMs" }
        db: { $ref: "#/components/schemas/Db" }
        longsAsStrings: { $ref: "#/components/schemas/LongsAsStrings" }
    HistoryRequest:
      type: object
      additionalProperties: false
      required: [entity]
      properties:
        entity: { $ref: "#/components/schemas/Entity" }
        attribute: { type: string }
        components: { type: boolean }
        from: { $ref: "#/components/schemas/Moment" }
        limit: { type: integer, minimum: 1 }
        cursor: { type: string }
        asOf: { $ref: "#/components/schemas/Moment" }
        minT: { $ref: "#/components/schemas/MinT" }
        sync: { $ref: "#/components/schemas/Sync" }
        timeoutMs: { $ref: "#/components/schemas/TimeoutMs" }
        db: { $ref: "#/components/schemas/Db" }
        longsAsStrings: { $ref: "#/components/schemas/LongsAsStrings" }
    DiffRequest:
      type: object
      additionalProperties: false
      required: [entity, from]
      properties:
        entity: { $ref: "#/components/schemas/Entity" }
        from: { $ref: "#/components/schemas/Moment" }
        to: { $ref: "#/components/schemas/Moment" }
        minT: { $ref: "#/components/schemas/MinT" }
        sync: { $ref: "#/components/schemas/Sync" }
        timeoutMs: { $ref: "#/components/schemas/TimeoutMs" }
        db: { $ref: "#/components/schemas/Db" }
        longsAsStrings: { $ref: "#/components/schemas/LongsAsStrings" }

    ExportRequest:
      type: object
      additionalProperties: false
      properties:
        entity: { $ref: "#/components/schemas/Entity" }
        transactions: { type: array, items: { $ref: "#/components/schemas/T" }, description: In place of an entity. }
        since: { type: integer, format: int64, description: The size of an earlier checkpoint. }
        sinceRoot: { type: string, description: "That checkpoint's hash, its third line. Past a fork, it serves in place of db for since." }
        asOf: { $ref: "#/components/schemas/Moment" }
        minT: { $ref: "#/components/schemas/MinT" }
        sync: { $ref: "#/components/schemas/Sync" }
        timeoutMs: { $ref: "#/components/schemas/TimeoutMs" }
        db: { $ref: "#/components/schemas/Db" }
        longsAsStrings: { $ref: "#/components/schemas/LongsAsStrings" }

    CheckpointReply:
      type: object
      required: [t, db, checkpoint]
      properties:
        t: { $ref: "#/components/schemas/T" }
        db: { $ref: "#/components/schemas/Db" }
        origin: { $ref: "#/components/schemas/Origin" }
        policy: { $ref: "#/components/schemas/Policy" }
        checkpoint: { type: string, description: A signed note in the format of c2sp.org/tlog-checkpoint. }
    Proof: { type: array, items: { type: string, contentEncoding: base64 } }
    Export:
      type: object
      required: [format, db, t, checkpoint, entity, transactions, consistency, excerpts, attributes, signature]
      properties:
        format: { enum: [varve-export/2] }
        db: { $ref: "#/components/schemas/Db" }
        t: { $ref: "#/components/schemas/T" }
        checkpoint: { type: string }
        entity: { type: [integer, "null"], format: int64 }
        transactions:
          type: array
          items:
            type: object
            required: [t, frame, proof]
            properties:
              t: { $ref: "#/components/schemas/T" }
              frame: { type: string, contentEncoding: base64 }
              proof: { $ref: "#/components/schemas/Proof" }
        consistency:
          type: [object, "null"]
          required: [since, proof]
          properties:
            since: { $ref: "#/components/schemas/T" }
            proof: { $ref: "#/components/schemas/Proof" }
        excerpts:
          type: array
          items:
            type: object
            required: [t, frame]
            properties:
              t: { $ref: "#/components/schemas/T" }
              frame: { type: string, contentEncoding: base64 }
        attributes: { type: object, additionalProperties: { type: string } }
        signature: { type: string }
    Origin:
      type: string
      format: uuid
      description: The first identity of a database that has been restored or recovered, if the request named none.
    Policy:
      type: boolean
      description: Present and true if a policy applies to the caller, whether or not anything was hidden.
    TransactReply:
      type: object
      required: [t, db, instant, tempids]
      properties:
        t: { $ref: "#/components/schemas/T" }
        db: { $ref: "#/components/schemas/Db" }
        origin: { $ref: "#/components/schemas/Origin" }
        policy: { $ref: "#/components/schemas/Policy" }
        instant: { $ref: "#/components/schemas/Instant" }
        tempids: { type: object, additionalProperties: { type: integer, format: int64 } }
    PullReply:
      type: object
      required: [t, db, result]
      properties:
        t: { $ref: "#/components/schemas/T" }
        db: { $ref: "#/components/schemas/Db" }
        origin: { $ref: "#/components/schemas/Origin" }
        policy: { $ref: "#/components/schemas/Policy" }
        result: { type: [object, "null"] }
    QueryReply:
      type: object
      required: [t, db, result]
      properties:
        t: { $ref: "#/components/schemas/T" }
        db: { $ref: "#/components/schemas/Db" }
        origin: { $ref: "#/components/schemas/Origin" }
        policy: { $ref: "#/components/schemas/Policy" }
        result: { description: Shaped as :find asks. }
        next: { type: string, description: The cursor of the next page. Absent on the last. }
        plan: { type: array, items: { type: string } }
    Line:
      type: object
      description: >-
        One line of a stream. The first has t and db, each of the next has a row, and the last has end and rows.
        A stream without that last line is incomplete, and may end with an error instead.
      properties:
        t: { $ref: "#/components/schemas/T" }
        db: { $ref: "#/components/schemas/Db" }
        origin: { $ref: "#/components/schemas/Origin" }
        policy: { $ref: "#/components/schemas/Policy" }
        plan: { type: array, items: { type: string } }
        row: { description: "An item of the query's answer, or a fact." }
        end: { type: boolean }
        rows: { type: integer, format: int64, description: How many rows were sent. }
        error: { $ref: "#/components/schemas/Error/properties/error" }
    HistoryReply:
      type: object
      required: [t, db, result]
      properties:
        t: { $ref: "#/components/schemas/T" }
        db: { $ref: "#/components/schemas/Db" }
        origin: { $ref: "#/components/schemas/Origin" }
        policy: { $ref: "#/components/schemas/Policy" }
        otherHolders: { $ref: "#/components/schemas/OtherHolders" }
        result: { type: array, items: { $ref: "#/components/schemas/Change" } }
        next: { type: string, description: The cursor of the next page. Absent on the last. }
    DiffReply:
      type: object
      required: [t, db, from, result]
      properties:
        t: { $ref: "#/components/schemas/T" }
        db: { $ref: "#/components/schemas/Db" }
        origin: { $ref: "#/components/schemas/Origin" }
        policy: { $ref: "#/components/schemas/Policy" }
        from: { $ref: "#/components/schemas/T" }
        otherHolders: { $ref: "#/components/schemas/OtherHolders" }
        result: { type: array, items: { $ref: "#/components/schemas/Change" } }
    OtherHolders:
      type: array
      items: { type: integer, format: int64 }
      description: The other entities that have had the lookup ref's value up to `t`, in order of id. Absent if there are none.
    LogReply:
      type: object
      required: [t, db, result]
      properties:
        t: { $ref: "#/components/schemas/T" }
        db: { $ref: "#/components/schemas/Db" }
        origin: { $ref: "#/components/schemas/Origin" }
        policy: { $ref: "#/components/schemas/Policy" }
        result: { type: array, items: { $ref: "#/components/schemas/Transaction" } }
        next: { type: integer, format: int64, description: Where the next page starts. Absent on the last. }
    Fact:
      type: object
      required: [e, a, v, t, added]
      properties:
        e: { type: integer, format: int64 }
        a: { type: string }
        v: { $ref: "#/components/schemas/Value" }
        t: { $ref: "#/components/schemas/T" }
        added: { type: boolean }
    Change:
      type: object
      required: [e, a, v, t, added, instant, author, user, reason]
      properties:
        e: { type: integer, format: int64 }
        a: { type: string }
        v: { $ref: "#/components/schemas/Value" }
        t: { $ref: "#/components/schemas/T" }
        added: { type: boolean }
        instant: { $ref: "#/components/schemas/Instant" }
        author: { type: string }
        user: { type: [string, "null"] }
        reason: { type: [string, "null"] }
    Transaction:
      type: object
      required: [t, instant, author, user, reason, facts]
      properties:
        t: { $ref: "#/components/schemas/T" }
        instant: { $ref: "#/components/schemas/Instant" }
        author: { type: string }
        user: { type: [string, "null"] }
        reason: { type: [string, "null"] }
        facts: { type: array, items: { $ref: "#/components/schemas/Fact" } }
    SchemaReply:
      type: object
      required: [t, db, result]
      properties:
        t: { $ref: "#/components/schemas/T" }
        db: { $ref: "#/components/schemas/Db" }
        origin: { $ref: "#/components/schemas/Origin" }
        policy: { $ref: "#/components/schemas/Policy" }
        result: { type: array, items: { $ref: "#/components/schemas/Attribute" } }
    Attribute:
      type: object
      required: [id, ident, type, many, unique, component]
      properties:
        id: { type: integer }
        ident: { type: string }
        type: { type: string }
        many: { type: boolean }
        unique: { type: boolean }
        component: { type: boolean }
        slots: { type: array, items: { type: string }, description: "For a tuple, the type of each place, or one for all." }
    ClusterReply:
      type: object
      required: [db, nodes]
      properties:
        db: { $ref: "#/components/schemas/Db" }
        nodes: { type: array, items: { $ref: "#/components/schemas/Node" } }
    Node:
      type: object
      required: [name, role, up]
      properties:
        name: { type: string }
        role: { enum: [storage, transactor, indexer, relay, peer] }
        zone: { type: string, description: The node's zone. It is "default" in a cluster without zones. }
        up: { type: boolean }
        failing: { type: boolean, description: "Present if the node answers, but says that it cannot do its work." }
        problem: { type: string, description: Why the node is not up. }
        t: { $ref: "#/components/schemas/T" }
        indexedT: { $ref: "#/components/schemas/T" }
        unindexedFacts: { type: integer, format: int64 }
        active: { type: boolean }
        indexing: { type: boolean }
        basisAgeSeconds: { type: integer, format: int64 }
        accessVersion: { type: integer, format: int64 }
        factsToMerge: { type: integer, format: int64 }
        peerLag: { type: integer, format: int64 }
        sqlPort: { type: integer }
        readsByWait: { $ref: "#/components/schemas/Waits" }
        uptimeMs: { type: integer, format: int64, description: "When the node took these figures, by its own clock." }
        member: { type: boolean }
        voting: { type: boolean }
        misplacedSegments: { type: integer, format: int64 }
        segmentsInOneZone: { type: integer, format: int64 }
        logFounding: { type: boolean }
        logInOneZone: { type: boolean }
        zoneLossStopsWrites: { type: boolean }
        keeperListFormat: { type: integer, format: int64 }
    TokenReply:
      type: object
      required: [name, admin, role, groups]
      properties:
        name: { type: string }
        admin: { type: boolean }
        role: { enum: [read, write, admin] }
        groups: { type: array, items: { type: string } }
        expires: { $ref: "#/components/schemas/Instant" }

    ReadsRequest:
      type: object
      properties:
        client: { type: string, description: "A token's name, or a person's." }
        mentions: { type: array, maxItems: 200, items: { type: [string, integer] } }
        before: { $ref: "#/components/schemas/Instant" }
        limit: { type: integer, minimum: 1, maximum: 10000, default: 200 }
        local: { type: boolean }
        timeoutMs: { type: integer }

    ReadsReply:
      type: object
      required: [result, missing]
      properties:
        result:
          type: array
          items:
            type: object
            required: [at, peer]
            properties:
              at: { $ref: "#/components/schemas/Instant" }
              peer: { type: string }
              client: { type: string }
              call: { type: string }
              durationMicros: { type: integer, description: The time until the reply began. }
              traceparent: { type: string, description: The call's W3C Trace Context header. }
              request: { type: object, description: Its fields. One that is large or odd has only text. }
              spelled: { type: string, description: The plain form of values with escapes or exponents. }
              foundMore: { type: boolean, description: The reply was too long to say what it showed. }
              cut: { type: boolean, description: Only the start of the request was kept. }
              t: { $ref: "#/components/schemas/T" }
              error: { type: string }
              lost: { type: integer, description: How many reads release 0.5.0 or earlier could not log. }
              crashed: { type: boolean, description: A peer of such a release crashed and may have lost its last reads. }
        next: { $ref: "#/components/schemas/Instant" }
        missing:
          type: array
          description: The peers that did not answer, each with peer and problem.

    Health:
      type: object
      required: [status, name, role, db, pid]
      properties:
        status: { enum: [ok, failing] }
        name: { type: string }
        role: { enum: [storage, transactor, indexer, relay, peer] }
        db: { $ref: "#/components/schemas/Db" }
        currentDb: { type: string, format: uuid, description: "On a peer, the identity that requests name. After a recovery it differs from db, which is the cluster file's." }
        pid: { type: integer, format: int64 }
        t: { $ref: "#/components/schemas/T" }
        indexedT: { $ref: "#/components/schemas/T" }
        unindexedFacts: { type: integer, format: int64 }
        active: { type: boolean }
        indexing: { type: boolean }
        basisAgeSeconds: { type: integer, format: int64 }
        accessVersion: { type: integer, format: int64 }
        factsToMerge: { type: integer, format: int64 }
        peerLag: { type: integer, format: int64 }
        sqlPort: { type: integer }
        readsByWait: { $ref: "#/components/schemas/Waits" }
        uptimeMs: { type: integer, format: int64, description: "When the node took these figures, by its own clock." }
        member: { type: boolean }
        voting: { type: boolean }
        misplacedSegments: { type: integer, format: int64 }
        segmentsInOneZone: { type: integer, format: int64 }
        logFounding: { type: boolean }
        logInOneZone: { type: boolean }
        zoneLossStopsWrites: { type: boolean }
        keeperListFormat: { type: integer, format: int64 }
    Error:
      type: object
      required: [error]
      properties:
        error:
          type: object
          required: [code, message]
          properties:
            code:
              enum: [invalid, unauthorized, forbidden, conflict, lost-history, too-large, not-ready,
                     unavailable, overloaded, unknown-outcome, timeout, corrupt, internal]
            message: { type: string }
            reason: { enum: [cas, unique, key-reused, lookup, contradiction, changed, check, refused-before, role] }
            path: { type: array, items: { type: [string, integer] } }
            expected: { $ref: "#/components/schemas/Value" }
            actual: { $ref: "#/components/schemas/Value" }
            minAgeMicros: { type: integer, format: int64, description: For attempt -1. The key was last refused at least so long before this reply. }
            maxAgeMicros: { type: integer, format: int64, description: For attempt -1 if the writer knows it. The key was last refused at most so long before this request arrived. }
