package keel.testkit.checker.record;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.random.RandomGenerator;
import keel.testkit.checker.history.EditRecord;
import keel.testkit.checker.history.Fault;
import keel.testkit.checker.history.Intent;
import keel.testkit.checker.history.PublishingHistory.Kind;
import keel.testkit.checker.history.PublishingHistory.ReplacementRead;
import keel.testkit.checker.history.PublishingHistory.Write;
import keel.testkit.checker.record.EditSender.Request;
import keel.testkit.workload.Operations;
import org.jspecify.annotations.Nullable;

/**
 * In each of its sections, replaces a word in every paragraph, overwrites the result in the first
 * paragraph, and reverts the replacement, each on a random peer. Meanwhile it types tokens into the
 * same paragraphs, which the rule for lost edits covers. Owned by one thread.
 */
final class ReplacementSession {
  /** A token has digits, so it must be in another sentence than the replaced word. */
  private static final String PREFIX = "Read this. Fit each new ";

  private static final String FOUND_WORD = "bolt";
  private static final String REPLACING_WORD = "washer";
  private static final String OVERWRITING_WORD = "pin";
  private static final int PARAGRAPH_COUNT = 12;
  private static final int SECTION_COUNT = 4;

  /** The mean number of steps between two new sections. */
  private static final int SECTION_INTERVAL = 12;

  /** A write is null until it is acknowledged. One whose outcome is unknown is not sent again. */
  private static final class Section {
    final String id;
    boolean isReplacementSent;
    @Nullable Write replacement;
    int overwriteToken = -1;
    boolean isRevertSent;
    @Nullable Write revert;

    /** False if a crash may have made the revert concurrent with the overwrite. */
    boolean isOverwriteFinal = true;

    Section(String id) {
      this.id = id;
    }
  }

  private final RunContext context;
  private final PublishingClient client;
  private final RandomGenerator random;
  private final List<Section> sections = new ArrayList<>();

  ReplacementSession(RunContext context, RandomGenerator random) {
    this.context = context;
    this.random = random;
    client = new PublishingClient(context);
  }

  static boolean isWrittenWord(String word) {
    return (" " + PREFIX).contains(" " + word + " ")
        || List.of(FOUND_WORD, REPLACING_WORD, OVERWRITING_WORD).contains(word);
  }

  void runStep() throws IOException, InterruptedException {
    PeerConnection peer = context.samplePeer(random);
    if (sections.isEmpty() || random.nextInt(SECTION_INTERVAL) == 0) {
      createSection(peer);
      return;
    }
    Section section = sections.get(random.nextInt(sections.size()));
    Page page = readAndRecordPage(peer, section);
    List<JsonNode> paragraphs = page.listBlocks();
    if (random.nextInt(3) == 0) {
      typeToken(peer, paragraphs.get(random.nextInt(paragraphs.size())), List.of());
    } else if (!section.isReplacementSent) {
      replaceWords(peer, section);
    } else if (section.overwriteToken < 0) {
      overwriteWord(peer, section, paragraphs.getFirst());
    } else if (!section.isRevertSent && showsOverwrite(page, section)) {
      revertReplacement(page, section);
    }
  }

  private void createSection(PeerConnection peer) throws InterruptedException {
    String paragraph = Operations.formatContent("para", "", PREFIX + FOUND_WORD, "");
    context.insertSection(peer, random, Collections.nCopies(PARAGRAPH_COUNT, paragraph)).stream()
        .limit(1)
        .forEach(id -> sections.add(new Section(id)));
    if (sections.size() > SECTION_COUNT) {
      sections.removeFirst();
    }
  }

