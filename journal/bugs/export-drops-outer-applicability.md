# An XML export dropped the condition of a step

- **Found by** an independent tester (a model), as a regression of `2bc3f5ab`.
- **Showed as** a value for tugs in a cold climate that applied to every product in a cold climate, after a warning was inserted before its step.
- **Cause.** The repair moves the step's condition to its children, and a child with a disjoint value kept only its own.
- **Fix.** In S1000D, a substep holds the step's applicability. In DITA and DocBook, a paragraph states it, as `[product: tug]`.
- **Test.** `RepairedMeaningTest.stepKeepsAConditionThatIsDisjointFromItsContent`.
- **Cost.** That S1000D content is one level deeper. A publishing tool cannot filter by the paragraph.
