package keel.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An editable page has the same warnings of enclosing sections as the read-only view. */
class InheritedWarningsApiTest {
  private static final Pattern TOKEN = Pattern.compile("Token\\d+");
  private static final List<String> BLOCKS =
      List.of(
          "{'type':'para','text':'Plain %s.'}",
          "{'type':'warning','text':'Isolate %s.'}",
          "{'type':'para','text':'DANGER: %s.'}",
          "{'type':'caution','children':[{'type':'para','text':'One.'},{'type':'para','text':'Two.'},{'type':'para','text':'%s.'}]}",
          "{'type':'procedure','children':[{'type':'warning','text':'Only here %s.'}]}");

  @TempDir Path directory;

  @Test
  void pageHasTheWarningsOfTheSectionViewWhateverItsWindows() throws Exception {
    SplittableRandom random = new SplittableRandom(1);
    try (PeerFixture peer = PeerFixture.createManual(directory)) {
      List<String> sections = new ArrayList<>(List.of("root"));
      for (int index = 0; index < 120; index++) {
        String parent = sections.get(random.nextInt(sections.size()));
        if (random.nextInt(4) == 0) {
          sections.addAll(peer.insertNode(parent, "{'type':'section','label':'Title'}"));
        } else {
          peer.insertNode(
              parent, BLOCKS.get(random.nextInt(BLOCKS.size())).formatted("Token" + index));
        }
      }
      int tokenCount = 0;
      for (String section : sections.subList(1, sections.size())) {
        String html = peer.sendGet("/sections/" + section).getJson().get("html").asText();
        List<String> expected = listTokens(html.substring(0, html.indexOf("keel-" + section)));
        assertThat(listTokens(readWarnings(peer, section).toString())).isEqualTo(expected);
        tokenCount += expected.size();
      }
      assertThat(tokenCount).isGreaterThan(sections.size());
    }
  }

  @Test
  void deletedSectionHasTheWarningsThatPrecedeIt() throws Exception {
    try (PeerFixture peer = PeerFixture.createManual(directory)) {
      peer.insertNode("root", BLOCKS.get(1).formatted("Token1"));
      String section = peer.insertNode("root", "{'type':'section','label':'Title'}").getFirst();
      peer.insertNode("root", BLOCKS.get(1).formatted("Token2"));
      peer.applyEdit("{'op':'delete','node':'%s'}", section);

      assertThat(listTokens(readWarnings(peer, section).toString())).containsExactly("Token1");
    }
  }

  @Test
  void warningBeforeALongListIsFoundOnAWorker() throws Exception {
    try (PeerFixture peer = PeerFixture.createManual(directory)) {
      String children =
          BLOCKS.get(1).formatted("Token1") + ",{'type':'para','text':'x'}".repeat(4000);
      String section =
          peer.insertNode(
                  "root",
                  "{'type':'chapter','children':[%s,{'type':'section'}]}".formatted(children))
              .getLast();

      assertThat(listTokens(readWarnings(peer, section).toString())).containsExactly("Token1");
    }
  }

  private static JsonNode readWarnings(PeerFixture peer, String section) throws Exception {
    return peer.sendGet("/pages/" + section + "?inheritedWarnings=true&windowSize=1")
        .getJson()
        .get("inheritedWarnings");
  }

  private static List<String> listTokens(String text) {
    return TOKEN.matcher(text).results().map(MatchResult::group).toList();
  }
}
