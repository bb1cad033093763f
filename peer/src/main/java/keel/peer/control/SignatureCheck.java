package keel.peer.control;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import keel.core.Id;
import keel.core.view.Annotations;
import keel.core.view.StateView;
import keel.peer.people.People;
import keel.peer.people.Statement;

/** Verifies every signature that one state holds. */
public final class SignatureCheck {
  private SignatureCheck() {}

  /**
   * Returns a message for each statement or decision that is not authentic. One that a concurrent
   * demotion has made invalid is no damage.
   */
  public static List<String> listProblems(UUID manualId, StateView state) {
    People people = new People(manualId).withState(state);
    List<String> problems = new ArrayList<>();
    for (Statement statement : people.listStatements(_ -> true)) {
      if (!people.isAuthentic(statement)) {
        problems.add(
            "statement " + statement.id() + " has no authorized signature, so it has no effect");
      }
    }
    Annotations annotations = new Annotations(state);
    for (Id node : annotations.listAnnotatedNodes()) {
      for (Annotations.Annotation annotation : annotations.listAnnotations(node)) {
        Decision decision = Decision.decodeAnnotation(node, annotation);
        if (decision == null
            ? annotation.content().startsWith(Fields.joinFields(Decision.KIND))
            : !people.isAuthentic(decision.statement())) {
          problems.add(
              "decision %s about section %s has no authorized signature, so it has no effect"
                  .formatted(annotation.id(), node));
        }
      }
    }
    return problems;
  }
}
