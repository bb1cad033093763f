package keel.peer.control;

import static keel.peer.control.Message.COMMENT;
import static keel.peer.control.Message.REPLY;
import static keel.peer.control.Message.RESOLUTION;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import keel.core.Id;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.document.AnchoredRanges;
import keel.core.view.Annotations;
import keel.core.view.ContentIds;
import keel.core.view.StateView;
import keel.formats.presentation.Presenter;
import keel.formats.xml.InlineContent;
import keel.peer.access.Encodings;
import org.jspecify.annotations.Nullable;

/** Reads the comments of one state, and plans the operations that add to them. */
public record Comments(StateView state) {
  private static final Pattern ID_RANGE = Pattern.compile("(\\S+) (\\d{1,7})");

  /** The last field of a resolution that applied the thread's proposal. */
  private static final String APPLIED = "applied";

  /** Returns the threads of all fetched nodes, the oldest first. */
  public List<CommentThread> listThreads() {
    return new Annotations(state)
        .listAnnotatedNodes().stream()
            .flatMap(holder -> readThreads(holder).stream())
            .sorted(
                Comparator.comparing(
                    each -> each.messages().getFirst(), Message.CHRONOLOGICAL_ORDER))
            .toList();
  }

  /** Returns null if this state lacks the thread. */
  public @Nullable CommentThread findThread(String threadId) {
    Id holder =
        Id.parse(threadId.substring(0, Math.max(0, threadId.indexOf(CommentThread.ID_SEPARATOR))));
    return holder == null
        ? null
        : readThreads(holder).stream()
            .filter(each -> each.getId().equals(threadId))
            .findAny()
            .orElse(null);
  }

  /** Returns the present position of {@code thread}. It is empty if no commented text is left. */
  public AnchoredRanges.Range findRange(CommentThread thread) {
    AnchoredRanges.Range range =
        thread.encodedRange().isEmpty()
            ? null
            : AnchoredRanges.findRange(state, thread.encodedRange());
    return range != null
        ? range
        : new AnchoredRanges.Range(state.findTextHost(thread.holder()), 0, 0);
  }

  /**
   * Returns the edit that {@code thread} proposes; null if it has none, or its paragraph changed.
   */
  public Operation.@Nullable Splice findProposedSplice(CommentThread thread) {
    CommentThread.Proposal proposal = thread.proposal();
    if (proposal == null) {
      return null;
    }
    AnchoredRanges.Range range = findRange(thread);
    NodeView node = state.getNode(range.node());
    return node.state() == NodeState.LIVE
            && node.text().substring(range.from(), range.to()).equals(thread.quote())
            && hashParagraph(node).equals(proposal.paragraphHash())
            && state.getValueConflicts(node.id()).isEmpty()
        ? new Operation.Splice(
            node.id(), range.from(), thread.quote().length(), proposal.replacement(), null)
        : null;
  }

  /**
   * What a comment is about. An empty {@code text} stands for the whole node.
   *
   * @param isCurrent whether its writer saw the present text of {@code node}
   * @param printedText how {@code text} reads
   */
  public record Quote(
      Id node, String encodedRange, String text, boolean isCurrent, String printedText) {
    public Quote(Id node, String encodedRange, String text, boolean isCurrent) {
      this(node, encodedRange, text, isCurrent, text);
    }
  }

  /** Returns {@code quote} with its printed text, if this state still has its characters. */
  public Quote presentQuote(Quote quote, Presenter presenter) {
    AnchoredRanges.Range range = findUnchangedRange(quote.encodedRange, quote.text);
    if (range == null) {
      return quote;
    }
    NodeView node = state.getNode(range.node());
    InlineContent content =
        new InlineContent(node.text(), node.marks()).extractRange(range.from(), range.to());
    return new Quote(
        quote.node,
        quote.encodedRange,
        quote.text,
        quote.isCurrent,
        presenter.presentContent(node, content).formatPrinted());
  }

  private AnchoredRanges.@Nullable Range findUnchangedRange(String encodedRange, String quote) {
    AnchoredRanges.Range range =
        encodedRange.isEmpty() ? null : AnchoredRanges.findRange(state, encodedRange);
    return range != null
            && state.getNode(range.node()).text().substring(range.from(), range.to()).equals(quote)
        ? range
        : null;
  }

  /**
   * A {@code replacement} in a text that has changed since its writer saw it is never applicable.
   */
  public Operation planComment(
      String encodedAuthor,
      String text,
      Quote quote,
      @Nullable String replacement,
      EditAuthors authors) {
    List<ContentIds.Range> ids = ContentIds.listIds(state, quote.node);
    String paragraphHash = quote.isCurrent ? hashParagraph(state.getNode(quote.node)) : "outdated";
    return new Operation.Annotate(
        quote.node,
        Message.encodeFields(COMMENT, encodedAuthor, text)
            + Fields.joinFields(
                quote.encodedRange,
                quote.text,
                authors.listAuthors(ids),
                replacement == null ? "" : paragraphHash,
                replacement == null ? "" : replacement,
                authors.listUnresolved(ids).stream()
                    .map(each -> each.last() + " " + each.length())
                    .toList(),
                quote.printedText.equals(quote.text) ? "" : quote.printedText));
  }

