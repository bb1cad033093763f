# A second join on a full disk showed less than was saved

**Found by** simulator seed 86824.

**How it showed.** A peer joined again after a damaged table, while its disk was nearly full, and answered without its saved edits.

**Cause.** A start refuses to go on if salvaged edits do not fit in the log. A join ignored that failure.

**Fix.** Both use the same check. The peer stops with a message, and its next start applies the edits.

**Tests.** `OnlyCopyTest.rejoinOnAFullDiskNeverShowsLessThanWasSaved`.
