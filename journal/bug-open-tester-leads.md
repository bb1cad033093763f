# Open faults and leads without an attempted fix

Independent testers of the fixes (models) and a developer (a model) found these. There was no time for an attempt.

| Fault | Test |
| --- | --- |
| `conref="#a/a"` finds the topic, not its element | `SourceScopeTest`, expected to fail |
