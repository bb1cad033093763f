/**
 * The merge rules of formats 2 and 3. Only the replay of a release uses them. A release stores the
 * hash of its export, so no change may alter a result of this package, not even a wrong one.
 *
 * <p>{@link keel.core.legacy.FormatFourFields} reads the compositions of formats 2 to 4.
 */
package keel.core.legacy;
