openapi: 3.1.0
info:
  title: Vidalia operator API
  version: "1"
  description: >-
    Checkpoints, proofs and acknowledgments verify under the group key. Every other answer rests on
    one operator's word, which it signs in a last member `answer_signature` if the call has the query
    parameter `answer_nonce`, of 16 bytes. Byte strings are lowercase hex.
paths:
  /v1/requests:
    post:
      operationId: submitRequest
      summary: Submit one signed request and wait for its acknowledgment
      parameters: [&wait {$ref: "#/components/parameters/wait_ms"}]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [request], properties: {request: &hex {$ref: "#/components/schemas/Hex"}}}
      responses: &request_responses
        "200":
          description: The request has an outcome, which may be a rejection
          content: &request_status {application/json: {schema: {$ref: "#/components/schemas/RequestStatus"}}}
        "202": {description: There is no acknowledgment yet, content: *request_status}
        default: &error {$ref: "#/components/responses/Error"}
  /v1/requests/batch:
    post:
      operationId: submitBatch
      summary: Submit up to 1,024 signed requests and wait for their acknowledgments
      description: The response head follows admission and the body the acknowledgments, so a proxy must not buffer it.
      parameters: [*wait]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [requests], properties: {requests: {type: array, maxItems: 1024, items: *hex}}}
          application/octet-stream: &binary {schema: {type: string, format: binary}}
      responses:
        "200":
          description: One entry for each request, in order
          content:
            application/json:
              schema: {type: object, required: [results], properties: {results: {type: array, items: {$ref: "#/components/schemas/RequestStatus"}}}}
            application/octet-stream: *binary
        default: *error
  /v1/requests/{id}:
    get:
      operationId: getRequest
      summary: The acknowledgment of an executed request of any age
      parameters: [{name: id, in: path, required: true, schema: &hex32 {$ref: "#/components/schemas/Hex32"}}, *wait]
      responses: *request_responses
  /v1/checkpoints/latest:
    get:
      operationId: getLatestCheckpoint
      summary: The newest checkpoint
      responses: &checkpoint_responses
        "200": {description: A checkpoint, content: {application/json: {schema: &checkpoint {$ref: "#/components/schemas/Checkpoint"}}}}
        default: *error
  /v1/checkpoints/{period}:
    get:
      operationId: getCheckpoint
      summary: The checkpoint of a period
      parameters: [{name: period, in: path, required: true, schema: &integer {type: integer, format: int64, minimum: 0}}, *wait]
      responses: *checkpoint_responses
  /v1/checkpoints/stream:
    get:
      operationId: streamCheckpoints
      summary: The newest checkpoint and each later one in the order of signing, as server-sent events
      responses:
        "200": {description: Events whose id is the period and whose data is the checkpoint, content: {text/event-stream: {schema: {type: string}}}}
  /v1/receipts/{id}/proof:
    get:
      operationId: getReceiptProof
      summary: A proof of a receipt and its terms
      parameters: &proof_parameters
        - &id {name: id, in: path, required: true, schema: *integer}
        - &period {name: period, in: query, description: "One of the last 32 periods; excludes min_period and max_age_ms", schema: *integer}
        - &min_period {name: min_period, in: query, description: Least period of the newest checkpoint, schema: *integer}
        - &max_age {name: max_age_ms, in: query, description: The checkpoint includes every request acknowledged this long before the call, schema: *integer}
        - *wait
      responses:
        "200": {description: A proof file, content: {application/json: {schema: &proof {$ref: "#/components/schemas/ReceiptProof"}}}}
        default: *error
  /v1/proofs:
    post:
      operationId: getReceiptProofs
      summary: Proofs of up to 256 receipts against one checkpoint
      parameters: [*period, *min_period, *max_age, *wait]
      requestBody: &receipts_body
        required: true
        content:
          application/json:
            schema: {type: object, required: [receipts], properties: {receipts: {type: array, items: *integer}}}
          application/octet-stream: *binary
      responses: &proofs_responses
        "200":
          description: One proof for each receipt, in order
          content:
            application/json: {schema: {type: object, required: [proofs], properties: {proofs: {type: array, items: *proof}}}}
            application/octet-stream: *binary
        default: *error
  /v1/proofs/batch:
    post:
      operationId: getBatchProof
      summary: One proof of up to 256 receipts, their terms and their sites
      parameters: [*period, *min_period, *max_age, *wait]
      requestBody: *receipts_body
      responses:
        "200":
          description: A proof file
          content:
            application/json: {schema: {$ref: "#/components/schemas/BatchProof"}}
            application/octet-stream: *binary
        default: *error
  /v1/accounts/{id}/portfolio:
    get:
      operationId: listPortfolio
      summary: The proved counts of an account at the end of the previous period, and the unproved ids of those receipts
      parameters: *proof_parameters
      responses:
        "200":
          description: With batch proofs of the ids, a portfolio proof
          content:
            application/json:
              schema: {type: object, required: [counts, receipts], properties: {counts: {$ref: "#/components/schemas/CountsProof"}, receipts: {type: array, items: *integer}}}
        default: *error
  /v1/requests/{id}/proof:
    get:
      operationId: getRequestProof
      summary: A proof of the content and the result of a request of any age
      parameters: [{name: id, in: path, required: true, schema: *hex32}, *period, *min_period, *max_age, *wait]
      responses:
        "200": {description: A proof file, content: {application/json: {schema: {$ref: "#/components/schemas/RequestProof"}}}}
        default: *error
  /v1/receipts/{id}/title:
    get:
      operationId: getTitleProof
      summary: A proof of a receipt and of up to 64 requests that led to it
      parameters:
        - *id
        - *period
        - *min_period
        - *max_age
        - *wait
        - {name: version, in: query, description: The version to which the requests lead; by default the proved one, schema: *integer}
        - {name: last_height, in: query, description: The last block to search, schema: *integer}
      responses:
        "200": {description: "A proof file, unless earlier requests remain", content: {application/json: {schema: {$ref: "#/components/schemas/TitleProof"}}}}
        default: *error
  /v1/receipts/{id}:
    get:
      operationId: getReceipt
      summary: The latest state of a receipt, unproved
      parameters: [*id]
      responses:
        "200": {description: A receipt, content: {application/json: {schema: &receipt {$ref: "#/components/schemas/Receipt"}}}}
        default: *error
  /v1/receipts:
    post:
      operationId: getReceipts
      summary: The latest state of up to 65,536 receipts, unproved
      requestBody: *receipts_body
      responses:
        "200":
          description: One entry for each id, in order; null for an unknown receipt
          content:
            application/json: {schema: {type: object, required: [receipts], properties: {receipts: {type: array, items: {oneOf: [*receipt, {type: "null"}]}}}}}
            application/octet-stream: *binary
        default: *error
  /v1/receipts/ages:
    post:
      operationId: getVersionAges
      summary: The time for which this operator has had the latest version of up to 4,096 receipts, unproved
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [receipts], properties: {receipts: {type: array, maxItems: 4096, items: *integer}}}
      responses:
        "200":
          description: One entry for each id, in order; null for an unknown receipt. Unless is_exact, the version may be older.
          content:
            application/json:
              schema:
                type: object
                required: [ages]
                properties:
                  ages: {type: array, items: {type: [object, "null"], required: [version, age_ms, is_exact], properties: {version: *integer, age_ms: *integer, is_exact: {type: boolean}}}}
        default: *error
  /v1/sites/suspended:
    get:
      operationId: listSuspendedSites
      summary: The sites that are suspended at a checkpoint, unproved
      parameters: [*period, *min_period, *max_age, *wait]
      responses:
        "200":
          description: Site ids in ascending order
          content:
            application/json: {schema: {type: object, required: [sites], properties: {sites: {type: array, items: *integer}}}}
        default: *error
  /v1/accounts/{id}:
    get:
      operationId: getAccount
      summary: The latest keys of an account, unproved
      parameters: [*id]
      responses:
        "200": {description: An account, content: {application/json: {schema: &account {$ref: "#/components/schemas/Account"}}}}
        default: *error
  /v1/accounts/{id}/proof:
    get:
      operationId: getAccountProof
      summary: A proof of an account's keys
      parameters: *proof_parameters
      responses:
        "200": {description: A proof, content: {application/json: {schema: {$ref: "#/components/schemas/AccountProof"}}}}
        default: *error
  /v1/sites/{id}:
    get:
      operationId: getSite
      summary: The latest limits, next serial and outstanding totals of a site, unproved
      parameters: [*id]
      responses:
        "200": {description: A site, content: {application/json: {schema: &site {$ref: "#/components/schemas/Site"}}}}
        default: *error
  /v1/sites/{id}/proof:
    get:
      operationId: getSiteProof
      summary: A proof of a site and its outstanding totals
      parameters: *proof_parameters
      responses:
        "200": {description: A proof, content: {application/json: {schema: {$ref: "#/components/schemas/SiteProof"}}}}
        default: *error
  /v1/sites/{id}/proofs:
    post:
      operationId: getIssuedReceiptProofs
      summary: Proofs of the receipts that a site issued with up to 256 consecutive serials
      parameters: *proof_parameters
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [first_serial, count], properties: {first_serial: *integer, count: *integer}}
          application/octet-stream: *binary
      responses: *proofs_responses
  /v1/accounts/{id}/receipts:
    get:
      operationId: listHoldings
      summary: The active receipts that an account holds or has in pledge, unproved
      parameters: &page_parameters
        - *id
        - &cursor {name: cursor, in: query, description: The next_cursor of the previous page, schema: *integer}
        - &limit {name: limit, in: query, description: "Default 100; at most 1,000 receipts or 5,000 changes", schema: *integer}
        - &digest_flag {name: digest, in: query, description: 'Return only {"digest": HEX}, the SHA-256 hash of the body', schema: {type: boolean}}
        - *period
        - *min_period
        - *max_age
        - *wait
      responses: &receipt_page_responses
        "200":
          description: Receipts in order of id; next_cursor is null after the last
          content:
            application/json:
              schema: {type: object, required: [receipts, next_cursor], properties: {receipts: {type: array, items: *receipt}, next_cursor: &optional_integer {type: [integer, "null"], format: int64, minimum: 0}}}
        default: *error
  /v1/sites/{id}/receipts:
    get:
      operationId: listSiteReceipts
      summary: All receipts of a site, unproved
      parameters: *page_parameters
      responses: *receipt_page_responses
  /v1/sites/{id}/serials:
    get:
      operationId: listIssuedReceipts
      summary: The ids of the receipts that a site issued with up to 256 consecutive serials, unproved
      parameters:
        - *id
        - {name: first_serial, in: query, required: true, schema: *integer}
        - {name: count, in: query, required: true, schema: *integer}
        - *min_period
        - *wait
      responses:
        "200":
          description: One id for each serial, in order
          content:
            application/json: {schema: {type: object, required: [receipts], properties: {receipts: {type: array, items: *integer}}}}
        default: *error
  /v1/sites/{id}/quota:
    get:
      operationId: getSiteQuota
      summary: How much of its receipt limits a site has used, unproved
      parameters:
        - *id
      responses:
        "200":
          description: The active receipts, the bound of `receipt_count`, and the lowest serial that the site cannot issue now
          content:
            application/json: {schema: {type: object, required: [active_count, lifetime_limit, serial_limit], properties: {active_count: *integer, lifetime_limit: *integer, serial_limit: *integer}}}
        default: *error
  /v1/receipts/{id}/history:
    get:
      operationId: listReceiptChanges
      summary: The changes of a receipt, unproved
      parameters:
        - *id
        - *cursor
        - *limit
        - &cursor_period {name: cursor_period, in: query, description: The period of the checkpoint up to which the cursor was read, schema: *integer}
        - &from_height {name: from_height, in: query, description: The first block if there is no cursor, schema: *integer}
        - &last_height {name: last_height, in: query, description: The last block, schema: *integer}
        - *digest_flag
      responses: &change_page_responses
        "200":
          description: Changes in order of execution. A page may be empty although has_more is true.
          content:
            application/json:
              schema:
                type: object
                required: [changes, next_cursor, has_more, first_height]
                properties:
                  changes: {type: array, items: {$ref: "#/components/schemas/Change"}}
                  next_cursor: *integer
                  has_more: {type: boolean}
                  first_height: *integer
                  cursor_period: {type: integer, format: int64, minimum: 0, description: "Without last_height, the period to send with next_cursor"}
        default: *error
  /v1/changes:
    get:
      operationId: listChanges
      summary: The feed of all committed operations, unproved
      parameters:
        - *cursor
        - *limit
        - *cursor_period
        - *from_height
        - *last_height
        - *digest_flag
        - {name: account, in: query, description: "Only changes that name this account, and every enforcement", schema: *integer}
        - {name: released_by, in: query, description: "With account, also the releases by these up to 256 accounts, separated by commas", schema: {type: string}}
        - *wait
      responses: *change_page_responses
  /v1/requests/{id}/history:
    get:
      operationId: getRequestHistory
      summary: The result of a request of any age, signed by this operator
      parameters: [{name: id, in: path, required: true, schema: *hex32}]
      responses:
        "200":
          description: The result, or null if no block with a timestamp in the searched range has one
          content:
            application/json:
              schema:
                type: object
                required: [result, first_timestamp_ms, last_timestamp_ms, identity_key, signature]
                properties:
                  result:
                    type: [object, "null"]
                    required: [outcome, height, timestamp_ms, first_receipt, first_account]
                    properties:
                      outcome: &outcome {$ref: "#/components/schemas/Outcome"}
                      height: *integer
                      timestamp_ms: *integer
                      first_receipt: *optional_integer
                      first_account: *optional_integer
                  first_timestamp_ms: *integer
                  last_timestamp_ms: *integer
                  identity_key: *hex32
                  signature: *hex
        default: *error
  /v1/committee/proof:
    get:
      operationId: getCommitteeProof
      summary: A proof of the first governance leaf, which has the members, under the latest checkpoint
      responses:
        "200": {description: A proof, content: {application/json: {schema: {$ref: "#/components/schemas/CommitteeProof"}}}}
        default: *error
  /v1/blocks/{height}:
    get:
      operationId: getBlock
      summary: The digest of an executed block, unproved
      parameters: [{name: height, in: path, required: true, schema: *integer}]
      responses:
        "200":
          description: A block
          content:
            application/json:
              schema: {type: object, required: [height, state_root, digest], properties: {height: *integer, state_root: *hex32, digest: &digest {$ref: "#/components/schemas/BlockDigest"}}}
        default: *error
  /v1/info:
    get:
      operationId: getInfo
      summary: The registry's id, group key and operators; usable as a registry file
      responses:
        "200":
          description: The registry
          content:
            application/json:
              schema:
                type: object
                required: [format_version, name, registry_id, group_public_key, test_state, operators]
                properties:
                  format_version: *integer
                  name: {type: string}
                  registry_id: *hex32
                  group_public_key: {type: [string, "null"], pattern: "^[0-9a-f]{192}$"}
                  test_state: {type: [object, "null"]}
                  operators: {type: array, items: {type: object, required: [id, api_url], properties: {id: *integer, api_url: {type: string}}}}
        default: *error
  /v1/governance:
    get:
      operationId: getGovernance
      summary: The committee, the running key ceremony and the proposals, unproved
      parameters: [{name: proposal, in: query, description: A proposal whose content must not be omitted, schema: *hex32}]
      responses: &object_responses
        "200": {description: See docs/http-api.md, content: {application/json: {schema: {type: object}}}}
        default: *error
  /v1/governance/check:
    post:
      operationId: checkProposal
      summary: The reason, in `refusal`, for which the ledger would not open a proposal; null if it would
      requestBody:
        content: {application/json: {schema: {type: object, required: [change, expires_at_ms], properties: {change: {}, binding: {}, expires_at_ms: *integer}}}}
      responses: *object_responses
  /v1/status:
    get:
      operationId: getStatus
      summary: The operator's progress; fields beyond these are diagnostic and may change
      responses:
        "200":
          description: The status
          content:
            application/json:
              schema: {type: object, required: [height, state_root, key_epoch, signing], properties: {height: *integer, state_root: {oneOf: [*hex, {type: "null"}]}, key_epoch: *integer, signing: {type: boolean}}}
  /v1/openapi.json:
    get:
      operationId: getOpenApiDescription
      summary: This description
      responses: *object_responses
  /readyz:
    get:
      operationId: getReadiness
      summary: Whether the operator is caught up and periods are signed on time
      responses:
        "200": {description: The operator is ready}
        default: *error
