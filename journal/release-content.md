# What a release stores of its content

A release of formats 2 and 3 is a version and the hash of its export. Only its own merge rules reproduce that, so every corrected rule left a branch: 55 conditions for format 2 alone.

| Option | Size for 400,000 nodes | Verdict |
| --- | --- | --- |
| The whole export | 11 MB gzipped, by an earlier study | Not built. It frees every rule, but crosses each link for each release, and pages, search and comparisons read a state, not an export. |
| The export's difference from the previous release | Not measured | Not built. Releases are concurrent, and one lost link would break the chain. |
| The text, marks and value conflicts of the nodes where those are derived | 69 KB, after 20,000 edits against 60,000 with 1,910 open conflicts | Chosen |

That size is the growth of the log's nonzero bytes for one release. The content is a step of the release's edit, beside the version, so it changes no node, and
no composition or join carries it. The nodes come from the index of possible conflicts, with no walk of the manual.

The first version replaced only the nodes' views and the conflicts of JSON Lines. A test with another merge result then found that the HTML export lists its conflicts by
another path, and printed the stored text with a newly derived side.

**Limits.**

- The tree, structural conflicts, grids and the text of a paragraph with one head are still derived. A change of those rules needs a branch if it changes JSON Lines.
- Search and comparison find their nodes by the present rules.
- A peer that has a stored release but has lost its edit derives the content, and checks the hash.
- The size grows with the paragraphs that were joined or have several heads, up to the compressed text of the manual.
