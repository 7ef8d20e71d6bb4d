openapi: 3.1.0
info:
  title: Verdict outcomes
  version: "1"
  description: >
    Except for a commit, only a response with status 200 says anything about an outcome. Every request may be repeated.
    A node with security.protocol=PLAINTEXT needs no credentials.
security: [{password: []}, {certificate: []}, {}]
paths:
  /v1/commit:
    post:
      operationId: commitRecords
      summary: Commits records at most once per key. A response without outcome or malformed, or none at all, means UNKNOWN.
      parameters:
        - {name: Idempotency-Key, in: header, description: Replaces or repeats the body's key., schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [records]
              additionalProperties: false
              properties:
                key: {type: string}
                key_created_at: {type: string, format: date-time}
                records: {type: array, minItems: 1, items: {$ref: "#/components/schemas/Record"}}
      responses:
        "200": {$ref: "#/components/responses/Commit"}
        "202": {$ref: "#/components/responses/Commit"}
        "409": {$ref: "#/components/responses/Commit"}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      operationId: getStatus
      summary: Reads a handle's state without deciding it. A key handle gives its key's state.
      parameters:
        - {name: handle, in: query, required: true, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Outcome"}
        default: {$ref: "#/components/responses/Error"}
  /v1/lookup:
    get:
      operationId: lookupKey
      summary: Reads an idempotency key's state without deciding it.
      parameters:
        - {name: key, in: query, required: true, schema: {type: string}}
        - {name: key_created_at, in: query, schema: {$ref: "#/components/schemas/KeyCreationTime"}}
      responses:
        "200": {$ref: "#/components/responses/Outcome"}
        default: {$ref: "#/components/responses/Error"}
  /v1/transaction:
    get:
      operationId: showTransaction
      summary: Reads the state of a handle or a key, with a commit's time, owner and positions. It decides nothing.
      parameters:
        - {name: handle, in: query, description: Give either this or key., schema: {type: string}}
        - {name: key, in: query, schema: {type: string}}
        - {name: records, in: query, description: Includes the records that you may read., schema: {type: boolean, default: false}}
      responses:
        "200": {$ref: "#/components/responses/Outcome"}
        default: {$ref: "#/components/responses/Error"}
  /v1/resolve:
    post:
      operationId: resolveOutcome
      summary: Returns the final outcome. It aborts an open transaction and closes an unused key.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                handle: {type: string, description: Gives COMMITTED or ABORTED.}
                key: {type: string, description: Gives COMMITTED or CLOSED.}
                key_created_at: {$ref: "#/components/schemas/KeyCreationTime"}
              additionalProperties: false
              oneOf: [{required: [handle]}, {required: [key]}]
              dependentRequired: {key_created_at: [key]}
      responses:
        "200": {$ref: "#/components/responses/Outcome"}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    password: {type: http, scheme: basic, description: A SCRAM user's name and password.}
    certificate: {type: mutualTLS}
  schemas:
    KeyCreationTime:
      type: string
      format: date-time
      description: A negative answer becomes status 410 if a commit since this time may have expired or been lost.
    Record:
      type: object
      required: [topic]
      anyOf: [{required: [value]}, {required: [value_base64]}]
      additionalProperties: false
      properties:
        topic: {type: string}
        partition: {type: integer, minimum: 0}
        timestamp: {type: integer, format: int64, minimum: 0}
        key: {type: [string, "null"]}
        key_base64: {type: [string, "null"], contentEncoding: base64}
        value: {type: [string, "null"]}
        value_base64: {type: [string, "null"], contentEncoding: base64}
        headers:
          type: array
          items:
            type: object
            required: [key]
            additionalProperties: false
            properties:
              key: {type: string}
              value: {type: [string, "null"]}
              value_base64: {type: [string, "null"], contentEncoding: base64}
  responses:
    Commit:
      description: 200, COMMITTED; 409, ABORTED; 202, UNKNOWN, so repeat the request or resolve the key.
      content:
        application/json:
          schema:
            type: object
            required: [outcome]
            properties:
              outcome: {type: string, enum: [COMMITTED, ABORTED, UNKNOWN]}
              handle: {type: string}
              reason: {type: string}
              detail: {type: string}
              duplicate: {type: boolean, description: Another request committed the key.}
              positions:
                type: array
                items:
                  type: object
                  properties: {topic: {type: string}, partition: {type: integer}, offset: {type: integer, format: int64}}
    Outcome:
      description: The state. OPEN and NOT_FOUND may still change; the others are final.
      content:
        application/json:
          schema:
            type: object
            required: [outcome]
            properties:
              outcome: {type: string, enum: [COMMITTED, ABORTED, OPEN, CLOSED, NOT_FOUND]}
              key: {type: string}
              handle: {type: string, description: "For a committed key, the transaction that committed it."}
              reason: {type: string, description: "Why it was aborted, such as TIMED_OUT or DUPLICATE_KEY."}
              key_winner: {type: string, description: "With DUPLICATE_KEY, the transaction that committed the key."}
              shard: {type: integer}
              log_index: {type: integer, format: int64, description: The decision's position in its shard's log.}
              retention_ms: {type: integer, format: int64, description: The period that this answer covers. An older commit of the key may have expired or been lost.}
              horizon: {type: string, format: date-time, description: An earlier commit of the key may have expired.}
              lost_intervals:
                type: array
                items: {type: string, examples: ["2027-01-30T02:00:00Z/2027-01-31T09:30:00Z"]}
                description: A restore or a recovery may have lost a commit of the key in these intervals.
              commit_time: {type: string, format: date-time, description: This and the following fields are only in /v1/transaction.}
              owner: {type: string, description: The principal that opened the producer.}
              transactional_id: {type: string}
              positions:
                type: array
                items:
                  type: object
                  properties: {topic: {type: string}, partition: {type: integer}, offset: {type: integer, format: int64}, record_count: {type: integer}}
              records: {type: array, items: {type: object, description: "The fields of a commit's record, and offset."}}
              notes: {type: array, items: {type: string}, description: One sentence for each detail that is missing.}
    Error:
      description: >
        400, an invalid request or a handle of another cluster; 401, not authenticated;
        403, not allowed; 410, an outcome that may have expired or been lost; 415, a body that is not JSON; 503, retry later.
      content:
        application/json:
          schema:
            type: object
            required: [error]
            properties:
              error: {type: string, examples: [INVALID_REQUEST, NOT_AUTHORIZED, EXPIRED, OUTCOME_LOST, TIMED_OUT]}
              message: {type: string}
              malformed: {type: boolean, description: No copy of this request can take effect.}
