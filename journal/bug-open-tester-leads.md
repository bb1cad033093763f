# Open faults and leads without an attempted fix

Independent testers of the fixes (models) and a developer (a model) found these. There was no time for an attempt.

| Fault | Test |
| --- | --- |
| `conref="#a/a"` finds the topic, not its element | `SourceScopeTest`, expected to fail |
| An undo that is planned from the history differed from the stored one in 8 of 250 histories; four left words fused | None; not repeated |
| "55 ± 4 lbf" and "2 1/2 ft" merge from two authors with no conflict | None; not repeated |
| `dismiss` against a concurrent opposite `resolve` lists no conflict | None; not repeated |