  private Page readAndRecordPage(PeerConnection peer, Section section) throws IOException {
    long startMillis = System.currentTimeMillis();
    List<String> allowedWords = List.of(FOUND_WORD, REPLACING_WORD);
    if (!section.isReplacementSent || showsWrite(peer, section.revert)) {
      allowedWords = List.of(FOUND_WORD);
    } else if (!section.isRevertSent && showsWrite(peer, section.replacement)) {
      allowedWords = List.of(REPLACING_WORD);
    }
    Page page = context.readPage(peer, section.id);
    List<String> words = page.listBlocks().stream().map(ReplacementSession::getLastWord).toList();
    boolean lacksOverwrite =
        section.isOverwriteFinal
            && showsOverwrite(page, section)
            && !words.getFirst().equals(OVERWRITING_WORD);
    context
        .history()
        .publishing()
        .replacementReads()
        .add(
            new ReplacementRead(
                peer.index(),
                startMillis,
                System.currentTimeMillis(),
                section.id,
                words.stream().skip(1).toList(),
                allowedWords,
                lacksOverwrite));
    if (words.isEmpty()) {
      throw new IOException(peer + " shows no paragraph of section " + section.id);
    }
    return page;
  }

  private void replaceWords(PeerConnection peer, Section section) throws IOException {
    String body =
        "{\"find\":\"%s\",\"replace\":\"%s\",\"node\":\"%s\"}"
            .formatted(FOUND_WORD, REPLACING_WORD, section.id);
    section.isReplacementSent = true;
    section.replacement = sendBulkEdit(peer, "/replacements", body, Set.of());
  }

  private void overwriteWord(PeerConnection peer, Section section, JsonNode paragraph)
      throws InterruptedException {
    if (getLastWord(paragraph).equals(REPLACING_WORD)) {
      int offset = paragraph.path("text").asText().length() - REPLACING_WORD.length();
      String overwrite =
          Operations.addRevision(
              Operations.formatText(
                  paragraph.path("id").asText(), offset, REPLACING_WORD.length(), OVERWRITING_WORD),
              paragraph.path("revision").asText());
      section.overwriteToken = typeToken(peer, paragraph, List.of(overwrite)).token();
    }
  }

  private void revertReplacement(Page page, Section section) throws IOException {
    if (section.replacement == null) {
      return;
    }
    String path = "/edits/" + section.replacement.id() + "/revert";
    section.isRevertSent = true;
    try {
      section.revert = sendBulkEdit(page.peer(), path, "{}", Set.of("history_unavailable"));
      section.isRevertSent = section.revert != null;
    } finally {
      long endMillis = System.currentTimeMillis();
      section.isOverwriteFinal &=
          !context
              .faults()
              .affectsPeer(Fault.Kind.CRASH, page.peer().index(), page.readMillis(), endMillis);
    }
  }

  private @Nullable Write sendBulkEdit(
      PeerConnection peer, String path, String body, Set<String> raceCodes) throws IOException {
    String key = UUID.randomUUID().toString();
    return client.sendWrite(
        peer, Kind.BULK_EDIT, () -> peer.postJson(path, key, body), raceCodes, null);
  }

  private EditRecord typeToken(
      PeerConnection peer, JsonNode paragraph, List<String> precedingOperations)
      throws InterruptedException {
    int token = context.tokens().allocateToken();
    List<String> operations = new ArrayList<>(precedingOperations);
    operations.add(
        Operations.formatText(
            paragraph.path("id").asText(), 0, 0, context.tokens().formatToken(token)));
    Intent intent = Intent.ofTyping(List.of());
    return context
        .sender()
        .sendEdit(peer, new Request(token, intent, operations, Set.of("stale_revision")));
  }

  private boolean showsWrite(PeerConnection peer, @Nullable Write write) throws IOException {
    return write != null && context.sender().runQuery(peer, () -> peer.hasEdit(write.id(), 0));
  }

  private boolean showsOverwrite(Page page, Section section) {
    String token = context.tokens().formatToken(section.overwriteToken);
    return page.listBlocks().stream().anyMatch(node -> node.path("text").asText().contains(token));
  }

  private static String getLastWord(JsonNode paragraph) {
    String text = paragraph.path("text").asText();
    return text.substring(text.lastIndexOf(' ') + 1);
  }
}
