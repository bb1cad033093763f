package keel.formats.presentation;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToIntFunction;
import keel.core.Id;
import keel.core.NodeView;
import keel.formats.xml.Vocabulary;
import org.jspecify.annotations.Nullable;

/**
 * Numbers steps and list items: 1, a and i by depth, or 1.1 for the steps of S1000D. DocBook's
 * attributes change the start and the numeration.
 */
final class ItemNumbers {
  /** Items further out are left out of a number, which bounds its length. */
  private static final int MAX_DEPTH = 18;

  private record Ordinals(Map<Id, Integer> byItem, int next) {}

  private final ManualTree tree;
  private final Map<Id, Ordinals> ordinalsByList = ManualTree.createCache();
  private final Map<Id, List<Id>> listsByAncestor = ManualTree.createCache();

  private final ToIntFunction<NodeView> itemCounter;

  /** {@code itemCounter} returns how many items a DITA item stands for. */
  ItemNumbers(ManualTree tree, ToIntFunction<NodeView> itemCounter) {
    this.itemCounter = itemCounter;
    this.tree = tree;
  }

  /** Numbers the item that is {@code offset} items after {@code item}. */
  Numeral numberItem(NodeView item, int offset) {
    if (findList(item) == null) {
      return Numeral.NONE;
    }
    Deque<NodeView> items = new ArrayDeque<>();
    for (NodeView step = item;
        step != null && !tree.isSection(step) && items.size() < MAX_DEPTH;
        step = tree.findNode(step.parent())) {
      if (findList(step) != null) {
        items.push(step);
      }
    }
    String shown = "";
    String path = "";
    int depth = 0;
    for (NodeView step : items) {
      NodeView list = Objects.requireNonNull(findList(step));
      boolean isS1000dStep = isStep(step) && tree.getOrigin(step).vocabulary() == Vocabulary.S1000D;
      depth = isS1000dStep ? 0 : depth;
      String numeration =
          list.attributes().getOrDefault("numeration", Numeral.getDefaultNumeration(depth++));
      Map<Id, Integer> ordinals = getOrdinals(list).byItem;
      int ordinal = ordinals.getOrDefault(step.id(), ordinals.getOrDefault(step.parent(), 1));
      String own =
          Numeral.formatOrdinal(ordinal + (step.id().equals(item.id()) ? offset : 0), numeration);
      path = path.isEmpty() ? own : path + "." + own;
      shown = isS1000dStep || "inherit".equals(list.attributes().get("inheritnum")) ? path : own;
    }
    return new Numeral(shown, isStep(item) ? "Step " + path : path, path);
  }

  @Nullable Integer findContinuedOrdinal(NodeView item) {
    NodeView list = findList(item);
    if (list == null || !"continues".equals(list.attributes().get("continuation"))) {
      return null;
    }
    NodeView first = tree.findChild(list, type -> Role.fromType(type) == Role.ITEM);
    return first != null && first.id().equals(item.id())
        ? getOrdinals(list).byItem.get(item.id())
        : null;
  }

  /** As {@link ListColumns#locateMember}, for a node. Any other element is returned unchanged. */
  Markup locateMember(Markup element) {
    NodeView list =
        element.type().equals("member") ? tree.findNode(element.holder().parent()) : null;
    if (list == null || !list.attributes().containsKey("columns")) {
      return element;
    }
    Map<Id, Integer> ordinals = getOrdinals(list).byItem;
    int index = ordinals.getOrDefault(element.holder().id(), 0) - 1;
    return new Markup(
        element.type(),
        ListColumns.locateMember(element.attributes(), list.attributes(), index, ordinals.size()),
        element.holder(),
        element.isEmpty());
  }

  /** S1000D's alternatives of a step share one number. */
  static boolean holdsAlternatives(String type) {
    return type.endsWith("StepAlts") || type.equals("isolationProcedureEndAlts");
  }

  private static boolean isStep(NodeView item) {
    String type = item.type();
    return type.endsWith("step") || type.endsWith("Step") || type.equals("isolationProcedureEnd");
  }

