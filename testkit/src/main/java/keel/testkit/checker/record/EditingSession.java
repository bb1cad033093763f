package keel.testkit.checker.record;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import keel.testkit.checker.history.EditRecord;
import keel.testkit.checker.history.EditRecord.Outcome;
import keel.testkit.checker.history.History;
import keel.testkit.checker.history.Intent;
import keel.testkit.checker.history.Intent.Kind;
import keel.testkit.checker.record.EditSender.Request;
import keel.testkit.checker.record.InitialManual.Chapter;
import keel.testkit.checker.record.Tokens.Occurrence;
import keel.testkit.process.Json;
import keel.testkit.workload.Operations;
import keel.testkit.workload.ZipfSampler;
import org.jspecify.annotations.Nullable;

/**
 * One engineer on one peer, who waits for each reply before the next edit. Text is inserted and
 * erased only at token boundaries, so tokens stay whole in every merge. Owned by one thread.
 */
final class EditingSession {
  private static final int MAX_READ_TOKEN_COUNT = 3;
  private static final int MAX_ERASED_COUNT = 8;

  private record SavedEdit(Request request, EditRecord edit) {}

  private final RunContext context;
  private final PeerConnection peer;
  private final RandomGenerator random;
  private final List<String> insertedNodes = new ArrayList<>();
  private Chapter chapter;
  private String paragraph;
  private int previousToken = -1;
  private @Nullable String deletedSection;
  private @Nullable EditRecord sectionDelete;
  private @Nullable SavedEdit editToRepeat;
  private long readMillis;
  private List<Integer> readTokens = List.of();

  EditingSession(RunContext context, PeerConnection peer, RandomGenerator random) {
    this.context = context;
    this.peer = peer;
    this.random = random;
    chapter = context.manual().sampleChapter(random);
    paragraph = chapter.paragraphs().getFirst();
  }

  /** Makes one edit. Throws if the peer does not answer a read or a repeated edit. */
  void runStep() throws IOException, InterruptedException {
    if (random.nextInt(30) == 0) {
      chapter = context.manual().sampleChapter(random);
    }
    if (random.nextInt(5) == 0) {
      paragraph =
          chapter.paragraphs().get(ZipfSampler.sampleRank(random, chapter.paragraphs().size()));
    }
    readMillis = System.currentTimeMillis();
    readTokens = List.of();
    Request request = context.sender().runQuery(peer, this::planEdit);
    EditRecord edit = context.sender().sendEdit(peer, request);
    if (edit.outcome() != Outcome.ACKNOWLEDGED) {
      return;
    }
    previousToken = edit.token();
    if (edit.intent().kind() == Kind.INSERT) {
      insertedNodes.add(edit.createdIds().getFirst());
    } else if (edit.intent().kind() == Kind.DELETE && edit.intent().node().equals(deletedSection)) {
      sectionDelete = edit;
    }
    // A slow edit has probably spanned a crash, so the older edit is repeated on a new process.
    boolean wasSlow = edit.replyMillis() - edit.sendMillis() > 500;
    if (wasSlow || random.nextInt(40) == 0) {
      SavedEdit older = editToRepeat;
      editToRepeat = new SavedEdit(request, edit);
      if (older != null) {
        context.sender().repeatEdit(peer, older.request(), older.edit());
      }
    }
    if (random.nextInt(10) == 0) {
      probeOtherPeer(edit);
    }
  }

  private Request planEdit() throws IOException {
    int choice = random.nextInt(200);
    if (choice < 4) {
      return planMark();
    } else if (choice < 8) {
      String operation =
          Operations.formatSetAttribute(sampleSection(chapter), "status", "v" + random.nextInt(9));
      return planWithToken(Intent.ofTyping(List.of()), operation, Set.of());
    } else if (choice < 100) {
      return planWithToken(Intent.ofTyping(List.of()), null, Set.of());
    } else if (choice < 148) {
      return planTypingAfterRead();
    } else if (choice < 163 && !insertedNodes.isEmpty()) {
      String node = insertedNodes.removeLast();
      // The node is unknown if this peer's disk was replaced since.
      return planWithToken(
          Intent.ofNode(Kind.DELETE, node), Operations.formatDelete(node), Set.of("unknown_node"));
    } else if (choice < 178) {
      int token = context.tokens().allocateToken();
      String parent = sampleSection(chapter);
      String content =
          Operations.formatContent("para", "", context.tokens().formatToken(token), "");
      return createRequest(
          token,
          Intent.ofInsert(parent, 1),
          Set.of(),
          Operations.formatInsert(parent, null, content));
    } else if (choice < 188) {
      String node = sampleSection(chapter);
      Chapter destination =
          random.nextInt(10) == 0 ? context.manual().sampleChapter(random) : chapter;
      String parent = random.nextInt(3) == 0 ? destination.id() : sampleSection(destination);
      return planWithToken(
          Intent.ofMove(node, parent), Operations.formatMove(node, parent, null), Set.of("cycle"));
    } else if (choice < 197) {
      return planRelabel();
    }
    return choice < 199 ? planDeleteOrRestore() : planSplit();
  }

