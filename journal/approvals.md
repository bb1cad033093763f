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
