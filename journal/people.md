# People, roles and sign-in

## Problem

Anyone could type a colleague's name, change a torque and issue a release. There is no server to ask, and two people share a computer.
[People and roles](../docs/people.md) describes the result. Approvers, comments and signed releases are not built.

## Decisions

Only the chosen options were built; the reasons against the others are reasoned, not measured.

| Question | Choice | Rejected |
| --- | --- | --- |
| Where statements are | Opaque entries of the root, so the log, joins, backups and repair already carry them | The gossip of revocations has no causal order with edits. A hidden node needs exceptions in every listing and export. |
| Who is named in an edit | Name, person id and 8 digits of the device id in the author field: 22 more bytes | A header field changes every reader of edits. A key id alone needs the statements to list any history. |
| How listings show it | One label from `Edit.getAuthor`, so no listing can omit it | A structured field in each of about ten replies |
| A person's token | The directory's token and a secret, so `AccessGuard` has no state | A second header, which existing scripts could not send |
| What a sign-in file holds | The token's hash, signed by the person's key | A plain hash, which a colleague on the same account could write |
| Two publishers cancel each other | Both cancellations count | Requiring a cancellation to be valid makes validity cyclic. |
| A statement that a demotion invalidates | It is issued again. | A signed confirmation, which approvals will need |

## Cost

Two peers with the same manual of about 3,300 nodes on one busy machine, 3,000 sequential one-character saves a run, alternating, after one warm-up run each.
Medians in ms, including a Python client:

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Save, no people | 1.64 | 1.34 | 1.93 |
| Save, 300 people (900 statements) | 1.78 | 1.69 | 2.11 |
| Page read, no people | 0.68 | 0.60 | 0.84 |
| Page read, 300 people | 0.68 | 0.71 | 0.85 |

So a save is 8 to 26% slower, which misses the goal of a tenth. The likely cause, not profiled, is that `Authorizer` lists the root's statements for each save.
Approvals and comments must not go on the root. Heals and joins were not measured.

At 300 people, adding one takes 18 ms, an enrolment 0.22 s and the first listing 0.35 s. An administrator's code has 688 characters.

## Wrong guesses

- That a refusal with status 403 would reach the editor's notice. The page retried every 403 for ever, so a demoted author's text blocked the queue. A browser test found it.
- That the page's queue kept each change's author. It had one author, which each new change overwrote, so each change now has its token.
