# Conref range drops steps

Found by an independent formats tester (a model). A `conrefend` range showed only its first step.

**Cause.** Nothing read `conrefend`.

**Fix.** The whole range is shown and numbered. An end that is not found, or is within a text, is marked as missing.

**Test.** `ReuseTest.rangeShowsAndNumbersAllItsSteps`.
