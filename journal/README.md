# Journal

One file for each design decision, with the options that were tried and their numbers. An entry describes the code of its time;
the [docs](../README.md) describe the present product. Notes on single faults are in [bugs](bugs).

## Merge rules

- [Comments, approvals and signed releases](approvals.md)
- [Side text that only the history has](archived-sides.md)
- [Every choice is an entry](choices.md)
- [A command carries the state at which its user began it](command-base.md)
- [Taking both authors' changes](conflict-combination.md)
- [Order under indents, headings and splits](crossed-gaps.md)
- [Exact versions of a text](exact-text-versions.md)
- [Exchange by file](exchange-files.md)
- [Intention checker: marks, exponents, resolutions and the hot paragraph](intention-runs-sides.md)
- [Merged cells: copy or move](merged-cells.md)
- [One order detector](order-detector.md)
- [Order keys](order-keys.md)
- [Enter while two people type before one word](own-version-split.md)
- [Joining paragraphs](paragraph-join.md)
- [Merge code reads no Unicode table of the JDK](pinned-unicode.md)
- [Which remaining faults may stay](remaining-faults.md)
- [Joins that are overridden and resumed](resumed-joins.md)
- [Reverting anyone's edit](revert.md)
- [A sentence with a digit is one unit](sentence-rule.md)
- [Splits, joins and undo in the tree](split-families.md)
- [Column identities](tables.md)
- [The text rule](text-rule.md)
- [Two people typing in one paragraph](two-typists.md)
- [An undo inside a text conflict is skipped](undo-in-a-conflict.md)
- [Conflicts within one word](word-conflicts.md)
- [Word import](word-import.md)
- [Content that arrives under a concurrent hull mark](conditions.md)
- [A last check of merged cells](slot-records.md)
- [A redo against a concurrent revert](reversals.md)
- [A last check of the text merge](last-check.md)
- [Bursts of typing](typing-bursts.md)
- [Withdrawals: what a delayed request knows of an undo](withdrawals.md)
- [What an approval hashes in a manual with hulls](approvals-per-hull.md)

## Heals, saves and memory

- [Merging a composition one block at a time](block-merge.md)
- [Merging waiting compositions in one pass](combined-merge.md)
- [The CPU time of a bulk merge](merge-cpu.md)
- [What a heal sends, and what it waits for](heal-waits.md)
- [The bytes of a composition](composition-codec.md)
- [Composed operations](composition.md)
- [The cost of an open editor's conflict refresh](conflict-cache.md)
- [The first conflict list of an aged manual](conflict-candidates.md)
- [A stored conflict index](stored-conflict-index.md)
- [The cost of an edit under legal but extreme traffic](edit-cost.md)
- [Heals and faults on 150 machines with shared Wi-Fi](heal-on-wifi.md)
- [The bytes of a heavy shift in format 4](heavy-shift-bytes.md)
- [Compositions with static tables and predicted ids](static-composition-codec.md)
- [Where a heal spends its time](heal-time.md)
- [Where the time goes in 0.4.0: 150 peers on shared Wi-Fi](where-the-time-goes-0.4.0.md)
- [Where the time goes in 0.5.0](where-the-time-goes-0.5.0.md)
- [The HTTP server and the export](http-server.md)
- [Which JIT compiler a peer uses](jvm-compiler.md)
- [Method profiles in the ahead-of-time cache](jvm-profiles.md)
- [Collector, heap and compiler settings](jvm-memory.md)
- [Starting the JVM](jvm-start.md)
- [The speed of a merge inside one peer](merge-speed.md)
- [The costs of a contended paragraph](contended-paragraph-costs.md)
- [The record of a contended paragraph](contended-record.md)
- [Merges and cleanups of a paragraph under overload](contended-merge-costs.md)
- [Why overloaded peers did not recover](overload.md)
- [Trimming a composition to what its receiver lacked](trimmed-compositions.md)
- [The cost of an edit in a long paragraph](paragraph-cost.md)
- [CPU time of a receiver and of an idle peer](receiver-cpu.md)
- [Requests on a small heap](request-memory.md)
- [The tail of the save time](save-latency.md)
- [The layout of the state](state-layout.md)
- [The cost of tree resolution](tree-resolution.md)

## Storage, history and joins of peers

- [Backing up a running peer](backup.md)
- [Directories that other programs change](disturbed-directories.md)
- [Format version 2](format-migration.md)
- [Reading the archives](history-archives.md)
- [What keeps growing in the live records](history-growth.md)
- [Resident memory of a manual with a long history](history-memory.md)
- [The size of a live record after years of editing](history-record-size.md)
- [Restart time of a manual with a long history](history-restart.md)
- [Sending a checkpoint](history-transfer.md)
- [How small a join can be after a long history](join-size-bound.md)
- [A joiner that loses its source](join-witnesses.md)
- [Resuming a join from another source](interrupted-join.md)
- [The cost of 200,000 past sites](past-sites.md)
- [Dates and releases after a long history](aged-dates.md)
- [Edits, changes and the memory area after a long history](aged-queries.md)
- [A second copy of the log](log-mirror.md)
- [Pictures](pictures.md)
- [What a release stores of its content](release-content.md)
- [Releases and earlier states](releases.md)
- [Retries after a start from an old copy](retries.md)
- [Repairing damaged files](simulator-repair.md)
- [Checkpoint tables](storage-checkpoints.md)
- [The write-ahead log](storage-log.md)
- [Unreadable pages and sectors](unreadable-data.md)
- [Storage on Windows](windows-disk.md)

## Network and access

- [A device is known by its key, not its address](device-sightings.md)
- [The archive, and operating a peer](distribution.md)
- [What the divergence alarm compares](divergence-alarm.md)
- [Who holds an edit](holders.md)
- [Link credentials](links-credentials.md)
- [Discovery by multicast DNS](links-discovery.md)
- [The TLS provider, key type, selector and allocator for peer links](links-tls-provider.md)
- [People, roles and sign-in](people.md)
- [Catch-up on slow and shared links](replication-catch-up.md)
- [How edits travel between peers](replication-dissemination.md)
- [Noticing a heal](replication-overlay.md)
- [The slowest peer of a heal](replication-slowest-peer.md)
- [Zones: each byte crosses a slow link once](zones.md)
- [The links that a restarted peer must accept](returning-peers.md)
- [Separate groups: probe what the tree lacks](separate-groups.md)
- [Revocation](revocation.md)

## Editor

- [What a command acts on](editor-commands.md)
- [The editor when something else fails](editor-failures.md)
- [Keystroke to paint](editor-page-latency.md)
- [How the page stays in step with its peer](editor-page-sync.md)
- [Races in the editor and its tests](editor-races.md)
- [Full-text search](editor-search.md)
- [The editor's shell](editor-shell.md)
- [Undo across splits and restarts](editor-undo.md)
- [What changed while I was away](unread-changes.md)

## Import and export

- [Speed of import and export](batch-speed.md)
- [Valid DITA after any edit](formats-dita-repair.md)
- [Mapping XML to nodes, and back to valid DocBook](formats-mapping.md)
- [One presentation of a node](formats-presentation.md)
- [The status of an edited S1000D module](module-status.md)
- [Fitting the HTML export on a sheet](print-layout.md)
- [The static site](static-site.md)
- [Filtering the manual to one hull](hulls.md)
- [One definition of a warning](warnings.md)
- [PDF volumes](pdf-export.md)
- [Starting at logon, the Windows archive, and Firefox](laptops.md)

## Tests, proofs and measurements

- [The baseline](baseline.md)
- [What the fixes of 0.5.0 cost, and what they left](costs-of-0.5.0.md)
- [How the end-to-end benchmark measures](benchmark-method.md)
- [Fault runs of 0.5.0](fault-runs-0.5.0.md)
- [The final check of 0.5.0](final-check-0.5.0.md)
- [Whether a merge rule of format 5 changes an earlier release](release-replay-check.md)
- [Measuring sites](sites-measurement.md)
- [A black-box history checker](checker-design.md)
- [Measurements of the first release](first-release-measurements.md)
- [Performance of the first release](first-release-performance.md)
- [Release 0.4.0 against 0.3.0 on a LAN](release-0.4.0-benchmarks.md)
- [Checking intent without knowing the rules](intention-checker.md)
- [50,000 histories of each table workload](intention-runs-tables.md)
- [50,000 histories of each text workload](intention-runs-text.md)
- [50,000 histories of each tree workload](intention-runs-tree.md)
- [Measuring the finished peer](performance-measurement.md)
- [What to prove, and about what](proof-design.md)
- [Proofs of composition and of intent](proof-intent.md)
- [Review of the tests that 0.4.0 replaced](replaced-tests.md)
- [Review of the tests that 0.5.0 replaced](replaced-tests-0.5.0.md)
- [The simulator](simulator-design.md)
- [Tests on few or busy cores](test-reliability.md)
