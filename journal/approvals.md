# Comments, approvals and signed releases

## Problem

A yard must show who approved a value, and no later merge may leave that claim standing on other content. [Comments](../docs/comments.md) and
[Approvals](../docs/approvals.md) describe the result. It had to add no merge rule and no cost to a keystroke.

## Decisions

No rejected option was built; the reasons against them are reasoned, not measured.

| Question | Choice | Rejected |
| --- | --- | --- |
| Where they are stored | The opaque `STATEMENT` entry, on the node concerned. A record flag finds those nodes. | On the root, each would rebuild `People`. A new entry kind changes three codecs. Marks and child nodes take part in merges. |
| Their encoding | Length-prefixed text fields, with the kind first | Base64 of binary fields hides a comment's words from the compressor. |
| Signatures | One for 64 sections, through a hash tree | One each is 25,000 signatures for a baseline, and 400 kB of retained ids on the root at each passphrase reset. One list on a chapter is lost to a joiner when that chapter is deleted. |
| What a demotion keeps | A list of batch ids | A sequence number lets a demoted approver backdate. |
| An approval that a demotion voids | It is signed again. | A confirmation by a publisher is a further kind of statement for the same click. |
| What is hashed | The stored fields and the printed words without numbers | The HTML changes with every style. Stored fields alone miss keys, reuse and notices. The price: a release of Keel that words a reference differently outdates the approvals of sections with such references. `SectionContentTest` pins one hash. |
| The difference | The approved lines, compressed in the edit and checked against the signed hash | A replay of the approved version takes up to a minute, and its version vector grows with the sites. In the state, the lines would double a join. |
| Its authors | The edits of the ids that the changed nodes have now and did not have then | Times misorder offline edits. A removed mark that leaves no entry has no author. |
| The index of reference targets | Built for the state that is hashed | The editor's background index may be outdated, and would then show "approved" after a new key definition. The price is a walk of the manual for a section with imported references. |
| A superseded approval | Ended by any authentic decision, even an invalid one | Reviving it would show an old value as approved after its successor's signer was demoted. |

## Faults found in use

| Fault | Fix | Rejected |
| --- | --- | --- |
| A proposal replaced its whole quote with plain text, so 10³ became 103. | Equal words at the ends of a marked quote stay. A mark over all the rest is kept, and any other mark or object refuses it. | Trimming characters turns "open" → "not open" into an insertion, which two peers could both apply. |
| The conditions around an inherited warning were printed but not hashed. | They are lines of the subsection. Other sections keep their hashes. | Hashing the enclosing nodes would outdate approvals for text that is not printed. |
| A rejection of other content superseded the rejection that blocked a concurrent approval. | Only an approval, or a rejection of the same content, supersedes a rejection. | Also superseding the blocked approval fails if it arrives after the second rejection. |
| An edit from 50 to 99 Nm arrived while a release was being confirmed, and was signed unseen. | The check returns its version and retains that state for 10 minutes, and the release names it. The dialog still checks and asks again if the conflict count has risen. | Refusing a changed version allows no release under continuous edits. Comparing the findings misses an edit in a section that is already listed. |
| A picture that the approver's peer lacked could be approved. | Signing needs its blob. The status does not, so peers agree on it. | |
| A referenced title with an open conflict was printed as approved. | While a value conflict is open, a section is read again with the export's conflict notes, and must be equal. That second reading was not timed. | Checking link targets misses a title in a child node, and counts conflicts that are not printed. |
| A footnote changed from 10 to 99 bar, and a section that refers to it stayed approved: its line had only "[1]" and the id of the footnote's paragraph. | A link carries the footnote that it names, whose text and markup join the referring line, and so an inherited warning too. | Hashing the footnote's paragraph would outdate the approval for words outside the footnote. |
| A chapter's footer said "Approved by Ben" over a value that only Di had approved. | A status names the signers of all that it covers: the latest three, and a count. | Outdating the chapter would need a signature on every ancestor for each change. |
| A removed person's withdrawal or rejection made a section a draft, but was reported as without effect. | It applies, and the status and the check name it. `isAuthorized` is separate from `isInEffect`. | Ignoring it: a true "wrong torque" that is concurrent with a demotion would leave the value approved. The price is that an old directory can force new approvals. |
| The Approve dialog signed sections that it did not show, and showed a moved cell as ids. | The review has pages. A grid is described by its changed rows. | A word difference of two grid descriptions was built, and interleaved them unreadably. Requiring a visit to each page would make a baseline of 400,000 nodes 200 requests. |
| A subsection whose approval was withdrawn while the dialog was open, or that had an open request, was signed unseen. | The hash of several sections includes which are displayed, and the review lists exactly those that are signed. | |

## Cost

Two peers on 6 cores of a very busy machine (load average about 60 on 32 cores), each with a generated manual of 400,000 nodes, measured alternately through HTTP after a restart.
One had 300 people, 25,322 approvals from one request, 50,000 open comments of 12 words and 200 requests. Wall times of three runs:

| | Plain | Controlled | Goal |
| --- | --- | --- | --- |
| Save, median of 2,000, ms | 4.4, 5.5, 6.2 | 3.0, 6.4, 3.7 | A tenth more; the noise is larger |
| Heal of 2,000 edits, s | 0.42, 0.49, 0.41 | 0.30, 0.40, 0.36 | A tenth more; met |
| Join, s | 2.1, 1.9, 2.6 | 3.1, 3.2, 3.1 | A tenth more; **missed** |
| Live tables and edit archive, MB | 28 and 23 | 57 and 67 | |
| Queue, s | | 0.23, 0.13, 0.18 | 2; met |
| Check, s | | 8.9, 6.5, 5.3 | 2; **missed** |
| Status of one section, s | | 0.01 | |
| Status of the approved root, s | | 4.5, 4.3, 5.1 | |
| Comments of one section, s | | 1.7, 1.0, 1.2 | |
| Referrers before a deletion, s | | 0.66, 0.46, 0.36 | |

Approving the whole manual took 15 s. Nothing was profiled. What would close the gaps:

- Each approval holds its statement and proof in the live tables, which a joiner needs first. They could move to the history.
- A check, and the status of an approved chapter, hash every section again. The outline asks after each edit, at most every 10 s if the answer is that slow.
  A cache that a change log invalidates, as for conflicts, would make both cost what changed.
- The comments of one section are filtered from all. Skipping the text of nodes without splits or joins gained nothing measurable (1.8, 1.2, 1.0, 1.1 s), and was removed.

## Tests

`ApprovalPropertiesTest` compares each approved section with a reading that shares no code with the hash, and passed 100 seeds. With the inherited warnings left out of the hash, 20 of its 21 cases failed.
