# One definition of a warning

**Problem.** The hull filter, the export of a part, the site, the approval and the Word import each decided what a warning is and how far it reaches.
Testers lost a warning in nine ways, each in the gap between two of them.

**Decision.** `Warnings.isWarning` and `Warnings.endsScope` decide for all, with the words in `SignalWords`. In doubt, content is a warning:
a false one is repeated, or kept with its mark, and a missed one is a hazard.

| Option | Outcome |
| --- | --- |
| Classify only on import | Rejected: typed paragraphs, DocBook sources and earlier imports would stay unprotected. |
| Make every doubtful paragraph a warning box on import | Rejected: “WARNING LAMP TEST” would be printed as a hazard. It becomes a box only if Word draws one, but the filter keeps it either way. |
| Count any table with a warning as one | Kept only for tables without column headings, or with an incomplete warning. A long fault table would otherwise be repeated before each later section. |
| Only report a box without a known word | Rejected: a report protects nobody. It counts as a warning until an author removes its role. |
| Wrap an exported section and its warnings in a new root | Rejected: the file's root would no longer be that section or task. The warnings start its content. |

**Wrong guess.** The XML export first noted that it had written the warnings, but the DITA repair loads an element's children twice, and kept the
second result. The seeded test found that at its first seed; the hand-written cases had passed.

**Limits.** The PDF keeps only typed warnings and cautions on the sheet of their step. JSON Lines of a part is its exact data, without the warnings before it.
