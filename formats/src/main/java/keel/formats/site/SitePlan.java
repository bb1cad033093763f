package keel.formats.site;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.NodeView;
import keel.formats.html.PageHeader;
import keel.formats.presentation.ManualTree;
import keel.formats.presentation.Presenter;
import keel.formats.presentation.Role;
import keel.formats.xml.Reserved;
import org.jspecify.annotations.Nullable;

/**
 * Divides a subtree into pages. A page ends only where a section does, so no warning is separated
 * from the steps of its section.
 */
final class SitePlan {
  /** The subsections of a section with more nodes than this have pages of their own. */
  static final int MAX_PAGE_NODE_COUNT = 500;

  /** An entry of the outline: the exported node, or a printed section in it. */
  static final class Section {
    final Id id;
    final String heading;
    final @Nullable Section parent;

    /** The index in {@link #sections}. */
    final int index;

    /** The first section of the page that shows this one. */
    Section page = this;

    private int nodeCount;

    private Section(Id id, String heading, @Nullable Section parent, int index) {
      this.id = id;
      this.heading = heading.isEmpty() ? "Untitled section" : heading;
      this.parent = parent;
      this.index = index;
    }

    boolean startsPage() {
      return page.index == index;
    }

    /** Returns the path of its page in the site. */
    String getPagePath() {
      return page.index == 0 ? "index.html" : "pages/" + page.id + ".html";
    }

    String getHref() {
      return getPagePath() + (startsPage() ? "" : "#" + Reserved.PREFIX + id);
    }
  }

  /** In document order. */
  final List<Section> sections = new ArrayList<>();

  private final Map<Id, Section> sectionsById = new HashMap<>();
  private final Presenter presenter;
  private final ManualTree tree;

  SitePlan(DocumentView document, Presenter presenter, Id root) {
    this.presenter = presenter;
    tree = presenter.tree;
    document.walkSubtree(root, new SectionCollector());
    for (Section section : sections) {
      if (section.parent != null && section.parent.nodeCount <= MAX_PAGE_NODE_COUNT) {
        section.page = section.parent.page;
      }
    }
  }

  @Nullable Section findSection(@Nullable Id id) {
    return sectionsById.get(id);
  }

  /** Returns the innermost section that is or contains {@code node}, or null if there is none. */
  @Nullable Section findEnclosingSection(NodeView node) {
    for (NodeView step = node; step != null; step = tree.findNode(step.parent())) {
      Section section = sectionsById.get(step.id());
      if (section != null) {
        return section;
      }
    }
    return null;
  }

  /** Lists the sections and counts their nodes. A section in a step, note or table is content. */
  private final class SectionCollector implements DocumentView.Visitor {
    private final Deque<Section> openSections = new ArrayDeque<>();
    private int visitedCount;

    /** The depth of the outermost open node in which no section is listed, or -1. */
    private int contentDepth = -1;

    @Override
    public boolean enterNode(NodeView node, int depth) {
      if (presenter.hullFilter.isExcluded(node)) {
        return false;
      }
      visitedCount++;
      if (contentDepth >= 0) {
        return true;
      }
      if (depth > 0
          && (Role.fromType(node.type()) != Role.OTHER || !presenter.isPrintedContent(node))) {
        contentDepth = depth;
      } else if (depth == 0 || tree.isSection(node)) {
        String heading = PageHeader.formatHeading(presenter, tree.getNode(node.id()));
        Section section = new Section(node.id(), heading, openSections.peek(), sections.size());
        section.nodeCount = 1 - visitedCount;
        sections.add(section);
        sectionsById.put(node.id(), section);
        openSections.push(section);
      }
      return true;
    }

    @Override
    public void leaveNode(NodeView node, int depth) {
      if (depth == contentDepth) {
        contentDepth = -1;
      } else if (openSections.getFirst().id.equals(node.id())) {
        openSections.pop().nodeCount += visitedCount;
      }
    }
  }
}
