# DITA push is ignored

Found by an independent tester of the clients (a model). A manual printed a superseded torque, and omitted a pushed
step.

**Cause.** Nothing read `conaction`.

**Fix.** The target shows the pushed content in a note. The push is not applied, so that an export has the source's
markup.

**Test.** `ReuseTest.pushedContentIsShownAtItsTarget`.
