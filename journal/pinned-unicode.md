# Merge code reads no Unicode table of the JDK

**Problem.** `HunkFinder` called `Character.isLetter`, and the launcher accepts later JDKs. A code review classified one code point as
Unicode 17 does, and got different exports. The replay of inverses, the sides of format 1 and the spans of tables had such calls too.

| Option | Result |
| --- | --- |
| Treat only ASCII as letters | It would change releases of format 3, which depend on the tables of JDK 25. Not built. |
| Require exactly JDK 25 | It only postpones the fault. Not built. |
| **Keep the ranges of Unicode 16.0 in `PinnedUnicode`** | Every caller classifies UTF-16 code units, so one plane suffices. A test compares all 65,536 with JDK 25. |

`PinnedUnicodeTest` scans the constant pools of the compiled core. A Maven plugin that forbids signatures would miss `\p{L}` in a regex. The flags of
`Pattern.compile` are not in the pool, so that overload is forbidden and flags are written inline. Search, history and the planning of a replacement are
exempt, because each runs on one peer.
