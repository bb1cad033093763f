package keel.core;

import java.util.List;

/**
 * What the reply to a retry needs of an edit with an idempotency key.
 *
 * @param hash the {@link Edit#getRequestHash}
 * @param created the nodes that the edit has created
 */
public record KeyedRequest(long hash, Id edit, long wallClockMillis, List<Id> created) {}
