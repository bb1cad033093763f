# A retyped side is credited to the author of the value that it replaced (open)

- **Found by:** an independent tester (a model).
- **Cause:** The shown side is credited to the `winner` of its entry, and the state does not tell whether another site's characters in the range preceded or followed that.
- **Options, all reasoned and none built:** A new `winner` would no longer match the closed copies of the side. Tombstones show a replacement of the winner's characters, but no insertion.
  A record for each typist and conflict would be exact, but adds an entry to most edits of a contended paragraph.
- **Test:** `KnownMergeFaultsTest.retypedSideNamesItsTypist` is expected to fail.
