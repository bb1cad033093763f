# A struck Word footnote read as valid, and leading tabs lost a column silently

- **Found by:** an independent tester of imports and exports (a model), as leads.
- **How it showed:** A footnote whose mark was struck through printed like any other. "⇥⇥300" under a line of tab-separated values became "300", with no warning.
- **Cause:** A note's mark ignored the formats of its run. Leading tabs always counted as indentation.
- **Fix:** Such a footnote is flagged as deleted. Several leading tabs are reported if the previous paragraph has tab-separated text.
- **Test:** `WordLayoutTest`.
