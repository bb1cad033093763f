package keel.storage;

import java.util.List;
import java.util.Set;

/**
 * The result of {@link DataDirectory#verify}.
 *
 * @param problems one message for each damaged file or violated invariant; empty if there is none
 * @param blobHashes the blobs that the visible manual names
 */
public record VerificationReport(
    int fileCount,
    long editCount,
    int nodeCount,
    List<String> problems,
    Set<String> blobHashes,
    boolean hasHistoryGap) {}
