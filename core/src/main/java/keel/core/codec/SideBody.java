package keel.core.codec;

import java.util.List;
import keel.core.Mark;

/**
 * A hidden side without the pieces with which all sides of its entry start and end.
 *
 * @param marks those of the whole side, with offsets from the start of {@code pieces}
 */
record SideBody(long author, long baseDelta, List<Mark> marks, List<SidePiece> pieces) {}
