package keel.peer.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.PendingEdit;
import keel.peer.people.People;
import org.junit.jupiter.api.Test;

class EditAuthorsTest {
  @Test
  void commentFromAPeerWithoutHistoryConcernsEachTypistOfARun() {
    InMemorySite site = new InMemorySite(1, new SplittableRandom(1), new People(new UUID(0, 1)));
    site.applyEdit(
        List.of(new Operation.Insert(null, Position.LAST, NodeContent.of("para", "", ""))));
    Id node = site.document.getRootId();
    List<String> typists = List.of("Ada", "Ben", "Cy");
    for (String typist : typists) {
      int length = site.document.getNode(node).text().length();
      PendingEdit pending =
          site.document.prepareEdit(
              typist, List.of(new Operation.Splice(node, length, 0, "abc", null)), 1000);
      pending.commit();
      site.edits.put(pending.getEdit().getId(), pending.getEdit());
    }
    EditAuthors withoutHistory =
        new EditAuthors(new InMemorySite(2, new SplittableRandom(2), site.readPeople()));

    site.applyEdit(
        List.of(
            new Comments(site.document)
                .planComment(
                    "Di", "Why?", new Comments.Quote(node, "", "", true), null, withoutHistory)));

    CommentThread thread = new Comments(site.document).listThreads().getFirst();
    assertThat(typists)
        .allMatch(
            name -> thread.concernsPerson(List.of(name), name::equals, new EditAuthors(site)));
    assertThat(thread.concernsPerson(List.of("Eve"), "Eve"::equals, new EditAuthors(site)))
        .isFalse();
  }
}
