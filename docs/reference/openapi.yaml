openapi: 3.1.0
info:
  title: Seawall
  version: 0.6.0
  description: |
    Any controller takes any call, with a user's client certificate. Readers may only GET.
    A path below /v1/nodes/NAME is passed on to that node, which also serves the rest of it on its own socket.
    Responses may gain fields.
servers:
  - url: https://{controller}:7443
    variables:
      controller: {default: 10.0.0.31}
security:
  - certificate: []

paths:
  /v1/status:
    get:
      summary: Every node's status, and what clients get, as this controller hears it
      responses:
        "200": {description: The mesh, content: {application/json: {schema: {$ref: "#/components/schemas/Mesh"}}}}
        default: &error {$ref: "#/components/responses/Error"}
  /v1/history:
    get:
      summary: The last hour of traffic, in steps of 5 s
      responses: &object
        "200": {description: Done, content: {application/json: {schema: {type: object}}}}
        default: *error
  /v1/attacks:
    get:
      summary: The newest attack reports
      externalDocs: {url: api.md#attack-reports-and-the-webhook}
      parameters:
        - {name: count, in: query, schema: {type: integer, minimum: 1}}
      responses: *object
  /v1/founding:
    get:
      summary: Whether the controllers have a store
      responses: &founding
        "200": {description: The state, content: {application/json: {schema: {$ref: "#/components/schemas/Founding"}}}}
        default: *error
    post:
      summary: Start the store of a new mesh, or replace one that is lost
      externalDocs: {url: ../operating/recovery.md#founding}
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, properties: {new_mesh: {type: boolean}, force: {type: boolean}}}
      responses: *founding

  /v1/rules:
    get:
      summary: List rules
      parameters:
        - {name: list, in: query, schema: {type: string}, example: manual}
        - {name: within, in: query, description: Only sources within this prefix, schema: {type: string}, example: 192.0.2.0/24}
        - {name: requests, in: query, description: Only request rules, schema: {type: boolean}}
        - {name: offset, in: query, schema: {type: integer, minimum: 0}}
        - {name: limit, in: query, schema: {type: integer, default: 1000, maximum: 250000}}
      responses:
        "200":
          description: One page
          content:
            application/json:
              schema:
                type: object
                required: [version, total, rules]
                properties:
                  version: {type: integer}
                  total: {type: integer}
                  rules: {type: array, items: {$ref: "#/components/schemas/Rule"}}
        default: *error
  /v1/rules/changes:
    post:
      summary: Add and remove rules, as one version
      externalDocs: {url: rules.md}
      parameters:
        - {name: list, in: query, schema: {type: string, default: manual}}
        - {name: strict, in: query, description: Refuse the write if it touches a protected source, schema: {type: boolean}}
        - {name: check_list, in: query, description: Refuse to remove a rule that only another list holds, schema: {type: boolean}}
        - {name: replace, in: query, description: Empty the list first, schema: {type: boolean}}
        - &id {name: id, in: query, description: A write that is repeated with the same id applies once, schema: {type: string}}
        - &note {name: note, in: query, description: For the history, schema: {type: string}}
        - &force {name: force, in: query, description: Pass the guards, schema: {type: boolean}}
        - &dry_run {name: dry_run, in: query, description: Show the changes and make none, schema: {type: boolean}}
        - &shown {name: limit, in: query, description: How many changes a dry run shows, schema: {type: integer, default: 1000, maximum: 100000}}
        - &wait {name: wait, in: query, description: Answer once the version is acknowledged, schema: {type: boolean}}
        - &timeout {name: timeout_s, in: query, schema: {type: integer, default: 20, maximum: 60}}
      requestBody:
        required: true
        description: One change a line, applied in order
        content: {text/plain: {schema: {type: string}, example: drop 192.0.2.0/24 for 1h}}
      responses: &write
        "200": {description: The effect, content: {application/json: {schema: {$ref: "#/components/schemas/Effect"}}}}
        default: *error
  /v1/rules/lists:
    get:
      summary: The number of rules in each list
      responses:
        "200":
          description: The lists
          content:
            application/json:
              schema:
                type: object
                required: [version, lists]
                properties: {version: {type: integer}, lists: {type: object, additionalProperties: {type: integer}}}
        default: *error
  /v1/rules/lists/{list}:
    parameters:
      - {name: list, in: path, required: true, schema: {type: string}, example: feed}
    put:
      summary: Make a list hold the sources in a file
      parameters:
        - {name: rule, in: query, description: What each source gets, schema: {type: string, default: drop}}
        - {name: column, in: query, description: Of a CSV file, schema: {type: string}, example: address}
        - *id
        - *note
        - *force
        - *dry_run
        - *shown
        - *wait
        - *timeout
      requestBody:
        required: true
        content: {text/plain: {schema: {type: string}, example: "address,seen\n192.0.2.7,today\n"}}
      responses: *write
    delete:
      summary: Empty a list
      parameters: [*id, *note, *force, *dry_run, *shown, *wait, *timeout]
      responses: *write
  /v1/rules/undo:
    post:
      summary: Take one version's changes back
      parameters: [{name: version, in: query, required: true, schema: {type: integer}}, *id, *note, *force, *dry_run, *shown, *wait, *timeout]
      responses: *write
  /v1/rules/backup:
    get:
      summary: Every list, as text
      responses: &text
        "200": {description: Done, content: {text/plain: {schema: {type: string}}}}
        default: *error
  /v1/rules/restore:
    post:
      summary: Make every list hold what a backup holds
      parameters: [*id, *note, *force, *dry_run, *shown, *wait, *timeout,
        {name: offset, in: query, description: Where this part of a large backup begins. All parts have one id, schema: {type: integer}},
        {name: more, in: query, description: Another part follows, schema: {type: boolean}}]
      requestBody:
        required: true
        description: It may be compressed with zstd
        content: {text/plain: {schema: {type: string}}}
      responses: *write
  /v1/rules/resume:
    post:
      summary: End the hold that follows the loss of the store
      requestBody:
        content: {application/json: {schema: {type: object, properties: {after_restore: {type: boolean}}}}}
      responses: &progress
        "200": {description: The rules' state, content: {application/json: {schema: {$ref: "#/components/schemas/Progress"}}}}
        default: *error
  /v1/rules/version:
    get:
      summary: The newest version, and the one that each node holds
      parameters:
        - {name: acknowledged, in: query, description: First wait until this version is acknowledged, schema: {type: integer}}
        - *timeout
      responses: *progress
  /v1/rules/history:
    get:
      summary: Who wrote each version, newest first
      parameters:
        - {name: user, in: query, schema: {type: string}}
        - {name: mine, in: query, schema: {type: boolean}}
        - {name: until, in: query, description: The newest version to show, schema: {type: integer}}
        - {name: limit, in: query, schema: {type: integer, default: 50, maximum: 10000}}
      responses:
        "200":
          description: The writes
          content:
            application/json:
              schema: {type: object, required: [writes], properties: {writes: {type: array, items: {$ref: "#/components/schemas/Effect"}}}}
        default: *error
  /v1/explain:
    get:
      summary: What sites do with a packet from an address, and why
      parameters:
        - {name: address, in: query, required: true, schema: {type: string}, example: 192.0.2.7}
        - {name: packet, in: query, schema: {type: string}, example: proto udp}
      responses:
        "200":
          description: The verdict
          content:
            application/json:
              schema:
                type: object
                required: [address, verdict, decided_by, rules]
                properties:
                  address: {type: string}
                  verdict: {type: string}
                  decided_by: {oneOf: [{type: "null"}, {$ref: "#/components/schemas/Rule"}]}
                  rules: {type: array, items: {$ref: "#/components/schemas/Rule"}}
        default: *error

  /v1/steering:
    get:
      summary: Each site's load and announcements, and the latest decisions
      externalDocs: {url: ../operating/steering.md}
      responses: &steering
        "200": {description: Steering's state, content: {application/json: {schema: {$ref: "#/components/schemas/Steering"}}}}
        default: *error
  /v1/steering/plan:
    get:
      summary: Export the plan, with the mode, pins and drains
      responses: *object
    post:
      summary: Import a plan
      requestBody: {required: true, content: {application/json: {schema: {type: object}}}}
      responses: *steering
  /v1/steering/mode:
    post:
      summary: Let the planner act, only advise, or rest
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [mode], properties: {mode: {enum: [auto, advise, frozen]}}}
            example: {mode: advise}
      responses: *steering
  /v1/steering/pin:
    post:
      summary: Hold links at one export action
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [lever, links]
              properties:
                lever: {enum: [announce, prepend-1, prepend-2, prepend-3, withdraw]}
                links: &links {type: array, description: "SITE/NEIGHBOUR, or SITE for all of its links", items: {type: string}}
                force: {type: boolean}
      responses: *steering
  /v1/steering/unpin:
    post:
      summary: Give links back to the planner
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [links], properties: {links: *links, force: {type: boolean}}}}}
      responses: *steering
  /v1/steering/drain:
    post:
      summary: Withdraw sites or single machines
      requestBody: &sites
        required: true
        content:
          application/json:
            schema: {type: object, required: [sites], properties: {sites: {type: array, items: {type: string}}, force: {type: boolean}}}
      responses: *steering
  /v1/steering/undrain:
    post:
      summary: Bring them back
      requestBody: *sites
      responses: *steering
  /v1/steering/reshape:
    post:
      summary: Shape the baseline again at the next calm
      responses: *steering

  /v1/ledger:
    get:
      summary: The ledger's voters
      externalDocs: {url: ../internals/ledger.md}
      responses: &ledger
        "200": {description: The ledger's state, content: {application/json: {schema: {$ref: "#/components/schemas/Ledger"}}}}
        default: *error
  /v1/ledger/retire:
    post:
      summary: Take away the vote of an origin that is gone
      requestBody: &origin
        required: true
        content: {application/json: {schema: {type: object, required: [origin], properties: {origin: {type: string}, force: {type: boolean}}}}}
      responses: *ledger
  /v1/ledger/reinstate:
    post:
      summary: Give a retired origin its vote back
      requestBody: *origin
      responses: *ledger
  /v1/ledger/force-change:
    post:
      summary: Make a change of voters that is held back, though a retry may then run twice
      requestBody:
        content: {application/json: {schema: {type: object, properties: {without: {type: array, description: Nodes whose keys are given up, items: {type: string}}}}}}
      responses: *ledger
  /v1/ledger/force-keys:
    post:
      summary: Let gateways take a new ledger.key or scope at once, though a retry may then run twice
      requestBody:
        content: {application/json: {schema: {type: object, properties: {service: {type: string, description: Whose earlier keys are given up}}}}}
      responses: *ledger

  /v1/nodes/{node}/v1/node:
    parameters: &node [{name: node, in: path, required: true, schema: {type: string}}]
    get:
      summary: One node's status
      responses: *object
  /v1/nodes/{node}/v1/routes:
    parameters: *node
    get:
      summary: The paths that the node serves, with their methods
      responses:
        "200": {description: The routes, content: {application/json: {schema: {type: object, additionalProperties: {type: array, items: {type: string}}}}}}
        default: *error
  /v1/nodes/{node}/metrics:
    parameters: *node
    get:
      summary: Its metrics, for Prometheus
      responses: *text
  /v1/nodes/{node}/v1/reload:
    parameters: *node
    post:
      summary: Have it read its profile and certificates again
      responses: *object

  /v1/nodes/{gateway}/v1/restart:
    parameters: &gateway [{name: gateway, in: path, required: true, schema: {type: string}}]
    post:
      summary: Hand a gateway's or a site's connections to a new process
      x-also-at: site
      responses: *object
  /v1/nodes/{gateway}/v1/trace:
    parameters: *gateway
    get:
      summary: The lines of its access log for one request id or one key. It needs a writer
      externalDocs: {url: ../operating/tracing.md}
      parameters:
        - {name: id, in: query, schema: {type: string}, example: mkwdrbqhfnstjcpgdwhb}
        - {name: key, in: query, description: Or key_base64, schema: {type: string}}
      responses:
        "200":
          description: Up to 100 lines, oldest first
          content:
            application/json:
              schema:
                type: object
                required: [requests, complete]
                properties: {requests: {type: array, items: {type: object}}, complete: {type: boolean}}
        default: *error
  /v1/nodes/{gateway}/v1/request-rules:
    parameters: *gateway
    get:
      summary: Its request rules and their counts
      responses: *object
  /v1/nodes/{gateway}/v1/traits/top:
    parameters: *gateway
    get:
      summary: The busiest values of one trait of requests, over the whole mesh
      description: A value is null until a request with it has reached this gateway, so ask again after 2 s.
      parameters:
        - {name: trait, in: query, required: true, schema: {type: string}, example: agent}
        - {name: count, in: query, schema: {type: integer, minimum: 1, maximum: 200, default: 20}}
      responses:
        "200": {description: The busiest first, content: {application/json: {schema: {type: array, items: {type: object}}}}}
        default: *error
  /v1/nodes/{gateway}/v1/account:
    parameters: *gateway
    post:
      summary: The digest by which rules and logs know a credential
      requestBody: {required: true, content: {text/plain: {schema: {type: string}, example: sk_test_123}}}
      responses:
        "200": {description: The digest, content: {application/json: {schema: {type: object, required: [account], properties: {account: {type: string}}}}}}
        default: *error
  /v1/nodes/{gateway}/v1/ledger/key:
    parameters: *gateway
    get:
      summary: Look an idempotency key up
      description: For bytes that are not UTF-8, give key_base64, account_base64 or former_account_base64.
      parameters:
        - {name: key, in: query, schema: {type: string}, example: order-7}
        - {name: service, in: query, description: Needed if the mesh has several, schema: {type: string}, example: payments}
        - {name: account, in: query, description: Needed if the service has accounts, schema: {type: string}, example: ""}
        - {name: host, in: query, description: The request's Host, schema: {type: string}, example: pay.example}
      responses: &key
        "200": {description: The key's state, content: {application/json: {schema: {$ref: "#/components/schemas/Key"}}}}
        default: *error
  /v1/nodes/{gateway}/v1/ledger/resolve:
    parameters: *gateway
    post:
      summary: Say what became of one request
      externalDocs: {url: ../operating/lost-outcomes.md}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [outcome]
              properties:
                key: {type: string}
                service: {type: string}
                account: {type: string}
                former_account: {type: string}
                host: {type: string}
                outcome: &outcome {enum: [done, not-run]}
                answer: {$ref: "#/components/schemas/SuppliedResponse"}
                stopped: &stopped {type: array, description: Gateways out of reach that are certain to have ended, items: {type: string}}
      responses: *key
  /v1/nodes/{gateway}/v1/ledger/lost:
    parameters: *gateway
    get:
      summary: Up to 1,000 keys whose outcome was lost. It needs a writer
      parameters:
        - {name: after, in: query, description: The last page's next, schema: {type: string}, example: null}
      responses:
        "200":
          description: One page
          content:
            application/json:
              schema:
                type: object
                required: [lost, unheard_voters]
                properties:
                  lost:
                    type: array
                    items:
                      type: object
                      required: [id]
                      properties: {id: {type: string}, time: {type: string}, service: {type: string}, key: {type: string}, account: {type: string}, origin: {type: string}}
                  next: {type: string}
                  unheard_voters: {type: integer}
        default: *error
  /v1/nodes/{gateway}/v1/ledger/resolve-all:
    parameters: *gateway
    post:
      summary: Say what became of many lost outcomes
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [outcome, ids]
              properties:
                outcome: *outcome
                ids: {type: array, maxItems: 1000, items: {type: string}}
                answers: {type: object, description: By id, additionalProperties: {$ref: "#/components/schemas/SuppliedResponse"}}
                stopped: *stopped
                dry_run: {type: boolean}
      responses:
        "200":
          description: The counts, and the reason for each id that was refused
          content:
            application/json:
              schema:
                type: object
                properties:
                  resolved: {type: integer}
                  unchanged: {type: integer}
                  refused: {type: array, items: {type: object, properties: {id: {type: string}, error: {type: string}}}}
        default: *error
  /v1/nodes/{gateway}/v1/ledger/stopped:
    parameters: *gateway
    post:
      summary: Let the keys expire that a silent gateway holds, once it is known to have ended
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [gateway], properties: {gateway: {type: string}}}
            example: {gateway: unknown}
      responses:
        "200":
          description: How many claims became lost outcomes, which expire after one retention
          content:
            application/json:
              schema: {type: object, properties: {claims: {type: integer}}}
        default: *error
  /v1/nodes/{gateway}/v1/ledger/successes:
    parameters: *gateway
    get: &gone {summary: Replaced by resolve-all, deprecated: true, responses: {"410": *error}}
  /v1/nodes/{gateway}/v1/ledger/identify: {parameters: *gateway, post: *gone}
  /v1/nodes/{gateway}/v1/ledger/checked: {parameters: *gateway, post: *gone}

  /v1/nodes/{site}/v1/lease:
    parameters: &site [{name: site, in: path, required: true, description: "A site, or one of its machines", schema: {type: string}}]
    get:
      summary: The rule version that it enforces, and how long it may go on announcing
      responses: &lease
        "200": {description: The lease, content: {application/json: {schema: {$ref: "#/components/schemas/Lease"}}}}
        default: *error
  /v1/nodes/{site}/v1/lease/override:
    parameters: *site
    put:
      summary: Let it announce without a lease, which gives up the promise on rules
      parameters:
        - {name: for, in: query, required: true, description: At most 24h, schema: {type: string}, example: 10m}
      responses: *lease
    delete:
      summary: End that
      responses: *lease
  /v1/nodes/{site}/v1/filter/top:
    parameters: *site
    get:
      summary: Its busiest sources
      parameters:
        - {name: count, in: query, schema: {type: integer, default: 20, maximum: 1000}}
        - {name: length, in: query, description: Of the prefixes by which sources are grouped, schema: {type: integer, default: 24}}
      responses:
        "200":
          description: The busiest first
          content:
            application/json:
              schema:
                type: array
                items: {type: object, properties: {source: {type: string}, packets_per_s: {type: number}, bits_per_s: {type: number}, dropped_share: {type: number}}}
        default: *error
  /v1/nodes/{site}/v1/filter/counts:
    parameters: *site
    get:
      summary: The packets that each counting rule has matched
      responses: *object
  /v1/nodes/{site}/v1/filter/capture:
    parameters: *site
    post:
      summary: Begin to capture packets
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [id], properties: {id: {type: integer, description: Any number. It names the capture}, source: {type: string}, verdicts: {type: array, items: {type: string}}, packets: {type: integer}, seconds: {type: number}, bytes: {type: integer}}}
      responses: *object
  /v1/nodes/{site}/v1/filter/capture/result:
    parameters: *site
    post:
      summary: The packets, once the capture is done
      requestBody: {required: true, content: {application/json: {schema: {type: object, required: [id], properties: {id: {type: integer}}}}}}
      responses: *object

components:
  securitySchemes:
    certificate: {type: mutualTLS, description: "node.pem and node.key, from a user's profile"}
  responses:
    Error:
      description: After 400, 403, 409 or 429 nothing has changed. After 503 the outcome of a write is unknown, so repeat it.
      content: {application/json: {schema: {type: object, required: [error], properties: {error: {type: string}}}}}
  schemas:
    Node:
      type: object
      required: [name, up]
      properties:
        name: {type: string}
        up: {type: boolean}
        version: {type: string}
        lacks: {type: array, description: Empty once it is ready, items: {type: string}}
    Mesh:
      type: object
      required: [name, leader, traffic, sites, origins, controllers]
      properties:
        name: {type: string}
        leader: {type: [string, "null"]}
        traffic: {type: object}
        sites: &nodes {type: array, items: {$ref: "#/components/schemas/Node"}}
        controllers: *nodes
        origins:
          type: array
          items: {type: object, required: [name, cap_rps, gateways], properties: {name: {type: string}, cap_rps: {type: number}, gateways: *nodes}}
    Founding:
      type: object
      required: [state, waits_for]
      properties: {state: {enum: [blank, waiting, founding, founded]}, waits_for: {type: string}}
    Rule:
      type: object
      required: [list, rule, since]
      properties: {list: {type: string}, rule: {type: string}, since: {type: integer, description: The version that wrote it}, expires_in_s: {type: integer}}
    Effect:
      type: object
      required: [version, added, replaced, removed, unchanged, protected, kept]
      properties:
        version: {type: integer}
        acknowledged: {type: boolean}
        added: {type: integer}
        replaced: {type: integer}
        removed: {type: integer}
        unchanged: {type: integer}
        protected: {type: integer, description: Not enforced while their sources are protected}
        kept: {type: integer}
    Progress:
      type: object
      required: [version, acknowledged, rules, capacity, on_hold]
      properties: {version: {type: integer}, acknowledged: {type: integer}, rules: {type: integer}, capacity: {type: integer}, on_hold: {type: boolean}}
    Steering:
      type: object
      required: [mode, phase, sites, decisions]
      properties:
        mode: {enum: [auto, advise, frozen]}
        phase: {enum: [calm, shaping, attack]}
        missed_share: {type: number}
        decisions: {type: array, items: {type: object}}
        sites:
          type: array
          items:
            type: object
            required: [name, drained, utilisation, links]
            properties: {name: {type: string}, drained: {type: boolean}, utilisation: {type: number}, links: {type: array, items: {type: object}}}
    Ledger:
      type: object
      required: [seats, majority, retention_s, voters, retired]
      properties:
        seats: {type: integer}
        majority: {type: integer}
        retention_s: {type: number}
        retired: {type: array, items: {type: string}}
        voters: {type: array, items: {type: object, properties: {name: {type: string}, voting: {type: boolean}}}}
        change_held_back: {type: string}
    Key:
      type: object
      required: [state]
      properties: {state: {enum: [unused, running, lost, done, answered]}, status: {type: integer}, request_id: {type: string}, gateway: {type: string}, repeated_at: {type: string}, caution: {type: string}}
    SuppliedResponse:
      type: object
      required: [status]
      properties:
        status: {type: integer, minimum: 200, maximum: 599}
        content_type: {type: string, default: application/json}
        body: {type: string}
        body_base64: {type: string}
    Lease:
      type: object
      required: [enforced, lease_s, override_s]
      properties: {enforced: {type: integer}, lease_s: {type: number}, override_s: {type: number}}