  /** Returns the list or step within which {@code node} counts, or null if it has no number. */
  private @Nullable NodeView findList(NodeView node) {
    NodeView parent = Role.fromType(node.type()) == Role.ITEM ? tree.findNode(node.parent()) : null;
    if (parent == null) {
      return null;
    }
    Role role = Role.fromType(parent.type());
    return holdsSubsteps(parent) || holdsAlternatives(parent.type())
        ? tree.findNode(parent.parent())
        : role == Role.STEPS || role == Role.ITEM ? parent : null;
  }

  /** Returns whether the steps in {@code node} count with those directly in its parent. */
  private boolean holdsSubsteps(NodeView node) {
    boolean isGroup =
        node.type().equals("substeps")
            || (node.type().equals("procedure")
                && tree.getOrigin(node).vocabulary() == Vocabulary.S1000D);
    return isGroup && node.parent() != null && isStep(tree.getNode(node.parent()));
  }

  private Ordinals getOrdinals(NodeView list) {
    Deque<NodeView> lists = new ArrayDeque<>();
    Ordinals ordinals = new Ordinals(Map.of(), 1);
    for (NodeView step = list; step != null; step = findContinuedList(step)) {
      Ordinals known = ordinalsByList.get(step.id());
      if (known != null) {
        ordinals = known;
        break;
      }
      lists.push(step);
    }
    for (NodeView step : lists) {
      ordinals = countItems(step, parseNumber(step, "startingnumber", ordinals.next));
      ordinalsByList.put(step.id(), ordinals);
    }
    return ordinals;
  }

  List<Id> listContinuedItems(NodeView group) {
    List<Id> items = holdsSubsteps(group) ? listItems(group) : List.of();
    return items.isEmpty()
            || items.contains(
                listItems(tree.getNode(Objects.requireNonNull(group.parent()))).getLast())
        ? List.of()
        : items;
  }

  private List<Id> listItems(NodeView list) {
    List<Id> items = new ArrayList<>();
    tree.walkTypes(
        list.id(),
        (id, type) -> {
          Role role = Role.fromType(type);
          if (role == Role.ITEM || holdsAlternatives(type)) {
            items.add(id);
          }
          return role == Role.STEPS && holdsSubsteps(tree.getNode(id));
        });
    return items;
  }

  private Ordinals countItems(NodeView list, int start) {
    Map<Id, Integer> ordinals = new HashMap<>();
    int next = start;
    for (Id item : listItems(list)) {
      next =
          list.type().equals("orderedlist")
              ? parseNumber(tree.getNode(item), "override", next)
              : next;
      ordinals.put(item, next);
      next += tree.isDita(list) ? itemCounter.applyAsInt(tree.getNode(item)) : 1;
    }
    return new Ordinals(ordinals, next);
  }

  /**
   * Returns the nearest earlier list of its type, within its chapter, that {@code list} continues.
   */
  private @Nullable NodeView findContinuedList(NodeView list) {
    if (!"continues".equals(list.attributes().get("continuation"))) {
      return null;
    }
    List<Id> path = tree.listPath(list).reversed().stream().map(NodeView::id).toList();
    for (Id ancestor : path.subList(1, path.size())) {
      Id previous = null;
      for (Id other : listOutermostLists(ancestor)) {
        if (path.contains(other)) {
          break;
        }
        previous = tree.getNode(other).type().equals(list.type()) ? other : previous;
      }
      if (previous != null || tree.getType(ancestor).equals("chapter")) {
        return tree.findNode(previous);
      }
    }
    return null;
  }

  private List<Id> listOutermostLists(Id ancestor) {
    return listsByAncestor.computeIfAbsent(
        ancestor,
        _ -> {
          List<Id> lists = new ArrayList<>();
          tree.walkTypes(
              ancestor, (id, type) -> Role.fromType(type) != Role.STEPS || !lists.add(id));
          return lists;
        });
  }

  private static int parseNumber(NodeView node, String attribute, int defaultValue) {
    String value = node.attributes().get(attribute);
    return value != null && value.strip().matches("-?[0-9]{1,8}")
        ? Integer.parseInt(value.strip())
        : defaultValue;
  }
}
