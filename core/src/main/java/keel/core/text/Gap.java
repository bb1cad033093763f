package keel.core.text;

/** The keys from {@code first} to {@code last}, where a head without {@code removal} had more. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record Gap(int[] first, int[] last, Change removal) {}
