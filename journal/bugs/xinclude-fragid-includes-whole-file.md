# XInclude fragid includes whole file

Found by an independent code reviewer (a model). An include with `fragid` gave the torques of all hulls.

**Cause.** Only `xpointer` was read.

**Fix.** `fragid` is a pointer too. With `parse="text"`, either is an error.

**Test.** `SourceResolutionTest.fragmentIdSelectsOneElement`.
