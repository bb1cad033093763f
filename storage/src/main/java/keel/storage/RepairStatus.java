package keel.storage;

import java.util.List;

/**
 * What repairs have done to a data directory, and what they still wait for.
 *
 * @param notes one for each damaged file, oldest first: the damage, the remedy and any loss; then
 *     one for each salvage file that waits , while that lasts
 * @param waitingEditCount the salvaged edits that follow an edit which no peer has supplied yet
 */
public record RepairStatus(List<String> notes, int waitingEditCount) {}
