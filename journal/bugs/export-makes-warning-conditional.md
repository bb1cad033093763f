# An XML export put a warning under the condition of a step

- **Found by** an independent tester of the editor and exports (a model).
- **Showed as** `<li product="tug"><note type="warning">` after pasting a warning for all products between two steps.
- **Cause.** The repairs of DITA, DocBook and S1000D moved content into a neighbour, whatever its attributes. A tool that resolves a
  `conref` of that neighbour would discard the warning too. A repair that removes tags dropped their conditions.
- **Fix.** `Conditions` first moves the neighbour's conditions to its own children, so that order and numbers stay. A reused step that takes
  such content is written out. A flattened element states its conditions as text.
- **Test.** `RepairedMeaningTest`: `warningBeside…`, `flattenedElementStatesItsCondition`.
- **Cost.** A build for another product has a step with only the warning and any title.
