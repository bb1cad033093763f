package keel.core.text;

import java.util.List;

/**
 * The cells from {@code from} to before {@code to}, whose versions cannot be combined.
 *
 * @param sides the shown branch, and then each hidden one that has another text
 */
record Hunk(int from, int to, List<Branch> sides) {}
