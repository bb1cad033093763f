# Typed words took a concurrent hull mark, with no conflict

- **Found by:** a developer (a model), from the code.
- **Symptom:** Ann marks a step for one hull, while Ben adds "Lock it." for all. The other hulls lacked his sentence.
- **Cause:** Only positioned nodes were compared with a change of the conditions.
- **Fix:** See [the rule](../conditions.md#one-rule).
- **Cost:** One entry for each run of Keel that types in a marked paragraph, and a conflict for a correction in a step that is marked concurrently. Each splice reads the ancestors of its node.
- **Test:** `TypingConditionTest`.
