# People, roles and sign-in

## Problem

Anyone could type a colleague's name, change a torque and issue a release. There is no server to ask, and two people share a computer.
[People and roles](../docs/people.md) describes the result. [Approvals](approvals.md) build on it.

## Decisions

Unless it says so, a rejected option was not built; the reasons against the others are reasoned, not measured.

| Question | Choice | Rejected |
| --- | --- | --- |
| Where statements are | Opaque entries of the root, so the log, joins, backups and repair already carry them | The gossip of revocations has no causal order with edits. A hidden node needs exceptions in every listing and export. |
| Who is named in an edit | Name, 16 digits of the key's id and 8 of the device's in the author field: 26 more bytes | A header field changes every reader of edits. A person id was built first, and could not show that the key was invalid. |
| How listings show it | One label from `People.formatAuthor` when the reply is written. Caches hold the author field. | A structured field in each of about ten replies. `Edit.getAuthor` was built first, and knew no statements. |
| A person's token | The directory's token and a secret, so `AccessGuard` has no state | A second header, which existing scripts could not send |
| What a sign-in file holds | The token's hash, signed by the person's key | A plain hash, which a colleague on the same account could write |
| Two keys cancel each other | Both are cancelled, and listed as disputed | Counting every authentic cancellation was built first; see below. |
| A statement that a demotion invalidates | It is issued again. | A signed confirmation, which approvals will need |

## Seven wrong answers in the first version

A test with two peers and a partition found them. Four had one cause: an invalid statement was either wholly ignored or, if a cancellation, wholly obeyed.

| Wrong answer | Remedy | Rejected |
| --- | --- | --- |
| A removal was void after its signer's concurrent demotion. | An invalid grant still removes roles, until the next grant. | Only listing it lets a leaver edit. The price: a demoted offline publisher can suspend authors, visibly and reversibly. |
| A demoted publisher's cancellations counted. | Only a valid one counts, and any other is listed. Cycles are cut by evaluating to depth 8, as in an alternating fixpoint. | A global fixpoint verifies every cancellation at the first save. Two fixed levels let a cancelled key of a publisher go on cancelling. |
| An edit under an invalid code stayed verified. | The label depends on the key's validity. Such an edit had also counted as the named person's own, so Changes hid it from them. | Also doubting the unseen edits of a *cancelled* key needs a version in each cancellation, and an exposed key's earlier edits are no safer. |
| A cancelled spare cancelled another. | A spare cancels only itself and its descendants. | Disputing both locks everyone out if the original is lost, which is what spares are for. The price: a stolen spare without a copy needs an ancestor. |
| A publisher kept a code across its person's promotion. | A promotion cancels all codes and keys. A publisher's credential must lead to an administrator through no other person. | The cancellation alone misses a code that is issued concurrently. |
| A passphrase reset only deleted the key's file. | The code signs a cancellation. | |
| Lookalike names | ICU4J's skeletons, for a jar of 14.7 MB | The JDK has scripts but no confusables, so it misses an all-Cyrillic "Рое" and "BiII". |
| A reload lost a pending sign-out. | It is in `localStorage`, and any tab finishes it once no stored queue has the token. | Ending the token at once refuses the queued text. |

Comments and approvals can be further kinds of `Claim`, stored with their section: authenticity and validity look up only a statement's signer and grants,
so they apply to a statement outside the set. A cancellation or demotion must then also retain those statements.

## Borrowed names

| Wrong answer | Remedy | Rejected |
| --- | --- | --- |
| A publisher renamed Ben, gave Cy his name and released. The release printed Cy's earlier approval as Ben's, since a signature showed its signer's present name. | It shows the name in the grants that it names, which the signer has signed. A former name is refused for another person, or the same swap would work before the approval. | The first alone makes a borrowed name permanent. The second alone misses two separated publishers. The price: a new colleague with a leaver's name needs an initial. |
| A directory from before the first person edited as "Ada Berg (verifіed on …)", with a Cyrillic і. Only names that contained "(verified" were labelled. | With people, every name without a valid key is labelled, in release captions too. The filter of conflicts by author now also matches the bare name. | Confusable skeletons still miss "(checked on …)". |
| Once the signed release was withdrawn, visitors opened on that directory's unsigned release. | They open on a signed release or on the draft. | Accepting an unsigned one until the first signed one leaves the same gap before it. The price: after the first person, visitors see the draft until a release is signed. |
| The audit listed signatures, and so no release that had none. | Such a release has a line with `signature: none`. | |
| `verify` passed with a damaged key file, log mirror or stored release. | The first two fail it, as a damaged spare does. A mirror must be a prefix of its log, apart from trailing zeros. A release that the history can rebuild gets a note. | Parsing the mirror alone takes damage in its last record for a torn write. |

## Cost

Two peers with the same manual of about 3,300 nodes on one busy machine, 3,000 sequential one-character saves a run, alternating, after one warm-up run each.
Medians in ms, including a Python client:

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Save, no people | 1.64 | 1.34 | 1.93 |
| Save, 300 people (900 statements) | 1.78 | 1.69 | 2.11 |
| Page read, no people | 0.68 | 0.60 | 0.84 |
| Page read, 300 people | 0.68 | 0.71 | 0.85 |

So a save is 8 to 26% slower, which misses the goal of a tenth. The likely cause, not profiled, was that `Authorizer` listed the root's statements for each save. It now only counts them, which has not been measured.
Approvals and comments must not go on the root, since each new statement rebuilds `People`. Heals and joins were not measured.

At 300 people, adding one takes 18 ms, an enrolment 0.22 s and the first listing 0.35 s. An administrator's code has 688 characters.

## Wrong guesses

- That a refusal with status 403 would reach the editor's notice. The page retried every 403 for ever, so a demoted author's text blocked the queue. A browser test found it.
- That the page's queue kept each change's author. It had one author, which each new change overwrote, so each change now has its token.
