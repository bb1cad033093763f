# Review of the tests that 0.4.0 replaced

A test that a changed rule outdates needs a replacement that is as strict. The reviewer, a model that wrote none of the changes,
read the diff of each test that was modified or deleted between `b50e2735` and `3f0bef0c`. Browser, peer and upgrade tests were read, not run.

## Weaker, and now tightened

| Commits | Weakness | Change |
| --- | --- | --- |
| `181a534d`, `2d0e3ace` | After a conflict, offline `live_typing` only looked for each word as a substring. That applied to 2,484 of 2,809 sentences. | Each sentence must be whole in the result of some choices, and every result must keep the initial text. |
| `1205be59` | Only 8 of 1,000 `replacements` histories still combined two different edits. | `digitless_replacements` combines 320 of 1,000. |
| `1205be59` | `separate_ranges` got a sentence for each range, so it no longer tested separate ranges of one sentence. | `digitless_ranges` has the former separator. |
| `1205be59` | `FormatOneEditsTest` did not check the text after a skipped revert. | It does. It still accepts a skip or the exact result. |
| `89ca94c8` | The undo of one of three different sides had no replacement. | `UndoneTypingTest.undoOfOneOfThreeSidesIsSkipped` |

The new rules and workloads have no violation in 10,000 histories each, from seed 0. The workloads ran with both clocks.

## Found in those 10,000 offline `live_typing` histories

Both are expected failures in `KnownTextFaultsTest`. In both, two typists each type a space at one point, and one space is shown.

- **Seed 7879 gives "Drain it.aaa 237", with no conflict.** That violates the unchanged rule. After the merge, one typist's next key precedes the space.
  The workload uses the initial offset if the page has none of the typist's characters, so it may be at fault. This was not tried in the editor.
- **8 conflicts have no digit** (seed 278), although the exception for offline clocks was justified by numbers. Their sides are whole.
  The reviewer first made this a violation; it is a counter, since no content is lost.

## Still weaker

- `91cf5da2`: `MarkedValuePropertiesTest` excludes seed 4900, which passed before, and no longer excludes five others. The undo rule changed its histories,
  so those five passing does not prove their causes fixed. The same caveat applies to checker seeds with an undo or a choice.
- `4872b474`: the new rule for slots is an addition, but any conflict other than one of text disables it for the whole table.

## As strict as the new rules allow

| Commits | Verdict |
| --- | --- |
| `1205be59`, `9e1ab853` | Exact words became exact sentences. The limit of needless conflicts fell from 33 to 0. Inputs that moved to two sentences have their one-sentence counterpart in `SentenceMergeTest`. |
| `9e1ab853` | `ReleasedDataUpgradeTest` is exact, but accepts that an upgrade changes shown text: "Tighten the bolts to 60 Nm." becomes a conflict that shows "Torque the bolts to 60 Nm." |
| `db2f6561` | An undo counts as authoring only sentences without a digit, which the rule does not restrict. |
| `89ca94c8`, `91cf5da2` | Tests of undone sides now assert the skip, with the text or sides. |
| `41dcea1b`, `4872b474` | All seeds are kept, and grids and conflicts are exact. A restored reused row must be listed, where a refusal was expected. `selection.spec.ts` pastes instead of typing, and expects the same grid. |
| `f6bfcf3b` | Only the click in a removed dialog is gone, and a new test checks unseen content. |
| `05c41e8e`, `fd32b4d9` | Every released history item is still compared. The other expectations became more specific. |
| `3b8135a1` | The deleted expected failure tested a Pandoc route that the docs warn against. It is withdrawn, not fixed. |

An external script checks that 206 never gets the exponent of a concurrent 2×10⁶. It selects the side "206", which is now "Limit 206 Pa".
With that value it passes on real peers in 3 of 3 runs, as does its control. `TextMarkTest.hiddenSideDoesNotMarkShownText` and
`resolutionRemovesMarksOfOtherSide` have the same edits and are stricter: they expect one exact version, where the script accepts either.

## Was moving merged cells built, and did it fail?

Yes, for a plain move. [The patch](merged-cells.patch) applies to `bb863c6c`, and reproduces [the figures](merged-cells.md): 19 `tables` and 31 `spans`
histories of 20,000 each have a value in another row or column. The same commit without the patch has no violation.

The patch changes only two calls in the planner, and no merge rule. The variant for cells that were never resized has no patch, and the
scenario table was not rerun. A move with a conflict for a concurrent edit was reasoned about, not built.

## Later replacements

Another model read these, and ran nothing.

