# A reference to a joined paragraph read "[missing]"

- **Found by** a developer (a model), from the code.
- **Showed as** a missing target whose text was still in the manual.
- **Cause.** A join deletes the node that has the id.
- **Fix.** `TargetIndex` also indexes joined nodes, and `Targets` returns their host.
- **Test.** `ReuseTest.referenceFollowsAJoinedParagraph`.
- **Cost and limits.** XML has such an imported reference as text. A content reference [follows no join](joined-reuse-shows-other-value.md).
