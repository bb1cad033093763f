openapi: 3.1.0
info:
  title: Keel peer
  version: "1"
  description: >-
    The HTTP interface of one peer. DIR/endpoint.json has its address and token. http-api.md explains
    edits, events, errors and limits. Later versions may add fields to any reply.
servers:
  - url: http://127.0.0.1:7701
security:
  - token: []

paths:
  /api/v1/edits:
    post:
      operationId: submitEdit
      summary: Apply operations as one atomic edit, and reply once it is durable
      parameters:
        - { $ref: "#/components/parameters/IdempotencyKey" }
        - { name: Keel-Burst, in: header, description: The burst of typing that the edit starts or continues; it then holds the edited texts, schema: { type: string, maxLength: 64 } }
        - { name: Keel-Word, in: header, description: "With Keel-Burst: the edits of this peer are not sent to others while a word is unfinished", schema: { enum: [finished, unfinished] } }
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/EditRequest" } } }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/Receipt" } } }
        default: { $ref: "#/components/responses/Error" }
    get:
      operationId: listEdits
      summary: List the stored edits, the last stored first
      description: >-
        One run of typing is one item, and `changes` covers its first three nodes. `complete` is false while older edits
        are being fetched.
      parameters:
        - { $ref: "#/components/parameters/By" }
        - { name: since, in: query, schema: { type: string, format: date-time } }
        - { name: until, in: query, description: Exclusive, schema: { type: string, format: date-time } }
        - { $ref: "#/components/parameters/Subtree" }
        - { $ref: "#/components/parameters/Cursor" }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 200, default: 25 } }
      responses:
        "200":
          description: A page
          content: { application/json: { schema: { $ref: "#/components/schemas/EditPage" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/edits/missing:
    post:
      operationId: listMissingEdits
      summary: The edits that this peer does not show; replies as soon as there are none, or after waitMs
      parameters:
        - { name: waitMs, in: query, schema: { type: integer, minimum: 0, maximum: 3600000, default: 0 } }
      requestBody:
        required: true
        content: { application/json: { schema: { type: object, required: [edits], properties: { edits: { type: array, maxItems: 10000, items: { type: string } } } } } }
      responses:
        "200":
          description: Success
          content:
            application/json:
              schema: { type: object, required: [missing], properties: { missing: { type: array, items: { type: string } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/edits/{id}:
    get:
      operationId: awaitEdit
      summary: Reply as soon as this peer shows the edit; 404 after waitMs
      parameters:
        - { $ref: "#/components/parameters/Id" }
        - { name: waitMs, in: query, schema: { type: integer, minimum: 0, maximum: 3600000, default: 0 } }
      responses:
        "200":
          description: Success
          content:
            application/json:
              schema: { type: object, required: [edit], properties: { edit: { type: string } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/edits/{id}/origin:
    get:
      operationId: getOrigin
      summary: The author and time of the edit that holds an id; empty if it is not stored here
      description: >-
        The id may be a conflict's `entry`. `after` is the sibling that the moved node would follow, or null.
      parameters:
        - { $ref: "#/components/parameters/Id" }
        - { name: node, in: query, description: Adds `after` if the id is a move of this node, schema: { type: string } }
      responses:
        "200":
          description: Success
          content:
            application/json:
              schema: { type: object, properties: { author: { type: string }, timeMillis: { type: integer }, after: { type: [string, "null"] } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/edits/{id}/revert:
    post:
      operationId: revertEdit
      summary: Revert anyone's edit, and keep what has changed since
      description: >-
        The edit may be of any age. The rules are those of undo in merge-rules.md. Reverting the revert repeats the
        edit.
      parameters:
        - { $ref: "#/components/parameters/Id" }
        - { $ref: "#/components/parameters/IdempotencyKey" }
      requestBody:
        content: { application/json: { schema: { $ref: "#/components/schemas/RevertScope" } } }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/Receipt" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/reverts:
    post:
      operationId: revertEdits
      summary: Revert a list or a selection of edits, as one edit
      description: >-
        It takes up to 100,000 `edits`, or those that `by`, `since` and `until` select.
      parameters:
        - { $ref: "#/components/parameters/IdempotencyKey" }
      requestBody:
        content: { application/json: { schema: { $ref: "#/components/schemas/RevertSelection" } } }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/Receipt" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/reverts/preview:
    post:
      operationId: previewRevert
      summary: What that revert would change
      description: >-
        Send the reply's `edits` to /reverts in order to revert no later ones.
      requestBody:
        content: { application/json: { schema: { $ref: "#/components/schemas/RevertSelection" } } }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/RevertPreview" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/replacements:
    post:
      operationId: replaceText
      summary: Replace a text in all labels and texts of a subtree, as one edit
      description: >-
        It changes visible nodes and their footnotes, and keeps their marks. An occurrence never spans generated words, such as a
        quantity's unit. No match is 409 `unchanged`, and over 200,000 matches are 413.
      parameters:
        - { $ref: "#/components/parameters/IdempotencyKey" }
      requestBody:
        content: { application/json: { schema: { $ref: "#/components/schemas/ReplacementRequest" } } }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/Receipt" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/replacements/preview:
    post:
      operationId: previewReplacement
      summary: What that replacement would change
      description: >-
        `changes` covers the first 100 nodes.
      requestBody:
        content: { application/json: { schema: { $ref: "#/components/schemas/ReplacementRequest" } } }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/ReplacementPreview" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/changes:
    get:
      operationId: listUnreadChanges
      summary: What others have changed since the reader's mark, by section
      description: >-
        Sections in which a change affects the reader's own edits (`affectsReader`) come first. A cursor keeps the
        order of its `listing`; after 10 minutes, it may give the first page of a new one. The `readToken` is refused if
        `node` has left out unread changes. It covers the latest 1,000,000 edits.
      parameters:
        - { name: reader, in: query, schema: { type: string } }
        - { $ref: "#/components/parameters/Subtree" }
        - { $ref: "#/components/parameters/Cursor" }
        - { name: listing, in: query, description: The first page's listing, schema: { type: string } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 100, default: 20 } }
        - { name: nodeLimit, in: query, description: For each section, schema: { type: integer, minimum: 1, maximum: 2000, default: 10 } }
      responses:
        "200":
          description: A page
          content: { application/json: { schema: { $ref: "#/components/schemas/UnreadPage" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/changes/read:
    post:
      operationId: markChangesAsRead
      summary: Advance the reader's mark
      description: >-
        Marks are stored in DIR/read-marks. A new reader starts where that file was created.
      requestBody:
        content: { application/json: { schema: { $ref: "#/components/schemas/ReadMark" } } }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/ReadMark" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/nodes/{id}:
    get:
      operationId: getNode
      summary: One node
      parameters:
        - { $ref: "#/components/parameters/Id" }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/Node" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/nodes/{id}/history:
    get:
      operationId: listVersions
      summary: The versions of a node, newest first
      description: >-
        `deleted` tells whether the node itself, not an ancestor, was deleted. Concurrent edits are in the order in
        which this peer stored them. `complete` is false while this peer lacks an edit of the node, or of one that it was
        split from or joined with. Later versions, including the present one, may then be missing, and the items can be
        read but not restored.
      parameters:
        - { $ref: "#/components/parameters/Id" }
        - { $ref: "#/components/parameters/Cursor" }
        - { $ref: "#/components/parameters/Limit" }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/VersionPage" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/nodes/{id}/revert:
    post:
      operationId: revertNode
      summary: Give a node the values that it had after an edit
      description: >-
        `fields` defaults to label, text and attributes. The text includes its marks, and the location also restores a
        deleted node. Text that has been joined to the node since is separated again, and parts that were split off are
        joined unless they have been moved away. If nothing differs, the reply is 409 `unchanged`.
        A node that was moved gets its earlier location even if it has the same neighbours again, so its siblings can return in any order.
      parameters:
        - { $ref: "#/components/parameters/IdempotencyKey" }
        - { $ref: "#/components/parameters/Id" }
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/RevertRequest" } } }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/Receipt" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/nodes/{id}/size:
    get:
      operationId: measureSubtree
      summary: Count the nodes and words of a subtree
      parameters:
        - { $ref: "#/components/parameters/Id" }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/SubtreeSize" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/nodes/{id}/conflicts:
    get:
      operationId: listSubtreeConflicts
      summary: The open conflicts in a subtree
      description: >-
        It lists up to 1,000.
      parameters:
        - { $ref: "#/components/parameters/Id" }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/SubtreeConflicts" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/events:
    get:
      operationId: streamEvents
      summary: One server-sent event for each edit, from now on
      parameters:
        - { name: intervalMillis, in: query, description: The least time between two writes to the connection, schema: { type: integer, minimum: 0, maximum: 1000, default: 0 } }
      responses:
        "200":
          description: The data of each event is an Event.
          content: { text/event-stream: { schema: { type: string } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/export:
    get:
      operationId: exportManual
      summary: A snapshot, in the same bytes on all peers that hold the same edits, except in `pdf`
      parameters:
        - { name: format, in: query, schema: { enum: [jsonl, xml, html, zip, site, pdf], default: jsonl } }
        - { name: wholeSides, in: query, description: "Reads from the history the text that a side lists as […]; needs jsonl and the present state", schema: { type: boolean, default: false } }
        - { name: allowMissing, in: query, description: "A picture that no reachable peer has gets a placeholder, instead of failing the export", schema: { type: boolean, default: false } }
        - { $ref: "#/components/parameters/Hull" }
        - { $ref: "#/components/parameters/Release" }
        - { $ref: "#/components/parameters/AsOf" }
        - { $ref: "#/components/parameters/SinceRelease" }
        - { $ref: "#/components/parameters/SinceTime" }
        - { name: scope, in: query, schema: { enum: [manual, all], default: manual } }
        - { name: node, in: query, description: The root of the exported subtree, schema: { type: string } }
      responses:
        "200":
          description: In JSON Lines, each line is an ExportedLine.
          headers:
            Keel-Version: { description: The version of the snapshot, schema: { type: string } }
            Keel-Sequence: { description: The last event that the snapshot reflects, schema: { type: integer } }
          content:
            application/x-ndjson: { schema: { type: string } }
            application/xml: { schema: { type: string } }
            application/zip: {}
            application/pdf: {}
            text/html: { schema: { type: string } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/export/digest:
    get:
      operationId: getExportDigest
      summary: The SHA-256 of the export with the same parameters
      parameters:
        - { name: format, in: query, schema: { enum: [jsonl, xml, html, zip, site], default: jsonl } }
        - { name: wholeSides, in: query, description: "Reads from the history the text that a side lists as […]; needs jsonl and the present state", schema: { type: boolean, default: false } }
        - { name: allowMissing, in: query, description: "A picture that no reachable peer has gets a placeholder, instead of failing the export", schema: { type: boolean, default: false } }
        - { $ref: "#/components/parameters/Hull" }
        - { $ref: "#/components/parameters/Release" }
        - { $ref: "#/components/parameters/AsOf" }
        - { $ref: "#/components/parameters/SinceRelease" }
        - { $ref: "#/components/parameters/SinceTime" }
        - { name: scope, in: query, schema: { enum: [manual, all], default: manual } }
        - { name: node, in: query, description: The root of the exported subtree, schema: { type: string } }
      responses:
        "200":
          description: Success
          headers:
            Keel-Version: { description: The version of the snapshot, schema: { type: string } }
            Keel-Sequence: { description: The last event that the snapshot reflects, schema: { type: integer } }
          content:
            application/json:
              schema: { type: object, required: [sha256], properties: { sha256: { type: string } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/releases:
    post:
      operationId: issueRelease
      summary: Name the manual permanently, as this peer shows it now or as a check saw it
      description: >-
        The case of a name is ignored. A name that is taken is 409 `release_exists`, and an expired `version` is 409 `stale_check`.
      parameters:
        - { $ref: "#/components/parameters/IdempotencyKey" }
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/ReleaseRequest" } } }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/ReleaseReceipt" } } }
        default: { $ref: "#/components/responses/Error" }
    get:
      operationId: listReleases
      summary: All releases, the oldest first
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/Releases" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/comparison:
    get:
      operationId: compareStates
      summary: The changes since a release or a time, in document order
      description: >-
        All pages show the state of the first. The peer retains that for 10 minutes; if it has changed after that, a
        cursor is 409 `stale_cursor`.
      parameters:
        - { name: authors, in: query, description: Reads the history to name them, schema: { type: boolean } }
        - { $ref: "#/components/parameters/Release" }
        - { $ref: "#/components/parameters/AsOf" }
        - { $ref: "#/components/parameters/SinceRelease" }
        - { $ref: "#/components/parameters/SinceTime" }
        - { name: node, in: query, description: The root of the compared subtree, schema: { type: string, default: root } }
        - { $ref: "#/components/parameters/Cursor" }
        - { $ref: "#/components/parameters/Limit" }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/Comparison" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/sections/{id}:
    get:
      operationId: renderSection
      summary: The section that holds a node, without its subsections, as read-only HTML
      parameters:
        - { $ref: "#/components/parameters/Id" }
        - { $ref: "#/components/parameters/Hull" }
        - { $ref: "#/components/parameters/Release" }
        - { $ref: "#/components/parameters/AsOf" }
        - { $ref: "#/components/parameters/SinceRelease" }
        - { $ref: "#/components/parameters/SinceTime" }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/RenderedSection" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/import:
    get:
      operationId: checkImportTarget
      summary: Fail as an import with this position, author and file size would, and change nothing
      parameters:
        - { name: byteCount, in: query, schema: { type: integer } }
        - { name: author, in: query, schema: { type: string } }
        - { name: parent, in: query, schema: { type: string, default: root } }
        - { name: after, in: query, schema: { type: string } }
        - { name: before, in: query, description: Instead of `after`, schema: { type: string } }
      responses:
        "200": { description: The position is valid, content: { application/json: { schema: { type: object } } } }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: importSubtrees
      summary: Insert, as one edit, the subtrees that `keel import` has staged in the data directory
      description: >-
        The file is JSON Lines. The children of its first line, whose type is `keel-staged-import-1`, are inserted.
      parameters:
        - { $ref: "#/components/parameters/IdempotencyKey" }
        - { name: file, in: query, required: true, schema: { type: string, pattern: '^import-[0-9]+\.jsonl$' } }
        - { name: parent, in: query, schema: { type: string, default: root } }
        - { name: after, in: query, schema: { type: string } }
        - { name: before, in: query, description: Instead of `after`, schema: { type: string } }
        - { name: author, in: query, schema: { type: string, maxLength: 200 } }
      responses:
        "200":
          description: Success
          content:
            application/json:
              schema: { type: object, required: [edit, createdCount], properties: { edit: { type: string }, createdCount: { type: integer } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/import/file:
    post:
      operationId: importFile
      summary: Insert, as one edit, a Word, XML, JSON Lines, ZIP or picture file of up to 16 MiB
      description: The file can refer to no other, except within a ZIP archive. One file is converted at a time; another gets 503.
      parameters:
        - { $ref: "#/components/parameters/IdempotencyKey" }
        - { name: name, in: query, required: true, description: The name of the file, schema: { type: string } }
        - { name: parent, in: query, schema: { type: string, default: root } }
        - { name: after, in: query, schema: { type: string } }
        - { name: before, in: query, description: Instead of `after`, schema: { type: string } }
        - { name: author, in: query, schema: { type: string, maxLength: 200 } }
        - { name: trackedChanges, in: query, schema: { type: string, enum: [accept, reject] } }
      requestBody:
        required: true
        content: { application/octet-stream: {} }
      responses:
        "200":
          description: "`node` is the root of the import, and `warnings` says what was left out or changed"
          content:
            application/json:
              schema:
                type: object
                required: [edit, node, createdCount, warnings]
                properties:
                  edit: { type: string }
                  node: { type: string }
                  createdCount: { type: integer }
                  warnings: { type: array, items: { type: string } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/status:
    get:
      operationId: getStatus
      summary: The peer's state
      description: >-
        http-api.md explains the main fields. `nodeCount` counts the visible nodes. `manualId` and `deviceId` name the
        manual and this copy of it. `treeHash` is null while an incomplete directory holds steps on deleted nodes that it
        has not fetched.

        `transfer` is the checkpoint download, whose total is an estimate. `exclusion` is set while other peers refuse
        this one after a revocation. `startMillis` is when this process started to serve, and `sentBytes` and
        `receivedBytes` are its replication traffic. `waitingSalvagedEditCount` counts the edits from a damaged file
        that wait for an earlier edit. `sizes` has the bytes on disk of each tier, from the latest measurement.

        With `backlog` and without `detail`, `backlogIdCount` estimates the ids that a catch-up has yet to download.
        With `detail`, `devices` is the list of /devices, and `members` covers the other devices that are not revoked.
        The memory figures of `process` exist on Linux only. After an edit that may name a picture, the first request
        waits for a scan of the manual, unless `exact` is false.
      parameters:
        - { name: detail, in: query, description: Add members and measure the sizes, schema: { type: boolean } }
        - { name: backlog, in: query, schema: { type: boolean } }
        - { name: exact, in: query, description: "If false, the reply waits for no scan, and `missingBlobCount` may be some seconds old", schema: { type: boolean, default: true } }
        - { name: process, in: query, description: Add the process's usage, schema: { type: boolean } }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/Status" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/memory:
    get:
      operationId: listMemoryArea
      summary: The roots of deleted subtrees, the latest deletion first
      description: >-
        `text` is cut at 200 characters. `parent` is where `restore` returns the subtree to, and `path` has the labels
        from the root to that parent. `edit`, `author` and `timeMillis` describe the deletion; they are null while a
        join has not fetched that edit. With `q`, `match` is one node that matches as in /search, with an excerpt as its
        `text`.
      parameters:
        - { name: q, in: query, description: Words and quoted phrases that one node of the subtree contains, schema: { type: string } }
        - { $ref: "#/components/parameters/Cursor" }
        - { $ref: "#/components/parameters/Limit" }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/MemoryPage" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/conflicts:
    get:
      operationId: listConflicts
      summary: List the open conflicts
      parameters:
        - { $ref: "#/components/parameters/By" }
        - { $ref: "#/components/parameters/Subtree" }
        - { name: kind, in: query, schema: { $ref: "#/components/schemas/ConflictKind" } }
        - { $ref: "#/components/parameters/Cursor" }
        - { $ref: "#/components/parameters/Limit" }
      responses:
        "200":
          description: A page
          content: { application/json: { schema: { $ref: "#/components/schemas/ConflictPage" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/conflicts/groups:
    get:
      operationId: listConflictGroups
      summary: List the open conflicts by cause, the most urgent first
      description: >-
        A cause is one deletion, or the same edits with the same values. An item is the most urgent conflict of its
        cause, with up to 1,000 `members`.
      parameters:
        - { $ref: "#/components/parameters/By" }
        - { $ref: "#/components/parameters/Subtree" }
        - { name: kind, in: query, schema: { $ref: "#/components/schemas/ConflictKind" } }
        - { $ref: "#/components/parameters/Cursor" }
        - { $ref: "#/components/parameters/Limit" }
      responses:
        "200":
          description: A page
          content: { application/json: { schema: { $ref: "#/components/schemas/ConflictGroupPage" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/conflicts/{id}/combination:
    get:
      operationId: getCombination
      summary: Where the sides of a text conflict differ, and the text with every author's changes
      description: >-
        It changes nothing. Show `combined` to the reviewer, then pass its fields to `resolve`. It is null if `sides`
        is absent and a difference has no `changedSide`.
      parameters:
        - { $ref: "#/components/parameters/Id" }
        - { name: sides, in: query, description: "The side to take for each difference, such as `0,1`", schema: { type: string } }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/Combination" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/conflicts/{id}/sides:
    get:
      operationId: getSides
      summary: A text conflict with the whole text of each side
      description: Reads from the history what a listed side has as `[…]`.
      parameters:
        - { $ref: "#/components/parameters/Id" }
      responses:
        "200":
          description: Success
          content:
            application/json:
              schema:
                allOf: [{ $ref: "#/components/schemas/Conflict" }]
                type: object
                required: [incompleteSides]
                properties:
                  incompleteSides: { type: array, items: { type: integer }, description: The indexes of the sides whose text this peer's history does not determine }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/conflicts/count:
    get:
      operationId: countConflicts
      summary: Count the open conflicts, within a budget of CPU time
      description: >-
        It is meant for polling. It uses at most 5% of a core, and does not count during a catch-up.
        After a second of counting it replies with the previous count.
      parameters:
        - { name: exact, in: query, description: Ignores the budget, schema: { type: boolean } }
      responses:
        "200":
          description: The count, which is that of an earlier state if isStale
          content: { application/json: { schema: { $ref: "#/components/schemas/ConflictCount" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/network:
    put:
      operationId: setOnline
      summary: Work offline or online
      description: >-
        With `online` false, the peer closes and refuses peer links until it is set to true or restarts.
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Network" } } }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/Network" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/invitation:
    get:
      operationId: createInvitation
      summary: The invitation, which holds the manual's secret
      responses:
        "200":
          description: Success
          content:
            application/json:
              schema: { type: object, required: [invitation], properties: { invitation: { type: string } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/devices:
    get:
      operationId: listDevices
      summary: The devices that have joined the manual
      description: >-
        Times are ISO 8601. `firstSeen` is by this peer's clock, and `lastSeen` can lag by some minutes. It is the epoch
        (`1970-01-01T00:00:00Z`) for a device that is known only from an exchange file that was not merged.
      responses:
        "200":
          description: Success
          content:
            application/json:
              schema: { type: object, required: [devices], properties: { devices: { type: array, items: { $ref: "#/components/schemas/Device" } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/edits/{id}/holders:
    get:
      operationId: listHolders
      summary: For each device that is not revoked, whether it holds an edit or a release
      description: >-
        A release is named by its edit. The request takes up to 4 seconds.
      parameters:
        - { $ref: "#/components/parameters/Id" }
      responses:
        "200":
          description: Success
          content:
            application/json:
              schema: { type: object, required: [devices], properties: { devices: { type: array, items: { $ref: "#/components/schemas/Holder" } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/blobs:
    post:
      operationId: storeBlob
      summary: Store a picture of up to 16 MiB. A node of type `image` then names it in the attribute `blob`
      requestBody:
        required: true
        content: { image/png: {}, image/jpeg: {}, image/gif: {}, image/webp: {}, image/svg+xml: {} }
      responses:
        "200":
          description: The picture is durable
          content:
            application/json:
              schema: { type: object, required: [sha256], properties: { sha256: { type: string } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/blobs/{id}:
    get:
      operationId: getBlob
      summary: The picture with this SHA-256, fetched first if necessary; 503 `blob_unavailable` if no reachable peer supplies it
      parameters:
        - { $ref: "#/components/parameters/Id" }
      responses:
        "200":
          description: Success
          content: { image/png: {}, image/jpeg: {}, image/gif: {}, image/webp: {}, image/svg+xml: {} }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/comments:
    get:
      operationId: listComments
      summary: The comment threads, the oldest first
      parameters:
        - { $ref: "#/components/parameters/Subtree" }
        - { name: subsections, in: query, description: "If false, `node` is a section, and its subsections are left out", schema: { type: boolean, default: true } }
        - { name: status, in: query, schema: { enum: [open, resolved, all], default: open } }
        - { name: mine, in: query, description: Selects the threads that concern the signed-in person, schema: { type: boolean } }
        - { name: reader, in: query, description: The name for `mine` in a manual without people, schema: { type: string } }
        - { $ref: "#/components/parameters/Limit" }
        - { $ref: "#/components/parameters/Cursor" }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/CommentPage" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/nodes/{id}/comments:
    post:
      operationId: addComment
      summary: Comment on a node or on a part of its text
      description: >-
        A `quote` that the text does not have is 409 `stale_revision`.
      parameters:
        - { $ref: "#/components/parameters/Id" }
        - { $ref: "#/components/parameters/IdempotencyKey" }
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/CommentRequest" } } }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/CommentReceipt" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/comments/{id}/replies:
    post:
      operationId: addReply
      summary: Add to a thread, which reopens a resolved one
      parameters:
        - { $ref: "#/components/parameters/Id" }
        - { $ref: "#/components/parameters/IdempotencyKey" }
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/MessageRequest" } } }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/CommentReceipt" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/comments/{id}/resolution:
    post:
      operationId: resolveComment
      summary: Close a thread
      parameters:
        - { $ref: "#/components/parameters/Id" }
        - { $ref: "#/components/parameters/IdempotencyKey" }
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/ResolutionRequest" } } }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/CommentReceipt" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/comments/{id}/application:
    post:
      operationId: applyProposal
      summary: Make the proposed replacement and close the thread, as one edit
      description: >-
        If any text or mark of the paragraph has changed, it is 409 `stale_revision`.
      parameters:
        - { $ref: "#/components/parameters/Id" }
        - { $ref: "#/components/parameters/IdempotencyKey" }
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/ResolutionRequest" } } }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/CommentReceipt" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/approval-statuses:
    post:
      operationId: listApprovalStatuses
      summary: The status of each of `nodes` that is a visible section
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/StatusRequest" } } }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/ApprovalStatuses" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/approval-requests:
    get:
      operationId: listApprovalRequests
      summary: The sections with an open request, the longest waiting first
      parameters:
        - { name: mine, in: query, description: Selects those that the signed-in person may approve, schema: { type: boolean } }
        - { $ref: "#/components/parameters/Limit" }
        - { $ref: "#/components/parameters/Cursor" }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/ApprovalQueue" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/nodes/{id}/approval:
    get:
      operationId: getApproval
      summary: The status of the section that holds a node, and its changes since approval
      parameters:
        - { $ref: "#/components/parameters/Id" }
        - { name: subsections, in: query, description: Includes all subsections in `hash` and `unapproved`, schema: { type: boolean } }
        - { $ref: "#/components/parameters/Cursor" }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/SectionReview" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/nodes/{id}/approval-requests:
    post:
      operationId: requestApproval
      summary: Ask for the approval of the section that holds a node
      parameters:
        - { $ref: "#/components/parameters/Id" }
        - { $ref: "#/components/parameters/IdempotencyKey" }
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/ApprovalRequest" } } }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/CommentReceipt" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/nodes/{id}/decisions:
    post:
      operationId: recordDecision
      summary: Approve or reject the section that holds a node, or withdraw its approval
      description: >-
        Another `hash` than the present one is 409 `stale_revision`. Each 64 sections are one edit, so after a failure a request with the new `hash` decides the rest.
      parameters:
        - { $ref: "#/components/parameters/Id" }
        - { $ref: "#/components/parameters/IdempotencyKey" }
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/DecisionRequest" } } }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/CommentReceipt" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/release-withdrawals:
    post:
      operationId: withdrawRelease
      summary: Sign that nobody may work to a release, which stays readable
      parameters:
        - { $ref: "#/components/parameters/IdempotencyKey" }
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/WithdrawalRequest" } } }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/CommentReceipt" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/check:
    get:
      operationId: checkManual
      summary: What should be settled before a release
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/Check" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/audit:
    get:
      operationId: exportAudit
      summary: Who changed, approved and released what
      description: >-
        docs/approvals.md describes the lines.
      responses:
        "200":
          description: Success
          content: { application/x-ndjson: { schema: { type: string } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/nodes/{id}/referrers:
    get:
      operationId: listReferrers
      summary: The sections that refer to a subtree from outside it, or reuse from it
      parameters:
        - { $ref: "#/components/parameters/Id" }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/Referrers" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/people:
    get:
      operationId: listPeople
      summary: The people, with their roles, codes and keys
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/People" } } }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: addPerson
      summary: Add a person, and issue their enrolment code
      description: >-
        `name` and `roles` are required. From the first person on, every edit needs a sign-in.
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/GrantRequest" } } }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/SignedReply" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/people/{id}/grants:
    post:
      operationId: replaceGrant
      summary: Replace the roles or the name of a person
      description: Sets the fields that differ from the present values; if none does, it confirms those given. A promotion to publisher cancels their codes and keys, and the reply has a new `code`.
      parameters:
        - { name: id, in: path, required: true, schema: { type: string } }
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/GrantRequest" } } }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/SignedReply" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/people/{id}/codes:
    post:
      operationId: issueCode
      summary: Issue an enrolment code, and cancel the person's earlier ones
      parameters:
        - { name: id, in: path, required: true, schema: { type: string } }
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Signer" } } }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/SignedReply" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/credentials/{id}/cancellation:
    post:
      operationId: cancelCredential
      summary: Cancel a code or key
      parameters:
        - { name: id, in: path, required: true, schema: { type: string } }
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Signer" } } }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/SignedReply" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/admin-keys:
    post:
      operationId: issueSpareKey
      summary: Create a spare administrator key
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Signer" } } }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/SignedReply" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/enrolments:
    post:
      operationId: enrolKey
      summary: Add or replace a person's key on this computer, and sign in
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/EnrolmentRequest" } } }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/SignIn" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/sign-in:
    get:
      operationId: describeSignIn
      summary: Whether edits need a sign-in, and the person of the request's token
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/SignInState" } } }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: signIn
      summary: Obtain a token that edits as a person
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/SignInRequest" } } }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/SignIn" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/sign-out:
    post:
      operationId: signOut
      summary: End the sign-in of the request's token
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { type: object } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/exchange/exports:
    post:
      operationId: startExchangeExport
      summary: Write an exchange file for a device
      parameters:
        - { name: device, in: query, required: true, description: A name or the start of an id, schema: { type: string } }
        - { name: partBytes, in: query, description: The largest size of a part, schema: { type: integer, minimum: 262144 } }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/ExchangeJob" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/exchange/exports/{id}:
    get:
      operationId: getExchangePart
      summary: A part of a finished export, for at least an hour or until the peer stops
      parameters:
        - { $ref: "#/components/parameters/Id" }
        - { name: part, in: query, schema: { type: integer, minimum: 1, default: 1 } }
      responses:
        "200":
          description: Success
          content: { application/octet-stream: {} }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/exchange/segments:
    post:
      operationId: storeExchangeSegments
      summary: Upload a part, or a slice of it that starts at a multiple of 262,144 bytes; `file` is null if nothing is intact
      requestBody:
        content: { application/octet-stream: {} }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { type: object, required: [file], properties: { file: { type: [string, "null"] } } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/exchange/imports:
    post:
      operationId: startExchangeImport
      summary: Import an uploaded exchange file
      parameters:
        - { name: file, in: query, required: true, schema: { type: string } }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/ExchangeJob" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/exchange/jobs/{id}:
    get:
      operationId: getExchangeJob
      summary: Wait up to 20 s for an export or import; its failure is the error reply
      parameters:
        - { $ref: "#/components/parameters/Id" }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/ExchangeJob" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/revocations:
    post:
      operationId: revokeDevices
      summary: Revoke lost devices and replace the manual's secret
      description: >-
        The fields are the options of `keel revoke`. A refusal is 409 `access_refused`.
      parameters:
        - { $ref: "#/components/parameters/IdempotencyKey" }
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/RevocationRequest" } } }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/Revocation" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/pages/{id}:
    get:
      operationId: getPage
      summary: The section that holds a node, with what an editor needs to change it
      description: >-
        The reply is as of the event in its Keel-Sequence header. `ancestors` runs from the parent to the root. `focus`
        is listed in its position even if it is deleted, and windows open on it. The nodes in `include` are returned
        even if they are outside the page, with all nodes that their text was split into or joined to. Of a child list
        longer than twice `windowSize`, that many children are listed, from the index in `windows`.

        A node's initial text has that node as its source and is numbered from 1. If the first operation of `edit`, an
        edit of this peer, inserted N characters, they are numbered from `editStart.start`, or else from `1 - start -
        N`.

        References are resolved through an index, and each result is checked against the current state. The index is
        built when a reference first needs it, in the background if the manual has over 30,000 nodes, and again after a
        miss or the use of a DITA key, for at most 2% of the time. `isIndexing` says that a later reply may resolve more.
      parameters:
        - { $ref: "#/components/parameters/Id" }
        - { name: focus, in: query, description: The node with the caret, schema: { type: string } }
        - { name: include, in: query, description: Comma-separated node ids, schema: { type: string } }
        - { name: windows, in: query, description: "Comma-separated ID:INDEX pairs", schema: { type: string } }
        - { name: windowSize, in: query, schema: { type: integer, minimum: 1, maximum: 500, default: 100 } }
        - { name: edit, in: query, description: The edit for editStart, schema: { type: string } }
        - { name: inheritedWarnings, in: query, description: Adds that field, schema: { type: boolean, default: false } }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/Page" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/tables/{id}/edits:
    post:
      operationId: editTable
      summary: A row, column or span command
      description: >-
        `id` is the node that has `columns` in its page. A `row` or `column` that is gone is 404.

        `insertRow` takes `row` and `offset`, the new index relative to that row (0 is above it). `insertColumn` and
        `moveColumn` take `column` and such an `offset`. With `columnSpan`, that many columns move together. They pass a
        merged cell whole; a move that would divide one, or change its first column, is 400. `deleteRow` takes `row`,
        and a cell that spans from it is copied to the next row. `deleteColumn` takes `column`. `setSpans` takes `row`,
        `column`, `rowSpan` and `columnSpan`, and the cells that it comes to cover must be empty.
        A column command is `shared_rows` if a content reference shares rows between this table and another.

        A command is one atomic edit, which is also the only item of the reply's `edits`. Edits that make entries name
        the columns that they are in may precede it; they change no grid.
      parameters:
        - { $ref: "#/components/parameters/Id" }
        - { $ref: "#/components/parameters/IdempotencyKey" }
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/TableCommand" } } }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/TableReceipt" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/anchors:
    get:
      operationId: findAnchors
      summary: The nodes that have the given XML ids
      description: >-
        A name is the `xml:id` or `id` of a visible node, or of an element in its text.
      parameters:
        - { name: names, in: query, description: Comma-separated XML ids, schema: { type: string } }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/Anchors" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/version:
    get:
      operationId: getVersion
      summary: The present state, as a value for the `base.version` of a later edit
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { type: object, properties: { baseVersion: { type: string } } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/outline:
    post:
      operationId: getOutline
      summary: A window of the tree's rows, given the expanded nodes
      description: >-
        It returns up to 1,000 rows, from `start` or centred on the node `anchor`. The root is always expanded.
        `childCount` is 0 if there are no rows to open. Comments and hidden nodes have no row. The topic in a DITA map
        entry, and the body of a topic or module, are replaced by their children.
      parameters:
        - { $ref: "#/components/parameters/Release" }
        - { $ref: "#/components/parameters/AsOf" }
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/OutlineRequest" } } }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/Outline" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/locations:
    post:
      operationId: locateNodes
      summary: The title, number and ancestors of each node; null for an unknown id
      description: >-
        It takes up to 2,000 ids. `ancestors` starts at the root, and `hasRow` says whether the outline lists the node.
      parameters:
        - { name: cells, in: query, description: "Adds `cell`, which reads each table", schema: { type: boolean } }
        - { $ref: "#/components/parameters/Release" }
        - { $ref: "#/components/parameters/AsOf" }
      requestBody:
        required: true
        content: { application/json: { schema: { type: object, properties: { nodes: { type: array, items: { type: string } } } } } }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/Locations" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/search:
    get:
      operationId: searchManual
      summary: Full-text search of the visible manual
      description: >-
        It returns up to 1,000 nodes that show every word and quoted phrase of `q`, ignoring case, accents and
        typographic variants such as × for x. Nodes whose number and title have them all come first. `highlights` are
        `[from, to]` pairs in `excerpt`, and `matches` are such pairs in the stored text. Stored text is found at once.
        Generated words, such as keyed names, come from an index that can lag like that of /pages.
      parameters:
        - { $ref: "#/components/parameters/Hull" }
        - { $ref: "#/components/parameters/Release" }
        - { $ref: "#/components/parameters/AsOf" }
        - { name: q, in: query, required: true, schema: { type: string } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, default: 50 } }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/SearchResult" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/hulls:
    get:
      operationId: listHulls
      summary: The hulls of the manual
      parameters:
        - { $ref: "#/components/parameters/Release" }
        - { $ref: "#/components/parameters/AsOf" }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/Hulls" } } }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: changeHullListing
      summary: Add a hull, or remove it
      parameters:
        - { $ref: "#/components/parameters/IdempotencyKey" }
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/HullRequest" } } }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/HullReceipt" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/nodes/{id}/hulls:
    get:
      operationId: listHullMarkings
      summary: The hulls of a node and of its ancestors, the innermost first
      parameters:
        - { $ref: "#/components/parameters/Id" }
        - { $ref: "#/components/parameters/Release" }
        - { $ref: "#/components/parameters/AsOf" }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/HullMarkings" } } }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: markHulls
      summary: Make a node apply only to some hulls
      parameters:
        - { $ref: "#/components/parameters/Id" }
        - { $ref: "#/components/parameters/IdempotencyKey" }
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/HullMarkingRequest" } } }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/HullReceipt" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/presence:
    get:
      operationId: listPresences
      summary: The open editors on all peers
      description: >-
        After a time without links, the first request makes all peers repeat their entries within a few seconds.
      parameters:
        - { name: revision, in: query, description: Omit items if this is current, schema: { type: string } }
      responses:
        "200":
          description: Success
          content:
            application/json:
              schema: { type: object, required: [revision], properties: { revision: { type: string }, items: { type: array, items: { $ref: "#/components/schemas/Presence" } } } }
        default: { $ref: "#/components/responses/Error" }
    put:
      operationId: publishPresence
      summary: Announce an editor's position; it expires unless it is repeated
      description: >-
        An entry lasts 90 seconds. `sequence` must increase. `path` runs from the root to the open section, and an empty
        one withdraws the entry.
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Presence", required: [session, sequence] } } }
      responses:
        "200":
          description: Success
          content:
            application/json:
              schema: { type: object }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/bursts/{id}:
    put:
      operationId: renewBurst
      summary: Start or renew a burst of typing, which defers other peers' edits of its texts
      description: >-
        A burst ends 7 seconds after its start, its latest edit or the input that `idleMillis` reports, and delays no edit for more
        than a minute. It adds `nodes` to its texts. A burst that was deleted does not start again.
      parameters:
        - { name: id, in: path, required: true, description: A unique name, schema: { type: string, maxLength: 64 } }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                nodes: { type: array, maxItems: 16, items: { type: string } }
                idleMillis: { type: integer, minimum: 0, description: "The time since the user's latest input. Send such renewals one at a time." }
                replaces: { type: string, description: "A burst that this start ends. What that has deferred for `nodes` stays deferred." }
                mergesEarlierEdits: { type: boolean, description: "With `replaces`: merges the edits that arrived before the latest edit of that burst." }
      responses:
        "200":
          description: Success
          content:
            application/json:
              schema:
                type: object
                required: [isGranted, isContended]
                properties:
                  isGranted: { type: boolean, description: False while it waits for another burst of this peer }
                  isContended: { type: boolean, description: Whether it must end after its word because of another burst }
                  waitingMillis: { type: integer, description: The age of the oldest edit that it defers }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: endBurst
      summary: End a burst, publish its last word, and merge the edits that it has deferred
      parameters:
        - { name: id, in: path, required: true, description: A unique name, schema: { type: string, maxLength: 64 } }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { type: object } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/offline-changes:
    get:
      operationId: listOfflineChanges
      summary: What others changed during the latest offline period, by section
      description: >-
        `endMillis` is null if there was no period without links since the start. With `limit=0`, or until the edits are
        stored, the reply has only the times.
      parameters:
        - { name: limit, in: query, schema: { type: integer, minimum: 0, default: 100 } }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/OfflineChanges" } } }
        default: { $ref: "#/components/responses/Error" }
  /metrics:
    get:
      operationId: getMetrics
      summary: Metrics in the Prometheus text format
      responses:
        "200": { description: Success, content: { text/plain: { schema: { type: string } } } }
        default: { $ref: "#/components/responses/Error" }
  /identity:
    get:
      operationId: getIdentity
      summary: Proves to a `keel` command that this is the peer of its data directory
      security: []
      parameters:
        - { name: challenge, in: query, description: A random text, schema: { type: string } }
        - { name: scope, in: query, description: "For the editor: the proof omits the directory and release", schema: { enum: [address] } }
      responses:
        "200": { description: An HMAC under the token, content: { text/plain: { schema: { type: string } } } }
        default: { $ref: "#/components/responses/Error" }
  /:
    get:
      operationId: getEditor
      summary: The browser editor
      security: []
      responses:
        "200": { description: Success, content: { text/html: { schema: { type: string } } } }
        "404": { description: The editor was not built, content: { text/plain: { schema: { type: string } } } }
        default: { $ref: "#/components/responses/Error" }
  /assets/{id}:
    get:
      operationId: getAsset
      summary: A script, style sheet or image of the editor
      security: []
      parameters:
        - { name: id, in: path, required: true, description: The file name, schema: { type: string } }
      responses:
        "200": { description: Success, content: { "*/*": {} } }
        "404": { description: No such file, content: { text/plain: { schema: { type: string } } } }
        default: { $ref: "#/components/responses/Error" }

components:
  securitySchemes:
    token: { type: http, scheme: bearer }
  parameters:
    Id:
      name: id
      in: path
      required: true
      description: An opaque id, equal on every peer. For a node, `root` stands for the root's id.
      schema: { type: string }
    Cursor: { name: cursor, in: query, description: The previous page's next, schema: { type: string } }
    Limit: { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 10000, default: 1000 } }
    By: { name: by, in: query, description: "Selects by the author's name in any case, or by the present name of a verified author", schema: { type: string } }
    Subtree: { name: node, in: query, description: Selects this node's subtree, schema: { type: string } }
    Release: { name: release, in: query, description: Read the release with this name or id, schema: { type: string } }
    AsOf:
      name: asOf
      in: query
      description: Read the edits made up to this ISO 8601 date or time, in the peer's zone unless it has an offset. `now` dates the present state.
      schema: { type: string }
    SinceRelease: { name: sinceRelease, in: query, description: The release to compare with, schema: { type: string } }
    SinceTime: { name: sinceTime, in: query, description: "The time to compare with, as in `asOf`", schema: { type: string } }
    Hull: { name: hull, in: query, description: Omits the content that is marked for other hulls, schema: { type: string } }
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: For two days, a retry with the same key on the same peer returns the first reply.
      schema: { type: string, minLength: 1, maxLength: 255 }
  responses:
    Error:
      description: A refusal or a failure. Nothing has changed, unless the code is `failed`.
      content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } }
  schemas:
    ExchangeJob:
      type: object
      required: [id, done]
      description: The other fields are present once `done` is true.
      properties:
        id: { type: string }
        done: { type: boolean }
        deviceName: { type: string, description: "The recipient of an export, or the writer of an import" }
        pictureCount: { type: integer }
        lacksHistory: { type: boolean, description: "Export: the file omits history that the recipient needs, because the writer lacks it" }
        missingPictureCount: { type: integer, description: "Export: the pictures that the writer lacks or has found damaged" }
        since: { type: [string, "null"], description: "Export: when the recipient was last heard of; null if the file has everything" }
        parts: { type: array, items: { type: object, required: [name], properties: { name: { type: string } } } }
        device: { type: string, description: "Import: the writer's id" }
        written: { type: string, description: "Import: the time on the writer's clock" }
        hasNewEdits: { type: boolean }
    Attributes: { type: object, additionalProperties: { type: string } }
    NodeState: { enum: [live, retained, deleted] }
    ConflictKind:
      enum:
        [concurrent_move, rejected_move, concurrent_label, concurrent_attribute, concurrent_text,
         concurrent_split, concurrent_join, moved_while_deleted, edited_while_deleted, repeated_request, changed_order,
         concurrent_choice, concurrent_condition, concurrent_undo]
    Operation:
      description: Offsets count UTF-16 code units. A null `after` means first, and an absent one last.
      oneOf:
        - { $ref: "#/components/schemas/InsertOperation" }
        - { $ref: "#/components/schemas/DeleteOperation" }
        - { $ref: "#/components/schemas/RestoreOperation" }
        - { $ref: "#/components/schemas/MoveOperation" }
        - { $ref: "#/components/schemas/RelabelOperation" }
        - { $ref: "#/components/schemas/SplitOperation" }
        - { $ref: "#/components/schemas/SplitTextOperation" }
        - { $ref: "#/components/schemas/JoinTextOperation" }
        - { $ref: "#/components/schemas/TextOperation" }
        - { $ref: "#/components/schemas/SetAttributeOperation" }
        - { $ref: "#/components/schemas/AddMarkOperation" }
        - { $ref: "#/components/schemas/RemoveMarkOperation" }
        - { $ref: "#/components/schemas/UndoOperation" }
        - { $ref: "#/components/schemas/DismissOperation" }
        - { $ref: "#/components/schemas/ResolveOperation" }
    Event:
      description: The executed form of one edit, or a reset, after which the client reads the tree again.
      oneOf: [{ $ref: "#/components/schemas/EditEvent" }, { $ref: "#/components/schemas/ResetEvent" }]
    VersionChange: { enum: [created, label, text, attributes, marks, moved, deleted, restored] }
    RevertField: { enum: [label, text, attributes, location] }
    InsertOperation:
      type: object
      required: [op, parent, node]
      properties:
        op: { const: insert }
        parent: { type: string }
        after: { type: [string, "null"] }
        node: { $ref: "#/components/schemas/NodeContent" }
    DeleteOperation:
      type: object
      required: [op, node]
      properties:
        op: { const: delete }
        node: { type: string }
    RestoreOperation:
      type: object
      required: [op, node]
      properties:
        op: { const: restore }
        node: { type: string }
    MoveOperation:
      type: object
      required: [op, node, parent]
      properties:
        op: { const: move }
        node: { type: string }
        parent: { type: string }
        after: { type: [string, "null"] }
    RelabelOperation:
      type: object
      required: [op, node, label]
      properties:
        op: { const: relabel }
        node: { type: string }
        label: { type: string }
        previous: { type: [string, "null"], description: The label that the client saw; any other stays as a conflict }
    SplitOperation:
      type: object
      required: [op, node, at]
      properties:
        op: { const: split }
        node: { type: string }
        at: { type: string }
        label: { type: string }
    SplitTextOperation:
      type: object
      required: [op, node, offset]
      properties:
        op: { const: splitText }
        node: { type: string }
        offset: { type: integer }
        revision: { type: string }
        cursor: { type: string, description: The run of typing that this split ends. }
    JoinTextOperation:
      type: object
      required: [op, node, target]
      properties:
        op: { const: joinText }
        node: { type: string }
        target: { type: string, description: "The previous sibling, or the parent of a first child" }
    TextOperation:
      type: object
      required: [op, node, offset]
      properties:
        op: { const: text }
        node: { type: string }
        offset: { type: integer }
        delete: { type: integer }
        insert: { type: string }
        revision: { type: string }
        cursor: { type: string, description: Names one run of typing. }
        marks: { type: array, description: The marks that the client showed on the text of `revision`., items: { $ref: "#/components/schemas/Mark" } }
        insertedMarks: { type: array, description: "The marks of `insert`, outermost first, with offsets from its start.", items: { $ref: "#/components/schemas/Mark" } }
    SetAttributeOperation:
      type: object
      required: [op, node, name, value]
      properties:
        op: { const: setAttribute }
        node: { type: string }
        name: { type: string }
        value: { type: [string, "null"] }
        previous: { type: [string, "null"], description: The value that the client saw; any other stays as a conflict }
    AddMarkOperation:
      type: object
      required: [op, node, from, to, type]
      properties:
        op: { const: addMark }
        node: { type: string }
        from: { type: integer }
        to: { type: integer }
        type: { type: string }
        attributes: { $ref: "#/components/schemas/Attributes" }
        revision: { type: string }
    RemoveMarkOperation:
      type: object
      required: [op, node, from, to, type]
      properties:
        op: { const: removeMark }
        node: { type: string }
        from: { type: integer }
        to: { type: integer }
        type: { type: string }
        revision: { type: string }
    UndoOperation:
      type: object
      required: [op, edit]
      properties:
        op: { const: undo }
        edit: { type: string }
    DismissOperation:
      type: object
      required: [op, conflict]
      properties:
        op: { const: dismiss }
        conflict: { type: string }
    ResolveOperation:
      type: object
      required: [op, conflict]
      oneOf: [{ required: [side] }, { required: [value] }]
      properties:
        op: { const: resolve }
        conflict: { type: string }
        side: { type: integer, description: An index into the conflict's sides }
        value: { type: string, description: The text for the range of a text conflict; U+2029 is a paragraph break }
        marks: { type: array, items: { $ref: "#/components/schemas/Mark" }, description: All marks of `value` }
    MarkedText:
      type: object
      required: [value, marks]
      properties:
        value: { type: string }
        marks: { type: array, items: { $ref: "#/components/schemas/Mark" } }
    Combination:
      type: object
      required: [differences, combined]
      properties:
        differences:
          type: array
          items:
            type: object
            required: [versions, changedSide]
            properties:
              versions: { type: array, items: { $ref: "#/components/schemas/MarkedText" }, description: The words of each side }
              changedSide: { type: [integer, "null"], description: "The side with the only change; null if there are several, or the history does not tell" }
        combined: { oneOf: [{ $ref: "#/components/schemas/MarkedText" }, { type: "null" }] }
    Error:
      type: object
      required: [code, message]
      properties:
        code: { type: string }
        message: { type: string }
    EditRequest:
      type: object
      required: [operations]
      properties:
        author: { type: string }
        operations: { type: array, items: { $ref: "#/components/schemas/Operation" } }
        base:
          description: The state that the author saw. The edit is merged with later ones as a concurrent edit is.
          type: object
          properties:
            version:
              description: >-
                For inserts, moves and deletes. The `baseVersion` of a reply that has all nodes which they name, and
                after `,+` each, the ids of the client's own later edits.
              type: string
            texts:
              description: Texts that the client showed, by a name that operations use as their `revision`.
              type: object
              additionalProperties:
                type: object
                required: [text, runs]
                properties:
                  text: { type: string }
                  runs: { type: array, items: { $ref: "#/components/schemas/Run" } }
    Receipt:
      type: object
      required: [edit, created]
      properties:
        edit: { type: string }
        created: { type: array, items: { type: string } }
        skipped: { type: array, description: "For an undo, the nodes that it left alone because they have changed since, or the edit is part of their open text conflict", items: { type: string } }
        skippedUnknown: { type: boolean, description: "Only in the reply to a retry whose edit has returned without its history. `skipped` is then empty, although nodes may have been skipped" }
    ReleaseRequest:
      type: object
      required: [name]
      properties:
        name: { type: string, minLength: 1, maxLength: 100 }
        author: { type: string }
        passphrase: { type: string, description: "The publisher's, in a manual with people" }
        version: { type: string, description: "That of a check, whose state is then released" }
    Release:
      type: object
      required: [id, name, author, timeMillis, version, sha256, conflictCount]
      properties:
        id: { type: string, description: The edit that issued it }
        name: { type: string }
        author: { type: string }
        timeMillis: { type: integer, format: int64 }
        version: { type: string }
        sha256: { type: string, description: Of its JSON Lines export }
        conflictCount: { type: integer }
    ReleaseReceipt:
      allOf: [{ $ref: "#/components/schemas/Release" }]
      type: object
      required: [edit, created]
      properties:
        edit: { type: string }
        created: { type: array, items: { type: string } }
        warning: { type: string, description: Present if the release has open conflicts }
    ListedRelease:
      allOf: [{ $ref: "#/components/schemas/Release" }]
      type: object
      required: [isAmbiguous, isAvailable]
      properties:
        isAmbiguous: { type: boolean, description: "Another release got the same name concurrently, so only the id names this one" }
        signer: { type: [string, "null"], description: Null without a valid signature }
        withdrawal: { $ref: "#/components/schemas/Withdrawal" }
        hasDisputedWithdrawal: { type: boolean, description: "Its signer was demoted or cancelled meanwhile, so it has no effect" }
        isAvailable: { type: boolean, description: This peer has the history that it needs to read the release }
    Releases:
      type: object
      required: [items, next]
      properties:
        items: { type: array, items: { $ref: "#/components/schemas/ListedRelease" } }
        next: { type: "null" }
    Comparison:
      type: object
      required: [items, next]
      properties:
        items: { type: array, items: { $ref: "#/components/schemas/NamedChange" } }
        next: { type: [string, "null"] }
        isDateAmbiguous: { type: boolean, description: "As in `RenderedSection`; absent if false" }
    ContentsEntry:
      allOf: [{ $ref: "#/components/schemas/Summary" }]
      type: object
      required: [depth]
      properties:
        depth: { type: integer }
    RenderedSection:
      type: object
      required: [caption, isDateAmbiguous, hasNode, isMultiFile, section, procedures, contents, html]
      properties:
        caption: { type: string, description: Names the release or date }
        isDateAmbiguous: { type: boolean, description: "The authors' clocks disagree about `asOf` or `sinceTime`, and no majority decides" }
        hasNode: { type: boolean, description: "False if the state lacks the node, and the section is that of an ancestor" }
        isMultiFile: { type: boolean, description: The section is in a DITA map or an S1000D publication }
        section: { $ref: "#/components/schemas/Location" }
        procedures: { type: array, items: { $ref: "#/components/schemas/Summary" } }
        contents: { type: array, description: "The sections, expanded along the path to this one", items: { $ref: "#/components/schemas/ContentsEntry" } }
        html: { type: string }
    TableReceipt:
      type: object
      required: [edit, created, edits]
      properties:
        edit: { type: string }
        created: { type: array, items: { type: string } }
        edits: { type: array, description: The edits that an undo reverts, items: { type: string } }
    Mark:
      type: object
      required: [from, to, type]
      properties:
        from: { type: integer }
        to: { type: integer }
        type: { type: string }
        attributes: { $ref: "#/components/schemas/Attributes" }
    NodeContent:
      type: object
      required: [type]
      properties:
        type: { type: string }
        label: { type: string }
        text: { type: string }
        attributes: { $ref: "#/components/schemas/Attributes" }
        marks: { type: array, items: { $ref: "#/components/schemas/Mark" } }
        children: { type: array, items: { $ref: "#/components/schemas/NodeContent" } }
    ExportedNode:
      type: object
      required: [id, parent, type, label, text, attributes, state]
      properties:
        id: { type: string }
        parent: { type: [string, "null"] }
        type: { type: string }
        label: { type: string }
        text: { type: string }
        attributes: { $ref: "#/components/schemas/Attributes" }
        state: { $ref: "#/components/schemas/NodeState" }
        marks: { type: array, items: { $ref: "#/components/schemas/Mark" } }
        joinedTo: { type: string }
    ExportedLine:
      allOf: [{ $ref: "#/components/schemas/ExportedNode" }]
      type: object
      properties:
        conflicts: { type: array, items: { $ref: "#/components/schemas/ExportedConflict" } }
        index: { type: integer, description: Of a deleted subtree among all children of its parent }
        column: { type: string, description: The column id of a cell whose column depends on deleted cells }
        emptyColumnCount: { type: integer, description: The empty columns directly before such a cell; not in CALS tables }
    ExportedConflict:
      type: object
      required: [kind, values]
      properties:
        kind: { $ref: "#/components/schemas/ConflictKind" }
        attribute: { type: string }
        from: { type: integer }
        to: { type: integer }
        values: { type: array, items: { type: string } }
        sides:
          description: One for each value, if the text or a value has marks
          type: array
          items: { type: object, properties: { marks: { type: array, items: { $ref: "#/components/schemas/Mark" } } } }
    Node:
      allOf: [{ $ref: "#/components/schemas/ExportedNode" }]
      type: object
      required: [children, revision]
      properties:
        children: { type: array, items: { type: string } }
        revision: { type: string }
        missing: { oneOf: [{ type: array, items: { $ref: "#/components/schemas/MissingChild" } }, { type: "null" }] }
    MissingChild:
      type: object
      required: [node, index]
      properties:
        node: { type: string }
        index: { type: integer }
    EditEvent:
      type: object
      required: [edit, sequence, author, timeMillis, changes]
      properties:
        edit: { type: string }
        sequence: { type: integer }
        author: { type: string }
        timeMillis: { type: integer }
        changes: { type: array, items: { $ref: "#/components/schemas/Change" } }
    ResetEvent:
      type: object
      required: [reset]
      properties:
        reset: { const: true }
    Change:
      type: object
      required: [op, node]
      properties:
        op: { enum: [insert, delete, move, relabel, setAttribute, text, setMarks, setState] }
        node: { type: string }
        parent: { type: [string, "null"] }
        index: { type: integer }
        type: { type: string }
        label: { type: string }
        text: { type: string }
        attributes: { $ref: "#/components/schemas/Attributes" }
        state: { $ref: "#/components/schemas/NodeState" }
        marks: { type: array, items: { $ref: "#/components/schemas/Mark" } }
        revision: { type: string }
        name: { type: string }
        value: { type: [string, "null"] }
        offset: { type: integer }
        delete: { type: integer }
        insert: { type: string }
    Status:
      type: object
      required: [version, treeHash, nodeCount, manualId, deviceId, online, connectedPeerCount, catchingUp, pendingEditCount, unsentEditCount, unsentBlobCount, missingBlobCount, transfer, hasMemoryArea, hasHistory, sentBytes, receivedBytes, repairs, waitingSalvagedEditCount, divergence]
      properties:
        version: { type: string }
        treeHash: { type: [string, "null"] }
        nodeCount: { type: integer }
        manualId: { type: string }
        deviceId: { type: integer }
        online: { type: boolean }
        connectedPeerCount: { type: integer }
        catchingUp: { type: boolean }
        pendingEditCount: { type: integer }
        unsentEditCount: { type: integer, description: The edits and pictures that are only on this device }
        unsentBlobCount: { type: integer, description: The pictures among them }
        missingBlobCount: { type: integer, description: "The pictures that the manual or a release names or a neighbour stores, and that this peer lacks" }
        exclusion: { enum: [revoked, needs_invitation, null] }
        startMillis: { type: integer }
        backlogIdCount: { type: integer }
        transfer: { oneOf: [{ $ref: "#/components/schemas/Transfer" }, { type: "null" }] }
        hasMemoryArea: { type: boolean }
        hasHistory: { type: boolean }
        sentBytes: { type: integer }
        receivedBytes: { type: integer }
        repairs: { type: array, items: { type: string } }
        waitingSalvagedEditCount: { type: integer }
        divergence: { type: [string, "null"] }
        sizes: { $ref: "#/components/schemas/Sizes" }
        process: { $ref: "#/components/schemas/Process" }
        members: { type: array, items: { $ref: "#/components/schemas/Member" } }
        sites:
          description: With `detail`, this peer's site first. Empty if all devices are near each other.
          type: array
          items: { $ref: "#/components/schemas/Site" }
        devices: { type: array, items: { $ref: "#/components/schemas/Device" } }
    Transfer:
      type: object
      required: [source, part, receivedBytes, totalBytes]
      properties:
        source: { type: string }
        part: { enum: [live, memoryArea] }
        receivedBytes: { type: integer }
        totalBytes: { type: integer }
    Sizes:
      type: object
      required: [liveBytes, memoryAreaBytes, logBytes, editArchiveBytes, replyBytes]
      properties:
        liveBytes: { type: integer }
        memoryAreaBytes: { type: integer }
        logBytes: { type: integer }
        editArchiveBytes: { type: integer }
        replyBytes: { type: integer }
    Process:
      type: object
      properties:
        cpuMillis: { type: integer }
        residentBytes: { type: integer }
        anonymousResidentBytes: { type: integer }
        peakResidentBytes: { type: integer }
    Member:
      type: object
      required: [deviceId, address, connected, lastSeenMillis, missingIdCount, needsUpgrade]
      properties:
        id: { type: string, description: The id of its Device }
        name: { type: string }
        deviceId: { type: integer }
        address: { type: string, description: "Empty, with `deviceId` 0, for a device that is known only from its exchange files" }
        connected: { type: boolean }
        lastSeenMillis: { type: integer, description: 0 if it has never been seen }
        missingIdCount: { type: integer }
        needsUpgrade: { type: boolean }
    Site:
      type: object
      required: [own, deviceIds, lastSeenMillis, missingIdCount]
      properties:
        own: { type: boolean }
        deviceIds: { type: array, items: { type: integer } }
        gatewayDeviceId: { type: integer, description: The device that carries the site's link }
        uplinkDeviceId: { type: integer, description: The device at the other end of that link }
        lastSeenMillis: { type: integer }
        missingIdCount: { type: integer, description: The least of its devices }
    Network:
      type: object
      required: [online]
      properties:
        online: { type: boolean }
    MemoryPage:
      type: object
      required: [items, next]
      properties:
        items: { type: array, items: { $ref: "#/components/schemas/DeletedSubtree" } }
        next: { type: [string, "null"] }
    DeletedSubtree:
      type: object
      required: [node, parent, type, label, text, nodeCount, path, edit, author, timeMillis]
      properties:
        node: { type: string }
        parent: { type: string }
        type: { type: string }
        label: { type: string }
        text: { type: string }
        marks: { type: array, items: { $ref: "#/components/schemas/Mark" } }
        nodeCount: { type: integer }
        path: { type: array, items: { type: string } }
        edit: { type: [string, "null"] }
        author: { type: [string, "null"] }
        timeMillis: { type: [integer, "null"] }
        match: { $ref: "#/components/schemas/Match" }
        nested: { $ref: "#/components/schemas/DeletedSubtree", description: "The subtree in it that holds `match`, and was deleted separately" }
    Match:
      type: object
      required: [node, label, text]
      properties:
        node: { type: string }
        label: { type: string }
        text: { type: string }
        marks: { type: array, items: { $ref: "#/components/schemas/Mark" } }
    VersionPage:
      type: object
      required: [items, next, complete]
      properties:
        items: { type: array, items: { $ref: "#/components/schemas/NodeVersion" } }
        next: { type: [string, "null"] }
        complete: { type: boolean }
    NodeVersion:
      type: object
      required: [edit, author, timeMillis, changes, label, text, attributes, parent, parentLabel, deleted]
      properties:
        edit: { type: string }
        author: { type: string }
        timeMillis: { type: integer }
        textSource: { enum: [split, joined], description: Present if the edit brought text from another node }
        otherNode: { type: string, description: "The node whose version this is, if the text has since been split off it or joined from it" }
        changes: { type: array, items: { $ref: "#/components/schemas/VersionChange" } }
        label: { type: string }
        text: { type: string }
        attributes: { $ref: "#/components/schemas/Attributes" }
        marks: { type: array, items: { $ref: "#/components/schemas/Mark" } }
        parent: { type: [string, "null"] }
        parentLabel: { type: [string, "null"] }
        deleted: { type: boolean }
    RevertRequest:
      type: object
      required: [edit]
      properties:
        edit: { type: string }
        author: { type: string }
        fields: { type: array, items: { $ref: "#/components/schemas/RevertField" } }
        base:
          description: As in `POST /edits`. A later change of a selected value is 409 `stale_base`, and a later move is a conflict.
          type: object
          properties: { version: { type: string } }
    NamedChange:
      description: >-
        `source` is the former parent, or the node that this one was split from or joined to.
      type: object
      required: [node, kind]
      properties:
        node: { type: string }
        kind: { enum: [inserted, deleted, restored, moved, split, joined, renamed, text, formatted, attribute, derived, resolved, unknown], description: "Only a comparison has `resolved`, for a conflict that was closed with its shown value, and only that of a subtree has `derived`, for what a node prints through reuse, a key or a reference, and for a warning outside the subtree that governs it. `unknown` if a history gap hides the earlier state of the node" }
        attribute: { type: string }
        before: { type: string }
        after: { type: string }
        beforeMarks: { type: array, items: { $ref: "#/components/schemas/Mark" }, description: "With `afterMarks`, present if either text has marks" }
        afterMarks: { type: array, items: { $ref: "#/components/schemas/Mark" } }
        printedBefore: { type: string, description: "With `printedAfter`, the text with its footnotes, references and other generated words, if it has any" }
        printedAfter: { type: string }
        content: { type: string, description: "The first texts in an added, deleted, restored or moved node that has none of its own, such as a row" }
        authors: { type: array, items: { type: string }, description: "In a comparison with `authors=true`, those whose edits can have caused this change" }
        location: { $ref: "#/components/schemas/Location" }
        source: { $ref: "#/components/schemas/Location" }
    EditPage:
      type: object
      required: [items, next, complete]
      properties:
        items: { type: array, items: { $ref: "#/components/schemas/ListedEdit" } }
        next: { type: [string, "null"] }
        complete: { type: boolean }
    ListedEdit:
      type: object
      required: [edits, author, timeMillis, nodeCount, changes]
      properties:
        edits: { type: array, items: { type: string } }
        author: { type: string }
        timeMillis: { type: integer }
        nodeCount: { type: integer }
        changes: { type: array, items: { $ref: "#/components/schemas/NamedChange" } }
    PreviewBase:
      description: As `base` in `POST /edits`, read before the preview. If an affected node has changed since, the reply is 409 `stale_base`.
      type: object
      properties: { version: { type: string } }
    RevertScope:
      type: object
      properties:
        author: { type: string }
        node: { type: string, description: Reverts only the changes in this subtree }
        base: { $ref: "#/components/schemas/PreviewBase" }
    RevertSelection:
      allOf: [{ $ref: "#/components/schemas/RevertScope" }]
      type: object
      properties:
        edits: { type: array, items: { type: string } }
        by: { type: string }
        since: { type: string, format: date-time }
        until: { type: string, format: date-time }
    RevertPreview:
      type: object
      required: [complete, edits, skipped, nodeCount, changes]
      properties:
        complete: { type: boolean, description: False if the filter may also select edits that this peer lacks }
        edits: { type: array, items: { type: string } }
        skipped: { type: array, items: { type: string } }
        nodeCount: { type: integer }
        changes: { type: array, items: { $ref: "#/components/schemas/NamedChange" } }
    ReplacementRequest:
      type: object
      required: [find, replace]
      properties:
        author: { type: string }
        find: { type: string, minLength: 1, maxLength: 10000 }
        replace: { type: string, maxLength: 10000 }
        node: { type: [string, "null"] }
        matchCase: { type: boolean, default: true }
        wholeWord: { type: boolean, default: false }
        base: { $ref: "#/components/schemas/PreviewBase" }
        matchDigest:
          description: That of a preview. If the occurrences have changed since, the reply is 409 `stale_preview`.
          type: [string, "null"]
    ReplacementPreview:
      type: object
      required: [matchCount, nodeCount, changes]
      properties:
        matchCount: { type: integer }
        matchDigest: { type: string }
        nodeCount: { type: integer }
        changes: { type: array, items: { $ref: "#/components/schemas/NamedChange" } }
        isIndexing: { type: boolean }
    UnreadPage:
      type: object
      required: [items, next, complete, listing, readToken, editCount, ownEditCount, authorCount, sectionCount, affectedSectionCount, isTruncated]
      properties:
        items: { type: array, items: { $ref: "#/components/schemas/UnreadSection" } }
        next: { type: [string, "null"] }
        complete: { type: boolean, description: "False if this peer lacks unread edits. The items and counts omit them; `readToken` covers them." }
        listing: { type: string }
        readToken: { type: string }
        editCount: { type: integer }
        ownEditCount: { type: integer }
        authorCount: { type: integer }
        sectionCount: { type: integer }
        affectedSectionCount: { type: integer }
        isTruncated: { type: boolean }
        isIndexing: { type: boolean }
    UnreadSection:
      type: object
      required: [section, changes, omittedNodeCount]
      properties:
        section: { $ref: "#/components/schemas/Location" }
        changes: { type: array, items: { $ref: "#/components/schemas/UnreadChange" } }
        omittedNodeCount: { type: integer }
    UnreadChange:
      allOf: [{ $ref: "#/components/schemas/NamedChange" }]
      type: object
      required: [authors, timeMillis, affectsReader]
      properties:
        authors: { type: array, items: { type: string } }
        timeMillis: { type: integer }
        affectsReader: { type: boolean }
    ReadMark:
      type: object
      properties:
        reader: { type: string }
        readToken: { type: string, description: "A listing's; by default, all edits so far are read" }
    ConflictPage:
      type: object
      required: [items, next, totalCount]
      properties:
        items: { type: array, items: { $ref: "#/components/schemas/Conflict" } }
        next: { type: [string, "null"] }
        totalCount: { type: integer }
        complete: { type: boolean, description: "False if `by` has also selected conflicts whose authors a history gap hides" }
    ConflictGroupPage:
      type: object
      required: [items, next, totalCount, conflictCount, authors, kinds]
      properties:
        items: { type: array, items: { $ref: "#/components/schemas/ConflictGroup" } }
        next: { type: [string, "null"] }
        totalCount: { type: integer }
        complete: { type: boolean, description: "False if `by` has also selected conflicts whose authors a history gap hides" }
        conflictCount: { type: integer }
        authors: { type: object, description: The subtree's conflict count by author, additionalProperties: { type: integer } }
        kinds: { type: object, description: The same by kind, additionalProperties: { type: integer } }
    ConflictGroup:
      allOf: [{ $ref: "#/components/schemas/Conflict" }]
      type: object
      required: [priority, members]
      properties:
        priority: { enum: [number, warning, normal] }
        members: { type: array, items: { $ref: "#/components/schemas/GroupMember" } }
    GroupMember:
      type: object
      required: [id, node]
      properties:
        id: { type: string }
        node: { type: string }
    ConflictCount:
      type: object
      required: [count, isStale]
      properties:
        count: { type: integer }
        isStale: { type: boolean }
    SubtreeSize:
      type: object
      required: [nodeCount, wordCount]
      properties:
        nodeCount: { type: integer }
        wordCount: { type: integer }
        baseVersion: { type: string }
    SubtreeConflicts:
      type: object
      required: [items, manualConflictCount]
      properties:
        items: { type: array, items: { $ref: "#/components/schemas/Conflict" } }
        manualConflictCount: { type: integer }
    Conflict:
      type: object
      required: [id, kind, node, sides]
      properties:
        id: { type: string }
        kind: { $ref: "#/components/schemas/ConflictKind" }
        node: { type: string }
        attribute: { type: string }
        from: { type: integer }
        to: { type: integer }
        sides: { type: array, items: { $ref: "#/components/schemas/ConflictSide" } }
    ConflictSide:
      type: object
      required: [action, entry, value, target]
      properties:
        action: { enum: [move, delete, split, edit, join, insert, crossing_move, regroup, keep, restore, order, undo, redo] }
        entry: { type: string }
        value: { type: [string, "null"] }
        marks: { type: array, items: { $ref: "#/components/schemas/Mark" }, description: Those of a text that the node does not show }
        target: { type: [string, "null"] }
    Device:
      type: object
      required: [id, name, status, firstSeen, lastSeen]
      properties:
        id: { type: string }
        name: { type: string }
        status: { enum: [self, linked, member, excluded, revoked] }
        firstSeen: { type: string }
        lastSeen: { type: string }
    Holder:
      allOf: [{ $ref: "#/components/schemas/Device" }]
      required: [holds, reachable, fetching, confirmed, copyCount]
      properties:
        holds: { type: boolean, description: The device has confirmed that the edit is durable on it }
        reachable: { type: boolean, description: "It has just answered. If not, `holds` false means that it may or may not hold the edit" }
        fetching: { type: boolean, description: It still lacked some history or pictures }
        confirmed: { type: [string, "null"], description: "When it confirmed the edit, by its own clock; null unless `holds`" }
        copyCount: { type: integer, description: "The known plain copies of its directory. `holds` is true only if all have confirmed; otherwise `reachable` describes one that has not" }
    Roles: { type: array, items: { enum: [reader, author, approver, publisher] } }
    Scope: { type: array, items: { type: string }, description: The roots of the subtrees that an approver may approve; empty for the whole manual }
    Signer:
      description: An administrator key, or else the passphrase of the signed-in publisher.
      type: object
      properties: { adminKey: { type: string }, passphrase: { type: string } }
    GrantRequest:
      allOf: [{ $ref: "#/components/schemas/Signer" }]
      properties: { name: { type: string, maxLength: 80 }, roles: { $ref: "#/components/schemas/Roles" }, scope: { $ref: "#/components/schemas/Scope" } }
    SignedReply:
      description: "`code` and `adminKey` are secret, and are not stored."
      type: object
      required: [edit]
      properties:
        edit: { type: string }
        person: { type: string }
        code: { type: string }
        adminKey: { type: string }
        warning: { type: string, description: "In the reply to a late retry, which has no other field but `edit`" }
    EnrolmentRequest:
      type: object
      required: [code, passphrase]
      properties: { code: { type: string }, passphrase: { type: string, minLength: 8 } }
    SignInRequest:
      type: object
      required: [person, passphrase]
      properties: { person: { type: string }, passphrase: { type: string } }
    SignIn:
      type: object
      required: [person, token]
      properties: { person: { type: string }, token: { type: string } }
    SignInState:
      type: object
      required: [isRequired]
      properties: { isRequired: { type: boolean }, person: { $ref: "#/components/schemas/Person" } }
    Person:
      type: object
      required: [id, name, roles]
      properties: { id: { type: string }, name: { type: string }, roles: { $ref: "#/components/schemas/Roles" }, scope: { $ref: "#/components/schemas/Scope" } }
    ListedPerson:
      allOf: [{ $ref: "#/components/schemas/Person" }]
      required: [hasConcurrentGrants, hasDisputedGrant, isEnrolledHere, credentials]
      properties:
        hasConcurrentGrants: { type: boolean }
        hasDisputedGrant: { type: boolean, description: A signer who was demoted or cancelled meanwhile has changed the person. }
        isEnrolledHere: { type: boolean }
        credentials: { type: array, items: { $ref: "#/components/schemas/Credential" } }
    Credential:
      type: object
      required: [id, kind, status, hasDisputedCancellation, timeMillis, issuer]
      properties:
        id: { type: string }
        kind: { enum: [admin_key, code, key] }
        status: { enum: [active, cancelled, invalid] }
        hasDisputedCancellation: { type: boolean, description: Only signers who were demoted or cancelled meanwhile have cancelled it. }
        timeMillis: { type: integer }
        issuer: { type: [string, "null"], description: Null for an administrator. }
        device: { type: string }
        deviceName: { type: string }
    People:
      type: object
      required: [items, spareKeys]
      properties:
        items: { type: array, items: { $ref: "#/components/schemas/ListedPerson" } }
        spareKeys: { type: array, items: { $ref: "#/components/schemas/Credential" } }
    MessageRequest:
      type: object
      required: [text]
      properties: { text: { type: string, maxLength: 10000 }, author: { type: string } }
    CommentRequest:
      allOf: [{ $ref: "#/components/schemas/MessageRequest" }]
      type: object
      properties:
        quote: { type: string, description: "The commented text. Without it, the comment is on the whole node." }
        from: { type: integer, description: The offset of `quote`; needed if that occurs more than once }
        replacement: { type: string, maxLength: 10000, description: Proposed in place of `quote` }
        revision: { type: string, description: "That of the text which `quote` and `from` refer to. If the text has changed since, `replacement` is not applicable." }
    ResolutionRequest:
      type: object
      properties:
        seen: { type: array, items: { type: string }, description: "The ids of the messages that the user saw; any other keeps the thread open. Default: all on this peer." }
        author: { type: string }
    CommentReceipt:
      type: object
      required: [edit]
      properties: { edit: { type: string }, comment: { type: string, description: The id of a new thread }, hasUnseenMessages: { type: boolean, description: "The thread stays open, since `seen` lacks a message. A retry omits it." } }
    Message:
      type: object
      required: [id, author, timeMillis, text]
      properties: { id: { type: string }, author: { type: string }, timeMillis: { type: integer, format: int64 }, text: { type: string } }
    CommentThread:
      type: object
      required: [id, location, quote, from, to, messages]
      properties:
        id: { type: string }
        location: { $ref: "#/components/schemas/Location" }
        quote: { type: string }
        printedQuote: { type: string, description: "How the quote read, if that differs from its characters, as 10^5 does from 105" }
        from: { type: integer, description: "With `to`, the present range; empty for a whole node, or if the text is deleted" }
        to: { type: integer }
        replacement: { type: string }
        isApplicable: { type: boolean, description: The paragraph is as it was at the proposal }
        messages: { type: array, items: { $ref: "#/components/schemas/Message" } }
        resolution: { $ref: "#/components/schemas/Message" }
    CommentPage:
      type: object
      required: [items, totalCount, next]
      properties:
        items: { type: array, items: { $ref: "#/components/schemas/CommentThread" } }
        totalCount: { type: integer }
        next: { type: [string, "null"] }
    StatusRequest:
      type: object
      required: [nodes]
      properties: { nodes: { type: array, items: { type: string } } }
    ApprovalRequest:
      type: object
      properties: { text: { type: string, maxLength: 10000 } }
    Verdict: { enum: [approved, rejected, withdrawn] }
    DecisionRequest:
      type: object
      required: [verdict, passphrase]
      properties:
        verdict: { $ref: "#/components/schemas/Verdict" }
        hash: { type: string, description: "That of `getApproval` with the same `subsections`. A withdrawal needs none." }
        reason: { type: string, maxLength: 10000, description: Optional only for an approval }
        subsections: { type: boolean }
        passphrase: { type: string }
    Decision:
      type: object
      required: [verdict, author, timeMillis, reason, isSelfApproval, isAuthorized, isInEffect]
      properties:
        verdict: { $ref: "#/components/schemas/Verdict" }
        author: { type: string }
        timeMillis: { type: integer, format: int64 }
        reason: { type: string }
        isSelfApproval: { type: boolean }
        isInEffect: { type: boolean, description: "False only for an unauthorized approval. A rejection or withdrawal always applies." }
        isAuthorized: { type: boolean, description: "False if it was concurrent with its signer's demotion or cancellation, or the section has left their scope" }
    ApprovalStatus:
      type: object
      required: [node, status, statusText]
      properties:
        node: { type: string }
        status: { enum: [draft, approved, changed, unchecked] }
        statusText: { type: string, description: "The line of a printed sheet, which names the approvers of the subsections too" }
        hasDraftSubsection: { type: boolean, description: "Present if `status` is `changed` only because a subsection is a draft" }
        approval: { $ref: "#/components/schemas/Decision", description: That of its own content }
    ApprovalStatuses:
      type: object
      required: [items]
      properties: { items: { type: array, items: { $ref: "#/components/schemas/ApprovalStatus" } } }
    ContentLine:
      type: object
      required: [node, text, markup]
      properties: { node: { type: string }, text: { type: string }, markup: { type: string } }
    LineChange:
      type: object
      required: [authors]
      description: A moved line has `movedAfter`, the text that now precedes it.
      properties: { movedAfter: { type: string }, before: { $ref: "#/components/schemas/ContentLine" }, after: { $ref: "#/components/schemas/ContentLine" }, authors: { type: array, items: { type: string } } }
    UnapprovedSection:
      type: object
      required: [section, obstacle, objections, hasBaseline, changes]
      properties:
        section: { $ref: "#/components/schemas/Summary" }
        obstacle: { type: [string, "null"], description: Why it cannot be approved }
        objections: { type: array, items: { $ref: "#/components/schemas/Decision" }, description: Its open rejections and withdrawals }
        hasBaseline: { type: boolean, description: "If false, `changes` has all its lines" }
        changes: { type: array, items: { $ref: "#/components/schemas/LineChange" } }
    SectionReview:
      allOf: [{ $ref: "#/components/schemas/ApprovalStatus" }]
      type: object
      required: [hash, mayDecide, requests, decisions, unapprovedCount, unapproved, next]
      properties:
        hash: { type: string }
        mayDecide: { type: boolean }
        requests: { type: array, items: { $ref: "#/components/schemas/Message" } }
        decisions: { type: array, items: { $ref: "#/components/schemas/Decision" }, description: Those that none supersedes }
        unapprovedCount: { type: integer }
        unapproved: { type: array, items: { $ref: "#/components/schemas/UnapprovedSection" }, description: "One page of the sections that an approval would sign, with about 2,000 changes" }
        next: { type: [string, "null"], description: Pages belong together only if their `hash` is equal }
    QueuedSection:
      type: object
      required: [location, requests]
      properties: { location: { $ref: "#/components/schemas/Location" }, requests: { type: array, items: { $ref: "#/components/schemas/Message" } } }
    ApprovalQueue:
      type: object
      required: [items, totalCount, next]
      properties:
        items: { type: array, items: { $ref: "#/components/schemas/QueuedSection" } }
        totalCount: { type: integer }
        next: { type: [string, "null"] }
    WithdrawalRequest:
      type: object
      required: [release, reason, passphrase]
      properties: { release: { type: string, description: Its name or id }, reason: { type: string }, passphrase: { type: string } }
    Withdrawal:
      type: object
      required: [author, timeMillis, reason]
      properties: { author: { type: string }, timeMillis: { type: integer, format: int64 }, reason: { type: string } }
    Finding:
      type: object
      required: [node, text, section]
      properties: { node: { type: string }, text: { type: string }, section: { $ref: "#/components/schemas/Summary" } }
    FindingGroup:
      type: object
      required: [kind, count, items]
      properties:
        kind: { enum: [broken_reference, missing_picture, missing_part, empty_warning, open_conflict, open_comment, unapproved_section] }
        count: { type: integer }
        items: { type: array, items: { $ref: "#/components/schemas/Finding" }, description: The first 200 }
    Check:
      type: object
      required: [version, groups]
      properties:
        version: { type: string, description: "The checked state, which a release can name for 10 minutes" }
        groups: { type: array, items: { $ref: "#/components/schemas/FindingGroup" } }
    Referrers:
      type: object
      required: [items, totalCount]
      properties: { items: { type: array, items: { $ref: "#/components/schemas/Summary" }, description: The first 100 }, totalCount: { type: integer } }
    Hulls:
      type: object
      required: [items]
      properties: { items: { type: array, items: { type: string } } }
    HullRequest:
      type: object
      required: [name]
      properties: { name: { type: string, minLength: 1, maxLength: 40 }, remove: { type: boolean }, author: { type: string } }
    HullMarkingRequest:
      type: object
      required: [hulls]
      properties:
        hulls: { type: array, description: Empty for all hulls, items: { type: string } }
        previous: { type: array, description: The hulls that the author saw. Another marking stays as a side of a conflict., items: { type: string } }
        baseVersion: { type: string, description: As `base.version` of an edit }
        author: { type: string }
    HullReceipt:
      type: object
      required: [edit]
      properties: { edit: { type: string } }
    HullMarkings:
      type: object
      required: [items]
      properties: { isIndexing: { type: boolean }, items: { type: array, items: { $ref: "#/components/schemas/HullMarking" } } }
    HullMarking:
      allOf: [{ $ref: "#/components/schemas/Summary" }]
      type: object
      required: [hulls, isExcludable, startsStep]
      properties:
        hulls: { type: array, description: Empty for all hulls, items: { type: string } }
        isExcludable: { type: boolean, description: False if a filter keeps the node for every hull }
        startsStep: { type: boolean, description: "True for the first block of a numbered step, after its warnings and notes" }
    RevocationRequest:
      type: object
      required: [adminKey, devices, lostSince]
      properties:
        adminKey: { type: string }
        devices: { type: array, items: { type: string } }
        lostSince: { type: string }
        keep: { type: array, items: { type: string } }
        excludeRecent: { type: boolean }
    Revocation:
      type: object
      required: [revoked, excluded, retainedCount]
      properties:
        revoked: { type: array, items: { $ref: "#/components/schemas/Device" } }
        excluded: { type: array, items: { $ref: "#/components/schemas/Device" } }
        retainedCount: { type: integer }
    Page:
      type: object
      required: [section, ancestors, nodes]
      properties:
        section: { type: string }
        ancestors: { type: array, items: { $ref: "#/components/schemas/NodeExcerpt" } }
        nodes: { type: array, items: { $ref: "#/components/schemas/PageNode" } }
        baseVersion: { type: string }
        editStart: { $ref: "#/components/schemas/EditStart" }
        presentations: { type: array, items: { $ref: "#/components/schemas/Presentation" } }
        inheritedWarnings:
          description: The warnings of enclosing sections that apply to the page. `elements` has the form of `reused`.
          type: array
          items:
            type: object
            properties: { node: { type: string }, hasConflict: { type: boolean }, elements: { type: array } }
        isIndexing: { type: boolean }
    GeneratedText:
      description: >-
        `before` and `after` are words around the text or, if there is none, around the children. `style` is a hint for
        the layout. `blob` is the hash of a picture to show instead of the words.
      type: object
      properties:
        style: { type: string }
        blob: { type: string }
        before: { type: string }
        after: { type: string }
        link: { $ref: "#/components/schemas/Link" }
    Link:
      type: object
      required: [isBroken]
      properties:
        node: { type: string }
        url: { type: string }
        isBroken: { type: boolean }
    Presentation:
      description: >-
        How a node reads; see formats.md. A node has no presentation if its type, label and text say everything; its
        `role`, the kind of block, is then that of its type in the source file roles.json. Empty fields are left out.
        Offsets are those of the stored label and text, so generated words change no position.

        `isPrinted` is false on content that only editors see. `heading` is fixed, such as "Warning", and `number` is
        automatic. `title` is present if it differs from the label, and `labelInsertions` turn the label into it. A DITA
        map entry and its topic share one heading: one names the other, which displays it, as `labelNode`, and the topic
        has `continuesParent`. `notices` are the warnings, cautions and applicability that its attributes name.

        `marks` has one item for each mark, in order, with an object's `text` and the content of a footnote or index
        term as `note`. `reusedNode` is the source of a content reference, and `reused` its content as in the HTML
        export: an element is `[tag, attributes, ...children]`, and an `img` has its hash as `data-blob`.
      allOf: [{ $ref: "#/components/schemas/GeneratedText" }]
      type: object
      required: [node, role]
      properties:
        node: { type: string }
        role: { type: string }
        isPrinted: { type: boolean }
        heading: { type: string }
        number: { type: string }
        title: { type: string }
        labelNode: { type: string }
        continuesParent: { type: boolean }
        hasDefaultTitle: { type: boolean, description: "Any label would replace `title`, such as the `navtitle` of a DITA map entry" }
        labelInsertions: { type: array, items: { $ref: "#/components/schemas/LabelInsertion" } }
        notices: { type: array, items: { $ref: "#/components/schemas/Notice" } }
        marks: { type: array, items: { $ref: "#/components/schemas/MarkPresentation" } }
        titleFootnotes: { type: array, items: { $ref: "#/components/schemas/Footnote" } }
        footnotes: { type: array, items: { $ref: "#/components/schemas/Footnote" } }
        copyScopes:
          description: The `keel-scope` that a copy of the node or of a mark must get if it has none, by type
          $ref: "#/components/schemas/Attributes"
        reusedNode: { type: string }
        reused: { type: array }
    MarkPresentation:
      allOf: [{ $ref: "#/components/schemas/GeneratedText" }]
      type: object
      properties:
        text: { type: string }
        note: { type: string }
    LabelInsertion:
      type: object
      required: [offset, text]
      properties:
        offset: { type: integer }
        text: { type: string }
    Notice:
      type: object
      required: [role, text, link]
      properties:
        role: { type: string }
        text: { type: string }
        link: { $ref: "#/components/schemas/Link" }
    Footnote:
      type: object
      required: [number, text]
      properties:
        number: { type: string }
        text: { type: string }
    NodeExcerpt:
      type: object
      required: [id, type, state, excerpt]
      properties:
        id: { type: string }
        type: { type: string }
        state: { $ref: "#/components/schemas/NodeState" }
        excerpt: { type: string }
        after: { type: [string, "null"] }
    EditStart:
      type: object
      required: [source, start]
      properties:
        source: { type: string }
        start: { type: integer }
    PageNode:
      description: >-
        `runs` are the identities of its characters, which no edit or restart changes. `joined` has the nodes whose text
        it shows after its own, and any `include` whose split from it was undone.
        A page does not list those, also not as `missing`; as `id`, `focus` or `include`, each
        stands for this node. Subsections are collapsed, without `children`, if the page would exceed 400 nodes.
        `window` is present if `children` is part of a longer list; a window of rows starts up to 1,000 rows earlier if
        a span crosses its edge.

        A table or `tgroup` has `columns`, and a new entry with a column's `entryAttributes` lies in that column. A row
        has the `cells` that start in it. `missing` has the deleted children of a retained node, or those that the
        restore of a deleted node leaves deleted, each with the listed child that it comes `after`. An included node
        outside the page has the `section` that holds it.
      allOf: [{ $ref: "#/components/schemas/ExportedNode" }]
      type: object
      properties:
        revision: { type: string }
        children: { type: array, items: { type: string } }
        joined: { type: array, items: { type: string } }
        runs: { type: array, items: { $ref: "#/components/schemas/Run" } }
        isSection: { type: boolean }
        isCollapsed: { type: boolean }
        section: { type: string }
        window: { $ref: "#/components/schemas/Window" }
        columns: { type: array, items: { $ref: "#/components/schemas/Column" } }
        cells: { type: array, items: { $ref: "#/components/schemas/Cell" } }
        missing: { type: array, items: { $ref: "#/components/schemas/NodeExcerpt" } }
        conflicts: { type: array, items: { $ref: "#/components/schemas/PageConflict" } }
    Run:
      type: object
      required: [source, start, length]
      properties:
        source: { type: string }
        start: { type: integer }
        length: { type: integer }
    Window:
      type: object
      required: [from, totalCount]
      properties:
        from: { type: integer }
        totalCount: { type: integer }
    Column:
      type: object
      required: [id, isRetained, entryAttributes]
      properties:
        id: { type: string }
        isRetained: { type: boolean }
        entryAttributes: { $ref: "#/components/schemas/Attributes" }
    Cell:
      type: object
      required: [columnIndex, columnSpan, rowSpan, entries]
      properties:
        columnIndex: { type: integer }
        columnSpan: { type: integer }
        rowSpan: { type: integer }
        entries: { type: array, items: { type: string } }
    PageConflict:
      type: object
      required: [id, kind, values]
      properties:
        id: { type: string }
        kind: { $ref: "#/components/schemas/ConflictKind" }
        attribute: { type: [string, "null"] }
        from: { type: integer }
        to: { type: integer }
        values: { type: array, items: { type: [string, "null"] } }
        sides:
          description: One for each value, if any has marks
          type: array
          items: { type: object, properties: { marks: { type: array, items: { $ref: "#/components/schemas/Mark" } } } }
    TableCommand:
      type: object
      required: [command]
      properties:
        command: { enum: [insertRow, deleteRow, insertColumn, deleteColumn, moveColumn, setSpans] }
        author: { type: string }
        row: { type: string }
        column: { type: string }
        offset: { type: integer }
        rowSpan: { type: integer }
        columnSpan: { type: integer }
        end:
          description: For `setSpans`, its last slot. If the counts no longer reach exactly that, the reply is `bad_range`.
          type: object
          properties: { row: { type: string }, column: { type: string } }
        otherTables:
          description: Further tables, such as the other `tgroup`s under the same headings. The command changes all or none.
          type: array
          maxItems: 1000
          items:
            type: object
            required: [table]
            properties: { table: { type: string }, row: { type: string }, column: { type: string } }
        base:
          description: For `deleteRow` and `deleteColumn`, as in `POST /edits`. A later change is then a conflict. For `setSpans`, a later change of the cell is `bad_range`.
          type: object
          properties: { version: { type: string } }
    Anchors:
      type: object
      required: [items]
      properties:
        isIndexing: { type: boolean }
        items: { type: array, items: { $ref: "#/components/schemas/Anchor" } }
    Anchor:
      type: object
      required: [name, node]
      properties:
        name: { type: string }
        node: { type: string }
    Summary:
      description: >-
        `title` is the node's title or the start of its text, and `number` is such as 2.4.1, b or Table 2.4-1.
        `labelNode` is present if another node holds the label. `hasConflict` says that the title's node has an open
        conflict over its text, label or attributes.
      type: object
      required: [id, type, title, number, state, isSection]
      properties:
        id: { type: string }
        type: { type: string }
        title: { type: string }
        number: { type: string }
        state: { $ref: "#/components/schemas/NodeState" }
        isSection: { type: boolean }
        label: { type: string, description: "The stored label, if it differs from the title" }
        hasGeneratedWords: { type: boolean, description: "The title has words, such as a keyed name, within its label" }
        labelNode: { type: string }
        hasConflict: { type: boolean }
    Location:
      allOf: [{ $ref: "#/components/schemas/Summary" }]
      type: object
      required: [ancestors]
      properties:
        hasRow: { type: boolean }
        cell:
          description: In a change, and with `POST /locations?cells=true`, the table cell that holds the node. A title is the row's first cell or the column's heading.
          type: object
          properties: { rowIndex: { type: integer }, columnIndex: { type: integer }, rowTitle: { type: string }, columnTitle: { type: string } }
        ancestors: { type: array, items: { $ref: "#/components/schemas/Summary" } }
    Locations:
      type: object
      required: [items]
      properties:
        isIndexing: { type: boolean }
        items: { type: array, items: { oneOf: [{ $ref: "#/components/schemas/Location" }, { type: "null" }] } }
    OutlineRequest:
      type: object
      properties:
        expanded: { type: array, items: { type: string } }
        anchor: { type: [string, "null"] }
        start: { type: integer }
        count: { type: integer }
    Outline:
      type: object
      required: [start, totalCount, rows]
      properties:
        isIndexing: { type: boolean }
        start: { type: integer }
        totalCount: { type: integer }
        rows: { type: array, items: { $ref: "#/components/schemas/OutlineRow" } }
    OutlineRow:
      allOf: [{ $ref: "#/components/schemas/Summary" }]
      type: object
      required: [parent, depth, siblingIndex, siblingCount, childCount]
      properties:
        parent: { type: [string, "null"] }
        depth: { type: integer }
        siblingIndex: { type: integer }
        siblingCount: { type: integer }
        childCount: { type: integer }
    SearchResult:
      type: object
      required: [items, hasMore]
      properties:
        isIndexing: { type: boolean }
        items: { type: array, items: { $ref: "#/components/schemas/SearchHit" } }
        hasMore: { type: boolean }
    SearchHit:
      allOf: [{ $ref: "#/components/schemas/Location" }]
      type: object
      required: [excerpt, highlights]
      properties:
        excerpt: { type: string }
        highlights: { type: array, items: { type: array, items: { type: integer } } }
        matches: { type: array, items: { type: array, items: { type: integer } } }
    Presence:
      type: object
      required: [session]
      properties:
        session: { type: string }
        sequence: { type: integer }
        name: { type: string }
        deviceId: { type: integer }
        path: { type: array, items: { type: string } }
        node: { type: [string, "null"] }
        anchor: { type: integer }
        head: { type: integer }
    OfflineChanges:
      type: object
      required: [endMillis]
      properties:
        endMillis: { type: [integer, "null"] }
        startMillis: { type: integer }
        editCount: { type: integer }
        authorCount: { type: integer }
        sectionCount: { type: integer }
        items: { type: array, items: { $ref: "#/components/schemas/ChangedSection" } }
    ChangedSection:
      allOf: [{ $ref: "#/components/schemas/Location" }]
      type: object
      required: [change, editCount, timeMillis, authors]
      properties:
        change: { enum: [added, deleted, section, content] }
        editCount: { type: integer }
        timeMillis: { type: integer }
        authors: { type: array, items: { type: string } }
