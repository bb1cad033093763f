# What an approval hashes in a manual with hulls

The hash read the unfiltered manual, but a hull's export has its own keys and references. Its value could change under "Approved".

| Option | Result |
| --- | --- |
| Hash the exported HTML of each hull | Not built. Every stored approval would end, as would all later ones at each change of the renderer, and there are no lines to compare. |
| One status for each hull | Not built. It is a feature, and multiplies the decisions. |
| Hash every line for every hull | Not built. It ends each stored approval of a manual with hulls, and each new hull ends all of them. |
| Add only the lines that a hull prints differently | Chosen. Without such a line the hash is that of 0.4.0, so a stored approval ends only where its approver did not see what a reader gets. |

What a hull omits adds no line: the approver saw the condition that omits it.

A section is read again for each hull only if it has a reference, or an enclosing section has a key. The second condition was missing at first.
`ExportedApprovalTest`, which compares the HTML of each hull with that at the signature, found it with its eighth seed.
The cost is at most one further reading of such a section for each hull; it was not measured on a large manual.
