package keel.formats.site;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Streams the data of {@code search.js}: an inverted index from tokens to entries, and the text of
 * the entries, both in shards of which a query loads only a few.
 *
 * <p>A <i>posting</i> is twice the number of an entry, plus 1 unless the token is in its heading.
 * The index is written in segments, which bounds its memory, so several shards can hold one token.
 */
final class SearchIndex {
  private static final int SHARD_LENGTH = 48 << 10;
  private static final int MAX_SEGMENT_BYTES = 8 << 20;

  /** Positions let a query reject most entries in which the tokens of a term are not adjacent. */
  private static final int POSITION_COUNT = 26;

  /** The heap that a token takes apart from its postings. */
  private static final int TOKEN_BYTES = 160;

  record Line(int number, String text) {}

  /** The text of {@code section}, without its subsections. */
  record Entry(SitePlan.Section section, List<Line> lines) {}

  /**
   * Each posting is its difference from the previous one in lower-case base 36, and then one
   * capital letter for each distinct position of the token in the entry, modulo {@link
   * #POSITION_COUNT}.
   */
  private static final class Postings {
    final StringBuilder encoded = new StringBuilder();
    int lastPosting = -2;
    int lastPositionMask;
  }

  private final DataScripts scripts;
  private final Map<String, Postings> segment = new HashMap<>();
  private int segmentBytes;
  private final List<Entry> pendingEntries = new ArrayList<>();
  private int pendingLength;
  private int entryCount;
  private int position;

  /** The first and last token of each index shard. */
  private final List<String[]> tokenRanges = new ArrayList<>();

  /** The number of the first entry of each text shard. */
  private final List<Integer> firstEntryNumbers = new ArrayList<>();

  SearchIndex(DataScripts scripts) {
    this.scripts = scripts;
  }

  void addEntry(Entry entry) throws IOException {
    int headingPosting = 2 * entryCount++;
    indexText(entry.section.heading, headingPosting);
    entry.lines.forEach(line -> indexText(line.text, headingPosting + 1));
    pendingEntries.add(entry);
    if (pendingLength >= SHARD_LENGTH) {
      writeTextShard();
    }
    if (segmentBytes >= MAX_SEGMENT_BYTES) {
      writeSegment();
    }
  }

  void finishIndex() throws IOException {
    writeTextShard();
    writeSegment();
    scripts.writeScript("search", this::writeManifest);
  }

  private void indexText(String text, int posting) {
    pendingLength += text.length();
    SearchTokens.forEachToken(text, token -> indexToken(token, posting));
  }

  private void indexToken(String token, int posting) {
    Postings postings = segment.computeIfAbsent(token, _ -> new Postings());
    int formerLength = postings.encoded.length();
    if (postings.lastPosting / 2 != posting / 2) {
      postings.encoded.append(Integer.toString(posting - Math.max(0, postings.lastPosting), 36));
      postings.lastPosting = posting;
      postings.lastPositionMask = 0;
    }
    position = (position + 1) % POSITION_COUNT;
    if ((postings.lastPositionMask & (1 << position)) == 0) {
      postings.lastPositionMask |= 1 << position;
      postings.encoded.append((char) ('A' + position));
    }
    segmentBytes += formerLength == 0 ? TOKEN_BYTES : postings.encoded.length() - formerLength;
  }

  /** An entry is {@code [heading, href, heading of the parent, [[line number, text], ...]]}. */
  private void writeTextShard() throws IOException {
    scripts.writeScript(
        "text-" + firstEntryNumbers.size(),
        json -> {
          json.writeStartArray();
          for (Entry entry : pendingEntries) {
            json.writeStartArray();
            json.writeString(entry.section.heading);
            json.writeString(entry.section.getHref());
            json.writeString(entry.section.parent == null ? "" : entry.section.parent.heading);
            json.writeStartArray();
            for (Line line : entry.lines) {
              json.writeStartArray();
              json.writeNumber(line.number);
              json.writeString(line.text);
              json.writeEndArray();
            }
            json.writeEndArray();
            json.writeEndArray();
          }
          json.writeEndArray();
        });
    firstEntryNumbers.add(entryCount - pendingEntries.size());
    pendingEntries.clear();
    pendingLength = 0;
  }

  private void writeSegment() throws IOException {
    List<Map.Entry<String, Postings>> shard = new ArrayList<>();
    int shardLength = 0;
    for (Map.Entry<String, Postings> token :
        segment.entrySet().stream().sorted(Map.Entry.comparingByKey()).toList()) {
      shard.add(token);
      shardLength += token.getKey().length() + token.getValue().encoded.length();
      if (shardLength >= SHARD_LENGTH) {
        writeIndexShard(shard);
        shard.clear();
        shardLength = 0;
      }
    }
    if (!shard.isEmpty()) {
      writeIndexShard(shard);
    }
    segment.clear();
    segmentBytes = 0;
  }

  private void writeIndexShard(List<Map.Entry<String, Postings>> tokens) throws IOException {
    scripts.writeScript(
        "index-" + tokenRanges.size(),
        json -> {
          json.writeStartArray();
          for (Map.Entry<String, Postings> token : tokens) {
            json.writeArray(
                new String[] {token.getKey(), token.getValue().encoded.toString()}, 0, 2);
          }
          json.writeEndArray();
        });
    tokenRanges.add(new String[] {tokens.getFirst().getKey(), tokens.getLast().getKey()});
  }

  private void writeManifest(JsonGenerator json) throws IOException {
    json.writeStartObject();
    json.writeStringField("tokenPattern", SearchTokens.PATTERN.pattern());
    json.writeStringField("exponentStart", SearchTokens.EXPONENT_START.pattern());
    json.writeNumberField("entryCount", entryCount);
    json.writeNumberField("maxTokenLength", SearchTokens.MAX_LENGTH);
    json.writeObjectFieldStart("foldedCharacters");
    for (Map.Entry<Character, String> folding : SearchTokens.FOLDED_CHARACTERS.entrySet()) {
      json.writeStringField(folding.getKey().toString(), folding.getValue());
    }
    json.writeEndObject();
    json.writeArrayFieldStart("tokenRanges");
    for (String[] range : tokenRanges) {
      json.writeArray(range, 0, range.length);
    }
    json.writeEndArray();
    json.writeArrayFieldStart("firstEntryNumbers");
    for (int number : firstEntryNumbers) {
      json.writeNumber(number);
    }
    json.writeEndArray();
    json.writeEndObject();
  }
}