| Commit | Verdict |
| --- | --- |
| `ff069bed`, `EditApiTest`; `931ea2cb` | As strict |
| `de54d67c`, `clipboard.spec.ts` | Weaker by itself; `cell-input.spec.ts` asserts the separate lines. |
| `ff069bed`, the Lean replay | Weaker: a repeated marker skipped all checks. As the reader proposed, it now skips only the context's coverage, and needs an outer marker of the same edit. |
| `61a3cfeb`, `LocalEditPropertiesTest` | Weaker: typing could restore any deleted, empty node. That now needs a weak marker in the node's history. **It still accepts either state for such a node.** |

## From `08f2dd8b` to `e3e3afe8`

A model that wrote none of these changes read every removed line of the tests and proofs, and the listed commits in context. It did not run the replacements.

| Commit | Verdict |
| --- | --- |
| `57dde083`, `isUncontendedJoin` | **Weaker.** The model accepts any text for a resumed join, so `javaCoreAgreesOnTheTextOfAResumedJoin` passes by exclusion, and `uncontended_join_shows_as_typed` no longer covers that case. The replay could still require the stored characters, apart from spaces. |
| `90cf5b1c`, `HealAuditor` | Slightly weaker. All plain exports are still hashed, but the parsed export is a second request, which no digest ties to them. |
| `209cdde1`, `HealAuditor` | As strict: it omits a message only if the heal already has an error. |
| `81cbdaa8`, `TokenRules` | As strict, given that a side's text may be fetched. A side that the history does not determine excuses no lost token, and fetched sides are now checked for invented words. |
| `aafcaef6`, `SourceScopeTest` | As strict: the whole notice is expected, with the former warning first. Setting the attribute again must give the bare warning. |
| `49debcc0`, `TextMarkTest` | Stricter: an expected failure with two accepted results became an exact refusal and exact texts. |
| `49debcc0`, `PartialRevertTest` | The assertions are unchanged. The request now has a constructed revision that no client has read, since the original request is refused. |
| `d180b9cb`, `PeopleTest` | As strict: the assertions and random draws are unchanged, and a promoted person enrols again. |
| `da23aaf0`, `DelayedTypingTest` | As strict. The request changed with the editor, and `retyped-after-restart.spec.ts` tests the real editor. The former request is now untested. |
| `9e71220c`, `KnownOrderLimitsTest`; `KnownTreeFaultsTest` | The delayed insert moved to `DelayedInsertTest`, with more cases. Every removed seed is still in a test. |
| `two-typists.spec.ts` | Stricter: four expected failures moved to `two-typists-undo.spec.ts`, with exact texts. |
| `90cf5b1c`, `ReleasedDataUpgradeTest` | The hash of format 2's merge results changed. Format 4 is unreleased, so that is allowed, but the commit does not say which result changed. |

## Two checks restored

**Resumed joins (`57dde083`).** If only a resumed join keeps a text from being uncontended, `checkResumedText` requires the stored keys and characters, apart from spaces.
All 600 histories pass, and the test of seed 684 now asserts that the check ran. In one recorded request, Java's characters were replaced with "X":
the former replay accepted it, and this one answers `816:7 shows "X" at a resumed join, but stores "丛"`.
The positions of spaces are still unchecked there, and `uncontended_join_shows_as_typed` still excludes the case.

**The parsed export (`90cf5b1c`).** `HealAuditor` again parses the bytes that it hashes. It reads that peer's `wholeSides=true` export in lockstep,
and takes from it only the sides that contain `[…]`. Any other difference in a parsed node, apart from the sides' texts, is an error.

### Why format 2's merge hash changed

`90cf5b1c` only recorded the hash. The cause is `81cbdaa8`: the test passes on its parent, and fails on it with the new value, `53590d7c2f0f3db1`.
Two incomplete sides with equal known text used to be listed once. They can differ in the text that `[…]` stands for, so `identifyUnknownText` now keeps them apart.
The two commits' exports of the `publisher` fixture differ in three lines. Each has one more such side, and no shown text or mark differs.

`identifyUnknownText` does not apply under the legacy rules, by which a stored release is replayed.
`releasesKeepTheirBytesOnTheIssuerAndOnAJoiner` passes: each stored release in its fixtures has the SHA-256 that was recorded with it.

## After `e3e3afe8`

Read by a model that wrote none of these changes.

| Test | Verdict |
| --- | --- |
| `TableRules`, `TableWorkload` | The slot rule exempts only what a resize removed. The new check of the extent makes the workload stricter. |
| `FormatTwoEditsTest` | It reads the sides as the card and a choice do. The plain listing still lacks the exponent, which the known issues say. |

## From `e2d292e6` to `debc6a7e`

A model that wrote none of these changes read them, and ran only `CompositionTest` and `FaultRunTest`.

