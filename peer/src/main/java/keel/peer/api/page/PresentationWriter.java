package keel.peer.api.page;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import keel.core.Id;
import keel.core.NodeView;
import keel.formats.exporter.PrecedingWarnings;
import keel.formats.html.BodyRenderer;
import keel.formats.json.Json;
import keel.formats.presentation.Link;
import keel.formats.presentation.ManualTree;
import keel.formats.presentation.Presentation;
import keel.formats.presentation.PresentedText;
import keel.formats.presentation.Presenter;
import keel.formats.presentation.SourceScope;
import keel.formats.xml.Whitespace;
import keel.formats.xml.XmlHandler;
import keel.formats.xml.XmlNode;

/**
 * Writes what a {@link Presentation} adds to a node of a page. docs/openapi.yaml describes the
 * fields.
 */
final class PresentationWriter {
  /** Bounds the nodes that each content reference adds to a page. */
  private static final int MAX_REUSED_COUNT = 2000;

  private final JsonGenerator json;
  private final Presenter presenter;

  PresentationWriter(JsonGenerator json, Presenter presenter) {
    this.json = json;
    this.presenter = presenter;
  }

  /** Writes an object, unless the type, label and text of {@code node} say everything. */
  void writeNode(NodeView node, boolean hasChildren, boolean isCollapsed, boolean isRoot)
      throws IOException {
    Presentation presentation = presenter.presentNode(node, hasChildren);
    boolean isPrinted = presenter.isPrintedContent(node);
    List<Presentation.Notice> notices =
        new ArrayList<>(isRoot ? presenter.listInheritedNotices(node) : List.of());
    notices.addAll(presentation.notices());
    SourceScope scope = presenter.tree.getOrigin(node).source();
    Set<String> unboundTypes =
        scope.file().isEmpty() || presenter.references.hasUncertainNotice(node)
            ? Set.of()
            : SourceScope.listUnboundTypes(node);
    if (isPrinted
        && notices.isEmpty()
        && unboundTypes.isEmpty()
        && presentation.equals(Presentation.createPlain(node))) {
      return;
    }
    json.writeStartObject();
    json.writeStringField("node", node.id().toString());
    json.writeStringField("role", Json.getPublicName(presentation.role()));
    writeUnlessEmpty("style", presentation.style());
    writeUnlessEmpty("heading", presentation.heading());
    writeUnlessEmpty("number", presentation.number());
    if (presenter.tree.isReferencedTopic(node)) {
      json.writeBooleanField("continuesParent", true);
    }
    if (!isPrinted) {
      json.writeBooleanField("isPrinted", false);
    }
    writeTitle(node, presentation);
    if (!unboundTypes.isEmpty()) {
      json.writeObjectFieldStart("copyScopes");
      for (String type : unboundTypes) {
        json.writeStringField(type, scope.formatAttribute());
      }
      json.writeEndObject();
    }
    writeList(
        "notices",
        notices,
        notice -> {
          json.writeStringField("role", Json.getPublicName(notice.role()));
          json.writeStringField("text", notice.text());
          writeLink(notice.link());
        });
    writeGenerated(presentation.generated());
    writeList("marks", presentation.text().spans(), this::writeSpan);
    writeFootnotes("footnotes", presentation.text());
    if (presentation.reusedNode() != null && !isCollapsed) {
      json.writeStringField("reusedNode", presentation.reusedNode().toString());
      json.writeArrayFieldStart("reused");
      new BodyRenderer(presenter, new BodyRenderer.Page() {}, new ElementWriter(), MAX_REUSED_COUNT)
          .renderReused(node, presentation.reusedNode());
      json.writeEndArray();
    }
    json.writeEndObject();
  }

