package keel.formats;

import static keel.formats.XmlFixture.applyEdit;
import static keel.formats.XmlFixture.createParent;
import static keel.formats.XmlFixture.findNode;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import keel.core.EmptyNodeStore;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.Document;
import keel.formats.approval.SectionReader;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;

/** The defects of a section are what {@code keel check} lists for it. */
class SectionDefectsTest {
  @Test
  @ExpectedToFail(symptom = "actual: \\[\"MISSING_PART\"] to contain")
  void eachMissingPartIsListed() {
    Document office = Document.open(EmptyNodeStore.INSTANCE, 1, new SplittableRandom(1));
    Document laptop = Document.open(EmptyNodeStore.INSTANCE, 2, new SplittableRandom(2));
    NodeContent book =
        createParent(
            "book",
            "Manual",
            createParent("procedure", "Drain", NodeContent.of("step", "", "Open.")),
            createParent("procedure", "Fill", NodeContent.of("step", "", "Close.")),
            NodeContent.of("para", "", "Drain it."),
            NodeContent.of("para", "", "Fill it."));
    laptop.integrate(List.of(applyEdit(office, new Operation.Insert(null, Position.LAST, book))));
    for (String title : List.of("Drain", "Fill")) {
      applyEdit(office, new Operation.Delete(findNode(office, title).id()));
      Operation move =
          new Operation.Move(
              findNode(laptop, title + " it.").id(), findNode(laptop, title).id(), Position.LAST);
      office.integrate(List.of(applyEdit(laptop, move)));
    }

    assertThat(new SectionReader(office).readSection(office.getRootId()).defects())
        .extracting(defect -> defect.kind().name())
        .containsExactly("MISSING_PART", "MISSING_PART");
  }
}
