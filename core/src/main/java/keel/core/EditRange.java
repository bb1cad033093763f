package keel.core;

/** The edits in {@code to} and not in {@code from}. Sites outside the range may be left out. */
public record EditRange(Version from, Version to) {}