  private Request planTypingAfterRead() throws IOException {
    JsonNode node = peer.getJson("/nodes/" + paragraph);
    List<Occurrence> occurrences = context.tokens().findTokens(node.path("text").asText());
    readTokens =
        occurrences.stream()
            .map(Occurrence::token)
            .sorted((a, b) -> b - a)
            .limit(MAX_READ_TOKEN_COUNT)
            .toList();
    int index = random.nextInt(occurrences.size() + 1);
    int start = index == 0 ? 0 : occurrences.get(index - 1).end();
    int end = start;
    List<Integer> erasedTokens = new ArrayList<>();
    int erasedLimit = occurrences.size() < 4 ? 0 : MAX_ERASED_COUNT;
    for (Occurrence occurrence : occurrences.subList(index, occurrences.size())) {
      if (occurrence.start() == end && erasedTokens.size() < erasedLimit) {
        erasedTokens.add(occurrence.token());
        end = occurrence.end();
      }
    }
    int token = context.tokens().allocateToken();
    String operation =
        Operations.formatText(paragraph, start, end - start, context.tokens().formatToken(token));
    String revised = Operations.addRevision(operation, node.path("revision").asText());
    return createRequest(token, Intent.ofTyping(erasedTokens), Set.of("stale_revision"), revised);
  }

  /** Like attributes, marks are checked only by the equality of exports. */
  private Request planMark() throws IOException {
    JsonNode node = peer.getJson("/nodes/" + paragraph);
    String text = node.path("text").asText();
    int length = text.codePointCount(0, text.length());
    if (length == 0) {
      return planTypingAfterRead();
    }
    int from = random.nextInt(length);
    ObjectNode operation =
        Json.MAPPER
            .createObjectNode()
            .put("op", random.nextBoolean() ? "addMark" : "removeMark")
            .put("node", paragraph)
            .put("from", text.offsetByCodePoints(0, from))
            .put("to", text.offsetByCodePoints(0, random.nextInt(from, length) + 1))
            .put("type", "bold")
            .put("revision", node.path("revision").asText());
    return planWithToken(
        Intent.ofTyping(List.of()), operation.toString(), Set.of("stale_revision"));
  }

  private Request planRelabel() throws IOException {
    String node = sampleSection(chapter);
    String label = peer.getJson("/nodes/" + node).path("label").asText();
    readTokens = context.tokens().findTokens(label).stream().map(Occurrence::token).toList();
    int token = context.tokens().allocateToken();
    return createRequest(
        token,
        new Intent(Kind.RELABEL, node, "", readTokens, 0),
        Set.of(),
        Operations.formatRelabel(node, context.tokens().formatToken(token)),
        formatTyping(token));
  }

  /** Alternates, so that the visible manual keeps its size. */
  private Request planDeleteOrRestore() {
    String section = deletedSection;
    if (section != null) {
      deletedSection = null;
      if (sectionDelete != null) {
        readTokens = List.of(sectionDelete.token());
        readMillis = sectionDelete.sendMillis();
        sectionDelete = null;
      }
      return planWithToken(
          Intent.ofNode(Kind.RESTORE, section), Operations.formatRestore(section), Set.of());
    }
    section = sampleSection(chapter);
    deletedSection = section;
    return planWithToken(
        Intent.ofNode(Kind.DELETE, section), Operations.formatDelete(section), Set.of());
  }

  private Request planSplit() throws IOException {
    String section = sampleSection(chapter);
    JsonNode children = peer.getJson("/nodes/" + section).path("children");
    if (children.size() < 2) {
      return planTypingAfterRead();
    }
    String at = children.get(random.nextInt(1, children.size())).asText();
    return planWithToken(
        Intent.ofNode(Kind.SPLIT, section),
        Operations.formatSplit(section, at),
        Set.of("not_live", "unknown_node", "bad_request"));
  }

  /** Asks a random peer for a recent edit and, once it shows that, for one of its dependencies. */
  private void probeOtherPeer(EditRecord edit) {
    int dependency =
        edit.readTokens().isEmpty() ? edit.previousToken() : edit.readTokens().getFirst();
    String dependencyId = context.sender().findEditId(dependency);
    if (dependencyId == null) {
      return;
    }
    PeerConnection other = context.samplePeer(random);
    Thread.startVirtualThread(
        () -> {
          long startMillis = System.currentTimeMillis();
          try {
            if (other.hasEdit(edit.editId(), 500)) {
              boolean showsDependency = other.hasEdit(dependencyId, 0);
              context
                  .history()
                  .probes()
                  .add(
                      new History.Probe(
                          other.index(),
                          startMillis,
                          System.currentTimeMillis(),
                          edit.token(),
                          dependency,
                          showsDependency));
            }
          } catch (IOException e) {
            // The peer is down or paused, so there is nothing to record.
          }
        });
  }

  private Request planWithToken(Intent intent, @Nullable String operation, Set<String> raceCodes) {
    int token = context.tokens().allocateToken();
    return operation == null
        ? createRequest(token, intent, raceCodes, formatTyping(token))
        : createRequest(token, intent, raceCodes, operation, formatTyping(token));
  }

  private Request createRequest(
      int token, Intent intent, Set<String> raceCodes, String... operations) {
    return new Request(
        token, intent, List.of(operations), raceCodes, previousToken, readTokens, readMillis);
  }

  private String formatTyping(int token) {
    return Operations.formatText(paragraph, 0, 0, context.tokens().formatToken(token));
  }

  private String sampleSection(Chapter source) {
    return source.sections().get(random.nextInt(source.sections().size()));
  }
}