  /** Writes the warnings that the export of {@code section} repeats, as that renders them. */
  void writeInheritedWarnings(NodeView section) throws IOException {
    json.writeArrayFieldStart("inheritedWarnings");
    for (Map.Entry<Id, PrecedingWarnings.Warning> warning :
        PrecedingWarnings.listWarnings(presenter, section).entrySet()) {
      Id id = warning.getKey();
      json.writeStartObject();
      json.writeStringField("node", id.toString());
      json.writeBooleanField("hasConflict", hasValueConflict(id));
      json.writeArrayFieldStart("elements");
      BodyRenderer renderer =
          new BodyRenderer(
              presenter, new BodyRenderer.Page() {}, new ElementWriter(), MAX_REUSED_COUNT);
      renderer.renderExcerpt(id, warning.getValue().presenter());
      renderer.renderNotices(warning.getValue().listConditionNotices(id));
      json.writeEndArray();
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private boolean hasValueConflict(Id root) {
    ManualTree tree = presenter.tree;
    List<Id> ids = new ArrayList<>(List.of(root));
    for (int index = 0; index < ids.size(); index++) {
      ids.addAll(tree.getChildren(tree.getNode(ids.get(index))));
    }
    return ids.stream().anyMatch(id -> !tree.getDocument().getValueConflicts(id).isEmpty());
  }

  private void writeTitle(NodeView node, Presentation presentation) throws IOException {
    String title = Whitespace.normalizeText(presentation.title().formatPrinted());
    writeUnlessEmpty("title", title.equals(node.label()) ? "" : title);
    if (!presentation.labelNode().equals(node.id())) {
      json.writeStringField("labelNode", presentation.labelNode().toString());
    } else if (!presentation.title().spans().isEmpty()) {
      if (presenter.lacksOwnTitle(node)) {
        json.writeBooleanField("hasDefaultTitle", true);
      }
      writeList(
          "labelInsertions",
          presentation.title().listInsertions(node.label()),
          insertion -> {
            json.writeNumberField("offset", insertion.offset());
            json.writeStringField("text", insertion.text());
          });
      writeFootnotes("titleFootnotes", presentation.title());
    }
  }

  private void writeSpan(PresentedText.Span span) throws IOException {
    writeUnlessEmpty("style", span.style());
    writeGenerated(span.generated());
    if (span.content() != null) {
      json.writeStringField("text", span.content().formatPrinted());
      if (span.generated().blob() == null) {
        writeUnlessEmpty("blob", findNestedBlob(span.content()));
      }
    }
    if (span.note() != null) {
      writeUnlessEmpty("note", Whitespace.normalizeText(span.note().formatAll()));
    }
  }

  /**
   * Returns the first picture in the content of an object, such as an {@code inlinemediaobject};
   * else "".
   */
  private static String findNestedBlob(PresentedText content) {
    for (PresentedText.Span span : content.spans()) {
      String blob = span.generated().blob();
      if (blob == null) {
        blob = span.content() == null ? "" : findNestedBlob(span.content());
      }
      if (!blob.isEmpty()) {
        return blob;
      }
    }
    return "";
  }

  private void writeFootnotes(String name, PresentedText text) throws IOException {
    writeList(
        name,
        text.listFootnotes(),
        span -> {
          json.writeStringField("number", Objects.requireNonNull(span.content()).source());
          json.writeStringField(
              "text",
              Whitespace.normalizeText(Objects.requireNonNull(span.note()).formatPrinted()));
        });
  }

  private void writeGenerated(Presentation.Generated generated) throws IOException {
    writeUnlessEmpty("before", generated.before());
    writeUnlessEmpty("after", generated.after());
    writeUnlessEmpty("blob", Objects.toString(generated.blob(), ""));
    if (generated.link() != null) {
      writeLink(generated.link());
    }
  }

  private void writeLink(Link link) throws IOException {
    json.writeObjectFieldStart("link");
    writeUnlessEmpty("node", Objects.toString(link.node(), ""));
    writeUnlessEmpty("url", Objects.toString(link.url(), ""));
    json.writeBooleanField("isBroken", link.isBroken());
    json.writeEndObject();
  }

  private void writeUnlessEmpty(String name, String value) throws IOException {
    if (!value.isEmpty()) {
      json.writeStringField(name, value);
    }
  }

  private <T> void writeList(String name, List<T> items, FieldWriter<T> writer) throws IOException {
    if (!items.isEmpty()) {
      json.writeArrayFieldStart(name);
      for (T item : items) {
        json.writeStartObject();
        writer.writeFields(item);
        json.writeEndObject();
      }
      json.writeEndArray();
    }
  }

  private interface FieldWriter<T> {
    void writeFields(T item) throws IOException;
  }

  /** Writes each HTML element as an array of its tag, its attributes and its children. */
  private final class ElementWriter implements XmlHandler {
    @Override
    public void startElement(XmlNode element) throws IOException {
      json.writeStartArray();
      json.writeString(element.name);
      json.writeStartObject();
      for (Map.Entry<String, String> attribute : element.attributes.entrySet()) {
        json.writeStringField(attribute.getKey(), attribute.getValue());
      }
      json.writeEndObject();
    }

    @Override
    public void endElement() throws IOException {
      json.writeEndArray();
    }

    @Override
    public void addLeaf(XmlNode leaf) throws IOException {
      json.writeString(leaf.text);
    }
  }
}
