# A paste fused the columns of an inline flex container

- **Found by** an independent tester of recent fixes (a model).
- **Showed as** "1250" after pasting 12 and 50 from items with a width.
- **Cause.** `hasSeparatedItems` checked only gaps, margins and padding.
- **Fix.** Items with a width, a minimum width or a flex size are separated, as are those of a wrapping container with a width.
- **Test.** The inline-flex cases of `pasted-values.spec.ts`.