components:
  parameters:
    wait_ms:
      name: wait_ms
      in: query
      description: Longest wait for the answer, at most 30000. The default is 5000 for a submission and 0 otherwise.
      schema: *integer
  responses:
    Error:
      description: An error. Statuses 429 and 503 have a Retry-After header.
      content: {application/json: {schema: &error_schema {$ref: "#/components/schemas/Error"}}}
  schemas:
    Hex: {type: string, pattern: "^([0-9a-f]{2})*$"}
    Hex32: {type: string, pattern: "^[0-9a-f]{64}$", minLength: 64, maxLength: 64}
    Signature: {type: string, pattern: "^[0-9a-f]{96}$", minLength: 96, maxLength: 96}
    Outcome:
      type: string
      enum: [committed, invalid_operation, wrong_key, unknown_receipt, unknown_account, unknown_site,
             receipt_retired, not_holder, pledged, not_pledgee, version_conflict, not_warehouse, site_inactive,
             wrong_serial, quota_exceeded, capacity_exceeded, invalid_quantity, invalid_key, governance_refused]
    Path: {type: array, items: *hex32, description: Merkle siblings from the leaf upward}
    TreeHead: {type: object, required: [root, size], properties: {root: *hex32, size: *integer}}
    Error:
      type: object
      required: [code, message]
      properties:
        code:
          type: string
          enum: [malformed_request, invalid_signature, invalid_expiry, too_large, not_found, not_signed,
                 period_expired, overloaded, rate_limited, not_ready, internal, method_not_allowed, disabled]
        message: {type: string}
    Checkpoint: {type: object, required: [period, root, signature], properties: {period: *integer, root: *hex32, signature: &signature {$ref: "#/components/schemas/Signature"}}}
    Receipt:
      type: object
      required: [id, holder, pledgee, quantity, version, terms_index, site, commodity, unit, status]
      properties:
        id: *integer
        holder: *integer
        pledgee: *optional_integer
        quantity: *integer
        version: *integer
        terms_index: *integer
        site: *integer
        commodity: *integer
        unit: {type: string, enum: [gram, centipound]}
        status: {type: string, enum: [active, split, cancelled]}
    Change:
      type: object
      required: [cursor, height, timestamp_ms, request_id, signer, kind]
      properties:
        cursor: *integer
        height: *integer
        timestamp_ms: *integer
        request_id: *hex32
        signer: *integer
        kind: {type: string, enum: [issue, transfer, pledge, release, enforce, split, cancel, open_account, rotate_key]}
        receipt: *integer
        version: *integer
        holder: *integer
        pledgee: *integer
        parts: {type: array, items: *integer}
        account: *integer
        site: *integer
        commodity: *integer
        quantity: *integer
        unit: {type: string, enum: [gram, centipound]}
        terms_index: *integer
        part_quantities: {type: array, items: *integer}
    ReceiptProof:
      type: object
      required: [format_version, checkpoint, state, receipt, receipt_path, terms, terms_path]
      properties:
        format_version: *integer
        checkpoint: *checkpoint
        state: &state
          type: object
          required: [format_version, registry_id, height, timestamp_ms, receipts, terms, accounts, sites, blocks, system]
          properties:
            format_version: *integer
            registry_id: *hex32
            height: *integer
            timestamp_ms: *integer
            receipts: &tree {$ref: "#/components/schemas/TreeHead"}
            terms: *tree
            accounts: *tree
            sites: *tree
            blocks: *tree
            system: *tree
        receipt: *receipt
        receipt_path: &path {$ref: "#/components/schemas/Path"}
        terms: &terms {type: object, required: [index, site, serial, text], properties: {index: *integer, site: *integer, serial: *integer, text: *hex}}
        terms_path: *path
    Account: {type: object, required: [id, key, recovery_key], properties: {id: *integer, key: *hex32, recovery_key: {oneOf: [*hex32, {type: "null"}]}}}
    Site:
      type: object
      required: [id, name, warehouse, limits, next_serial, receipt_count, account_count, totals]
      properties:
        id: *integer
        name: {type: string}
        warehouse: *integer
        limits:
          type: object
          required: [receipt_quota, account_quota, capacity_tonnes, is_active]
          properties: {receipt_quota: *integer, account_quota: *integer, capacity_tonnes: *integer, is_active: {type: boolean}}
        next_serial: *integer
        receipt_count: *integer
        account_count: *integer
        totals:
          type: array
          items: {type: object, required: [commodity, unit, quantity], properties: {commodity: *integer, unit: {type: string, enum: [gram, centipound]}, quantity: *integer}}
    AccountProof:
      type: object
      required: [format_version, checkpoint, state, leaf, path]
      properties: {format_version: *integer, checkpoint: *checkpoint, state: *state, leaf: *account, path: *path}
    SiteProof:
      type: object
      required: [format_version, checkpoint, state, leaf, path]
      properties: {format_version: *integer, checkpoint: *checkpoint, state: *state, leaf: *site, path: *path}
    CommitteeProof:
      type: object
      required: [governance, leaf, path]
      properties:
        governance:
          type: object
          required: [format_version, checkpoint, state, leaf, path]
          properties: {format_version: *integer, checkpoint: *checkpoint, state: *state, leaf: *tree, path: *path}
        leaf: *hex
        path: *path
    BlockDigest:
      type: object
      required: [registry_id, record, state_root]
      properties:
        registry_id: *hex32
        record: &record
          type: object
          required: [height, timestamp_ms, block_hash, parent_state_root, results]
          properties: {height: *integer, timestamp_ms: *integer, block_hash: *hex32, parent_state_root: *hex32, results: *tree}
        state_root: *hex32
    Acknowledgment:
      type: object
      required: [format_version, result, index, path, block, signature]
      properties:
        format_version: *integer
        result: &result
          type: object
          required: [request_id, expires_at_ms, outcome, operation_index, first_receipt, first_account]
          properties:
            request_id: *hex32
            expires_at_ms: *integer
            outcome: *outcome
            operation_index: *integer
            first_receipt: *integer
            first_account: *integer
        index: *integer
        path: *path
        block: *digest
        signature: *signature
    BatchProof:
      type: object
      required: [format_version, checkpoint, state, pages]
      properties:
        format_version: *integer
        checkpoint: *checkpoint
        state: *state
        pages:
          type: array
          items:
            type: object
            required: [receipts, receipt_nodes, terms, terms_nodes, sites, site_nodes]
            properties:
              receipts: {type: array, items: *receipt}
              receipt_nodes: &nodes {type: array, items: *hex32}
              terms: {type: array, items: *terms}
              terms_nodes: *nodes
              sites: {type: array, items: *site}
              site_nodes: *nodes
    CountsProof:
      type: object
      required: [format_version, checkpoint, state, commitment, commitment_path, leaf, path]
      properties:
        format_version: *integer
        checkpoint: *checkpoint
        state: *state
        commitment: {type: object, required: [state_root, counts], properties: {state_root: *hex32, counts: *tree}}
        commitment_path: *path
        leaf:
          type: object
          required: [first_account, counts]
          properties:
            first_account: *integer
            counts: {type: array, items: {type: object, required: [held, pledged], properties: {held: *integer, pledged: *integer}}}
        path: *path
    ExecutedRequest:
      type: object
      required: [key, body, result, index, path, block]
      properties:
        key: *hex32
        body:
          type: object
          required: [format_version, signer, expires_at_ms, nonce, operations]
          properties:
            format_version: *integer
            signer: &variant {type: object, description: "One field, whose name is the variant"}
            expires_at_ms: *integer
            nonce: *integer
            operations: {type: array, items: *variant}
        result: *result
        index: *integer
        path: *path
        block: *record
    RequestProof:
      type: object
      required: [format_version, request, anchor]
      properties:
        format_version: *integer
        request: &executed_request {$ref: "#/components/schemas/ExecutedRequest"}
        anchor:
          type: object
          required: [blocks_tree]
          properties:
            blocks_tree: {type: object, required: [checkpoint, state, block_path], properties: {checkpoint: *checkpoint, state: *state, block_path: *path}}
    TitleProof:
      type: object
      required: [format_version, current, requests, test_genesis]
      properties:
        format_version: *integer
        current: *proof
        requests: {type: array, items: {type: object, required: [request, block_path], properties: {request: *executed_request, block_path: *path}}}
        test_genesis: {type: [object, "null"]}
    RequestStatus:
      type: object
      required: [status]
      properties:
        status: {type: string, enum: [acknowledged, pending, refused]}
        acknowledgment: {$ref: "#/components/schemas/Acknowledgment"}
        request_id: *hex32
        error: *error_schema
