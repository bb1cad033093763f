package keel.core.scenario;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import keel.core.text.Words;

/** Creates valid structural operations below {@code root}, whose words have two letters. */
record RandomTreeEdits(Peer peer, Id root, Random random) {
  enum Kind {
    INSERT,
    DELETE,
    MOVE,
    SPLIT,
    SPLIT_TEXT,
    JOIN
  }

  /** An insert has the text {@code word}. So does the one that replaces an impossible kind. */
  Operation createOperation(Kind kind, String word) {
    NodeContent content = NodeContent.of("para", "", word + " ");
    List<NodeView> nodes = listSubtree(root);
    for (int attempt = 0; attempt < 50 && nodes.size() > 1; attempt++) {
      NodeView node = nodes.get(1 + random.nextInt(nodes.size() - 1));
      NodeView parent = nodes.get(random.nextInt(nodes.size()));
      Position position = choosePosition(parent.id(), node.id());
      List<Id> children = peer.document.getChildren(node.id());
      List<Id> siblings = peer.document.getChildren(node.parent());
      int index = siblings.indexOf(node.id());
      Id previous = index == 0 ? node.parent() : siblings.get(index - 1);
      Operation operation =
          switch (kind) {
            case INSERT -> new Operation.Insert(parent.id(), position, content);
            case DELETE -> new Operation.Delete(node.id());
            case MOVE ->
                listSubtree(node.id()).contains(parent)
                    ? null
                    : new Operation.Move(node.id(), parent.id(), position);
            case SPLIT ->
                children.size() < 2 || !node.text().isEmpty()
                    ? null
                    : new Operation.Split(node.id(), children.get(1), "N");
            case SPLIT_TEXT ->
                node.text().indexOf(' ') + 1 >= node.text().length()
                    ? null
                    : new Operation.SplitText(node.id(), node.text().indexOf(' ') + 1, null);
            case JOIN ->
                node.text().isEmpty() || peer.document.getNode(previous).text().isEmpty()
                    ? null
                    : new Operation.JoinText(node.id(), previous);
          };
      if (operation != null) {
        return operation;
      }
    }
    return new Operation.Insert(root, Position.LAST, content);
  }

  List<String> listWords() {
    return listSubtree(root).stream().flatMap(node -> Words.split(node.text()).stream()).toList();
  }

  List<NodeView> listSubtree(Id id) {
    List<NodeView> nodes = new ArrayList<>();
    peer.document.walkSubtree(id, (node, _) -> nodes.add(node));
    return nodes;
  }

  private Position choosePosition(Id parent, Id excluded) {
    List<Id> children = new ArrayList<>(peer.document.getChildren(parent));
    children.remove(excluded);
    int index = random.nextInt(children.size() + 2);
    if (index == 0) {
      return Position.FIRST;
    }
    return index > children.size() ? Position.LAST : new Position.After(children.get(index - 1));
  }
}
