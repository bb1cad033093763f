package keel.peer.control;

import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import keel.core.Id;
import keel.core.view.ContentIds;
import org.jspecify.annotations.Nullable;

/**
 * A comment with its replies. All are annotations of {@code holder}, the node that was commented
 * on.
 *
 * @param encodedRange see {@link AnchoredRanges}; empty for a comment on the whole node
 * @param quote the text of that range at the time of the comment
 * @param printedQuote how {@code quote} read, with its exponents and generated words
 * @param addressees the author fields of those who had written the node
 * @param unresolvedIds the content ids of the node whose edits the commenting peer lacked
 * @param resolution the latest one, or null while a message is open that no resolver had seen
 */
public record CommentThread(
    Id holder,
    List<Message> messages,
    String encodedRange,
    String quote,
    String printedQuote,
    List<String> addressees,
    List<ContentIds.Range> unresolvedIds,
    @Nullable Proposal proposal,
    @Nullable Message resolution) {
  static final char ID_SEPARATOR = '_';

  /** Replaces the quote, while the paragraph has {@code paragraphHash}. */
  public record Proposal(String replacement, String paragraphHash) {}

  public String getId() {
    return formatId(holder, messages.getFirst().id());
  }

  public static String formatId(Id holder, Id firstMessage) {
    return holder.toString() + ID_SEPARATOR + firstMessage;
  }

  /**
   * Returns whether {@code isOwn} accepts a participant or addressee, or a message has "@" and the
   * start of one of {@code names}, up to its first space.
   */
  public boolean concernsPerson(List<String> names, Predicate<String> isOwn, EditAuthors authors) {
    Pattern mention =
        Pattern.compile(
            names.stream()
                .map(name -> Pattern.quote(name.strip().split(" ", 2)[0]))
                .collect(Collectors.joining("|", "(?iu)@(?:", ")(?![\\p{L}\\p{N}])")));
    return addressees.stream().anyMatch(isOwn)
        || authors.listAuthors(unresolvedIds).stream().anyMatch(isOwn)
        || messages.stream()
            .anyMatch(
                each -> isOwn.test(each.encodedAuthor()) || mention.matcher(each.text()).find());
  }
}
