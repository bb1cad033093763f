package keel.storage.log;

/**
 * A merged composition in the log, where it precedes every edit.
 *
 * @param gained the encoded {@link keel.storage.segment.SiteRanges} that it added to the version
 * @param bytes the composition as it came
 */
public record LoggedComposition(byte[] gained, byte[] bytes) {}
