package keel.core.text;

/** The keys from {@code first} to {@code last}, where there was more during a lifetime. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record Gap(int[] first, int[] last, Lifetime lifetime) {}