| Commit | Verdict |
| --- | --- |
| `e2d292e6` | As strict. An expected failure now passes unchanged. `together.spec.ts` is still exact, and its new space is the documented rule for typing at a colleague's join. |
| `b593505a` | Stricter: an expected failure passes, with exact paragraphs and no conflict. The removed assertion described the faulty conflict. |
| `fbee66ff` | Stricter: both expected failures keep their depths (168 and 520) and assertions, and have more depths. |
| `943a3fef` | As strict. A release now needs a passphrase, and `SignedReleasesApiTest` asserts the refusal without one. The other expectations gained content. |
| `7856fe87` | It changes no test. `wholeSides=true` no longer reads a 0.2.0 side's lost exponent, which the API never promised and the known issues list. |
| `21b4a425`, `CompositionTest` | **Justified for one test, applied to all 22.** `9e71220c` [made inserts larger](order-detector.md): the test passes on its parent, and on it 45 inserts no longer fit in 8 KiB. The larger limit also changed the workload of the random restart test. Only `servesKeptCompositionsAndComposesAgainWhenTheyAreLost` now has 11 KiB; the other 21 pass with 8. |
| `debc6a7e`, `HealAuditor` | **Weaker.** The wait is justified, since whole sides need the history, and it counts against the unchanged heal limit. But it delayed all hashed exports by up to 5 s, which could hide peers that differ at one version until their history arrives. Those exports now start before the wait. `FaultRunTest` passes (one run; whether a heal had to wait was not recorded). |

### Two known issues without a test

- **The Edits panel** is reproduced in `EditDifferenceTest`. The split and the colleague's replacement must both have an earlier timestamp than the edit.
  If the edit's side is the hidden one, its change is omitted, which was not listed before.
- **A pruned side across moved paragraphs** was not reproduced, and keeps its †. In 108 constructed and 3,072 random histories of two peers,
  with splits, moves, replacements and 110 undone deletions, the history completed every side. None had a join or an undone split.

## The script `equal_resolves_double_text`

Its set-up looks for the side "new ring", which is now "new ring " with the space that the deletion had also removed. With white space trimmed in that lookup, and the same assertion, it passes 3 of 3 runs.
A model that did not change the sides checked this.

## From `5ec4059b` to `46d93ed6`

A model that wrote none of these changes read them, and ran no test. No planted-bug patch changed, and all apply.

| Test | Verdict |
| --- | --- |
| `SitesTest.uploadSurvivesTheResetOfItsSubflows`, new in `615a2f60` | **Weaker.** `258bf1be` raised its round trip from 80 to 160 ms, which is justified: a peer without a near neighbour now dials subflows only from 150 ms. `0b8d4e1a` then raised its timeout from 5,000 to 6,450 ms. That is the target of 1.5 times the bytes' own 4.3 s, but nothing shows that 5,000 ms was wrong. The other assertions are unchanged. The limit of 5,000 ms still fails, and is now kept as an expected failure. |
| `InheritedTargetOrderTest`, new in `962c6dc5` | **Slightly weaker.** `56dc0dcd` added cases, and replaced both exact trees by their ends. The second no longer checked the position of `n`; it now requires the index to which `n` was moved. |
| The simulator's fault `SITES` | As strict in its limits, checks and required branches, and the sites stay during the final convergence. The added draw shifts later ones, so the 600 seeds are other scenarios than before. None was pinned as a regression, but the earlier scenarios no longer run. |
| `JoinTest`, `FakeReplica` | Stricter: an expected failure passes unchanged. A renamed test keeps its timing and exact chunk count, but no longer implies that the source is kept, since a reused chunk is not counted. `TransferTest` measures the reuse with real tables. |
| `RepairTest` | As strict. A join no longer sends a segment's header and footer, so the flipped bit is now in a block. The backup must refuse it too. |
| `StateCacheTest` | As strict. One refused date is 1 ms earlier, since the present state now answers the later one without history. |
| `UsageTest`, `EditApiTest` | As strict. `pdf` is now valid, so the unknown format is `rtf`. |
| `HealAuditor`, `FaultRunTest` | As strict up to 150 peers, with the same seed and order of faults. Beyond that, the other peers hash their own exports, which trusts their digest endpoint. |
| `two-typists.ts` | As strict. Its peers now have links that a test can pause. |
| `random-typists.spec.ts` | As strict for its earlier seeds, each of which now has one fixed order of site ids instead of a random one. Three new seeds are expected failures. |
| `KnownTreeFaultsTest`, `EditDifferenceTest`, `BlockPipelineTest`, `undo.spec.ts` | Stricter: three expected failures pass unchanged, and the others have more cases. |
