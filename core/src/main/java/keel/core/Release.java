package keel.core;

/**
 * A named version of the manual, which no edit changes or removes. The version itself grows with
 * the number of sites, so only the edit {@code id} holds it.
 *
 * @param id the edit that issued the release
 * @param sha256 of the JSON Lines export, in hexadecimal
 * @param conflictCount the conflicts that were open
 */
public record Release(
    Id id,
    String name,
    String encodedAuthor,
    long timeMillis,
    long versionDigest,
    String sha256,
    int conflictCount,
    MergeRules rules) {}
