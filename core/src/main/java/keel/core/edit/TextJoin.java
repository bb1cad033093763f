package keel.core.edit;

import keel.core.state.Text;

/**
 * Records that {@code source}, text of the split-off {@code member}, stands as {@code copy} before
 * that member's boundary, because the split was undone. The undo of an earlier edit to that text
 * follows it to the copy. Both texts have the same length, which may be 0.
 */
record TextJoin(long member, Text source, Text copy) {}
