package keel.testkit.checker.history;

import java.util.List;

/** What one run recorded about pictures, releases, replacements and holders. */
public record PublishingHistory(
    List<Write> writes,
    List<Read> reads,
    List<ReleaseContent> releaseContents,
    List<BlobBacklog> blobBacklogs,
    List<ReplacementRead> replacementReads,
    List<HolderClaim> holderClaims) {
  /** The time after a heal in which a peer must fetch the history and rebuild a release. */
  public static final long RELEASE_TIMEOUT_MILLIS = 90_000;

  /** What a {@link Write} stored. */
  public enum Kind {
    PICTURE,
    RELEASE,
    /** A replacement or a revert. It types no token, so only its id shows that a peer has it. */
    BULK_EDIT
  }

  /**
   * An acknowledged request.
   *
   * @param id the hash or edit id in the reply
   * @param expectedValue the recorder's SHA-256 of the picture or of the export just before the
   *     release, or the id of a bulk edit; empty for a release under load
   */
  public record Write(
      Kind kind, String id, int peer, long sendMillis, long replyMillis, String expectedValue) {}

  /**
   * A request for what the write {@code id} stored.
   *
   * @param value comparable with {@link Write#expectedValue}; empty after an error
   * @param error the code of an error reply, or the exception; else empty
   */
  public record Read(
      String id, int peer, long startMillis, long endMillis, String value, String error) {
    /**
     * Returns whether a retry must eventually succeed. A replaced disk may have held the only copy
     * of some history.
     */
    public boolean isTemporaryRefusal(FaultSchedule faults) {
      return error.equals("busy")
          || (error.equals("history_unavailable")
              && faults.listFaults().stream()
                  .noneMatch(
                      fault ->
                          fault.kind() == Fault.Kind.REPLACE && fault.startMillis() <= endMillis));
    }
  }

  /** The tokens in the issuer's export of the release {@code id}, shown or in a conflict. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record ReleaseContent(String id, int[] tokens) {}

  /** The pictures that a peer reported as missing after the last heal and a wait. */
  public record BlobBacklog(int peer, int missingCount) {}

  /**
   * A section in which one replacement changes one word of every paragraph.
   *
   * @param words that word of each paragraph but the first
   * @param allowedWords the words that the edits which the peer showed before the read allow
   * @param lacksOverwrite whether the first paragraph has the token of the edit that overwrote its
   *     replaced word, but not that edit's word
   */
  public record ReplacementRead(
      int peer,
      long startMillis,
      long endMillis,
      String section,
      List<String> words,
      List<String> allowedWords,
      boolean lacksOverwrite) {}

  /**
   * A device that {@code reportingPeer} listed as a holder, and what the device then answered.
   *
   * @param peers those that have had the device's id; a copied directory keeps its id
   * @param sendMillis when the edit was sent
   */
  public record HolderClaim(
      int reportingPeer,
      String editId,
      List<Integer> peers,
      long sendMillis,
      long endMillis,
      boolean showsEdit) {}

  static PublishingHistory createEmpty() {
    return new PublishingHistory(
        History.createList(),
        History.createList(),
        History.createList(),
        History.createList(),
        History.createList(),
        History.createList());
  }

  /**
   * Returns whether {@code write} may be lost at {@code timeMillis}, by the rule for edits: its
   * peer's disk was replaced by one without it, and no peer with an intact disk had served it.
   */
  public boolean mayBeLost(Write write, FaultSchedule faults, long timeMillis) {
    return faults.discardsWrite(write.peer(), write.sendMillis(), write.replyMillis(), timeMillis)
        && List.copyOf(reads).stream()
            .noneMatch(
                read ->
                    read.id().equals(write.id())
                        && read.error().isEmpty()
                        && read.endMillis() < timeMillis
                        && faults.isDurableWitness(
                            read.peer(), read.startMillis(), read.endMillis()));
  }
}
