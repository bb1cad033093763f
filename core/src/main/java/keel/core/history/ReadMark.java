package keel.core.history;

import java.util.Set;
import keel.core.Id;
import keel.core.Version;

/**
 * A state that a reader has seen.
 *
 * @param retainedNodes these depend on their descendants, so a {@link NodeReplay} cannot find them
 */
public record ReadMark(Version version, Set<Id> retainedNodes) {}
