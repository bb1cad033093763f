package keel.core.text;

/**
 * The keys from {@code first} to {@code last}, where there was more during a lifetime.
 *
 * @param endsWithSeparator whether a word that follows the unknown text is whole without it
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record Gap(int[] first, int[] last, Lifetime lifetime, boolean endsWithSeparator) {}