  private static List<ContentIds.Range> parseIdRanges(String joined) {
    List<ContentIds.Range> ranges = new ArrayList<>();
    for (String field : Fields.splitFields(joined)) {
      Matcher parts = ID_RANGE.matcher(field);
      Id last = parts.matches() ? Id.parse(parts.group(1)) : null;
      if (last != null) {
        ranges.add(new ContentIds.Range(last, Integer.parseInt(parts.group(2))));
      }
    }
    return ranges;
  }

  public static Operation planReply(CommentThread thread, String encodedAuthor, String text) {
    return new Operation.Annotate(
        thread.holder(),
        Message.encodeFields(REPLY, encodedAuthor, text)
            + Fields.joinFields(thread.messages().getFirst().id(), thread.messages().size()));
  }

  /**
   * {@code seenIds} are the ids of the messages that the resolver saw. A resolution that {@code
   * appliesProposal} does not count while the quoted characters are back, as after an undo.
   */
  public static Operation planResolution(
      CommentThread thread, String encodedAuthor, List<String> seenIds, boolean appliesProposal) {
    return new Operation.Annotate(
        thread.holder(),
        Message.encodeFields(RESOLUTION, encodedAuthor, "")
            + Fields.joinFields(
                thread.messages().getFirst().id(), seenIds, appliesProposal ? APPLIED : ""));
  }

  private List<CommentThread> readThreads(Id holder) {
    Map<Message, List<String>> comments = new LinkedHashMap<>();
    Map<String, List<Message>> repliesByThread = new HashMap<>();
    Map<Id, Long> seenCountsByReply = new HashMap<>();
    Map<String, List<Message>> resolutionsByThread = new HashMap<>();
    Map<Message, List<String>> fieldsByResolution = new HashMap<>();
    for (Annotations.Annotation annotation : new Annotations(state).listAnnotations(holder)) {
      List<String> fields = Fields.splitFields(annotation.content());
      if (fields.size() <= Message.FIELD_COUNT) {
        continue;
      }
      List<String> rest = fields.subList(Message.FIELD_COUNT, fields.size());
      if (fields.getFirst().equals(COMMENT) && rest.size() >= 5) {
        comments.put(Message.fromFields(annotation.id(), fields), rest);
      } else if (fields.getFirst().equals(REPLY)) {
        seenCountsByReply.put(
            annotation.id(), rest.size() > 1 ? Fields.parseNumber(rest.get(1)) : 0);
        repliesByThread
            .computeIfAbsent(rest.getFirst(), _ -> new ArrayList<>())
            .add(Message.fromFields(annotation.id(), fields));
      } else if (fields.getFirst().equals(RESOLUTION) && rest.size() >= 2) {
        Message resolution = Message.fromFields(annotation.id(), fields);
        resolutionsByThread
            .computeIfAbsent(rest.getFirst(), _ -> new ArrayList<>())
            .add(resolution);
        fieldsByResolution.put(resolution, rest);
      }
    }
    List<CommentThread> threads = new ArrayList<>();
    comments.forEach(
        (comment, rest) -> {
          String id = comment.id().toString();
          List<Message> messages = new ArrayList<>(repliesByThread.getOrDefault(id, List.of()));
          // A reply follows those that its computer held, whatever the clocks say.
          messages.sort(
              Comparator.<Message>comparingLong(
                      each -> seenCountsByReply.getOrDefault(each.id(), 0L))
                  .thenComparing(Message.CHRONOLOGICAL_ORDER));
          messages.addFirst(comment);
          List<Message> resolutions = new ArrayList<>();
          Set<String> resolvedIds = new HashSet<>();
          for (Message resolution : resolutionsByThread.getOrDefault(id, List.of())) {
            List<String> fields = Objects.requireNonNull(fieldsByResolution.get(resolution));
            boolean isUndone =
                fields.getLast().equals(APPLIED)
                    && !rest.get(4).equals(rest.get(1))
                    && findUnchangedRange(rest.get(0), rest.get(1)) != null;
            if (!isUndone) {
              resolutions.add(resolution);
              resolvedIds.addAll(Fields.splitFields(fields.get(1)));
            }
          }
          boolean isResolved =
              messages.stream().allMatch(each -> resolvedIds.contains(each.id().toString()));
          threads.add(
              new CommentThread(
                  holder,
                  messages,
                  rest.get(0),
                  rest.get(1),
                  rest.size() > 6 && !rest.get(6).isEmpty() ? rest.get(6) : rest.get(1),
                  Fields.splitFields(rest.get(2)),
                  parseIdRanges(rest.size() > 5 ? rest.get(5) : ""),
                  rest.get(3).isEmpty()
                      ? null
                      : new CommentThread.Proposal(rest.get(4), rest.get(3)),
                  resolutions.stream()
                      .filter(_ -> isResolved)
                      .max(Message.CHRONOLOGICAL_ORDER)
                      .orElse(null)));
        });
    return threads;
  }

  private static String hashParagraph(NodeView node) {
    List<String> marks =
        node.marks().stream()
            .map(
                mark ->
                    Fields.joinFields(
                        mark.from(), mark.to(), mark.type(), new TreeMap<>(mark.attributes())))
            .toList();
    return Encodings.computeHash(
            Fields.joinFields(node.text(), marks).getBytes(StandardCharsets.UTF_8))
        .toString();
  }
}
