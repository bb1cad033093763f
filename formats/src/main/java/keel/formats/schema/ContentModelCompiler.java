package keel.formats.schema;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Compiles a content model in DTD syntax, without white space, by Glushkov's construction and the
 * subset construction. Each name in the model is a position; position 0 is the end of the content.
 */
final class ContentModelCompiler {
  private static final int END = 0;

  /** The positions that can begin and end a part of the model. */
  private record Particle(BitSet first, BitSet last, boolean isOptional) {}

  private final String model;
  private final List<String> names = new ArrayList<>(List.of(""));
  private final List<BitSet> successors = new ArrayList<>(List.of(new BitSet()));
  private final Map<BitSet, ContentState> states = new HashMap<>();
  private int offset;

  private ContentModelCompiler(String model) {
    this.model = model;
  }

  /** Returns the initial state. */
  static ContentState compileModel(String model) {
    if (model.equals("EMPTY")) {
      return new ContentState(true);
    }
    ContentModelCompiler compiler = new ContentModelCompiler(model);
    Particle whole = compiler.parseParticle();
    whole.last.stream().forEach(position -> compiler.successors.get(position).set(END));
    whole.first.set(END, whole.isOptional);
    return compiler.getState(whole.first);
  }

  private ContentState getState(BitSet nextPositions) {
    ContentState known = states.get(nextPositions);
    if (known != null) {
      return known;
    }
    ContentState state = new ContentState(nextPositions.get(END));
    states.put(nextPositions, state);
    Map<String, BitSet> targets = new HashMap<>();
    for (int position : nextPositions.stream().filter(index -> index != END).toArray()) {
      targets.computeIfAbsent(names.get(position), _ -> new BitSet()).or(successors.get(position));
    }
    targets.forEach((name, positions) -> state.transitions.put(name, getState(positions)));
    return state;
  }

  private Particle parseParticle() {
    Particle particle = model.charAt(offset) == '(' ? parseGroup() : parseName();
    char suffix = offset < model.length() ? model.charAt(offset) : ' ';
    if ("?*+".indexOf(suffix) < 0) {
      return particle;
    }
    offset++;
    if (suffix != '?') {
      connect(particle, particle);
    }
    return new Particle(particle.first, particle.last, particle.isOptional || suffix != '+');
  }

  private Particle parseGroup() {
    offset++;
    Particle left = parseParticle();
    for (char operator = model.charAt(offset++);
        operator != ')';
        operator = model.charAt(offset++)) {
      Particle right = parseParticle();
      boolean isChoice = operator == '|';
      if (!isChoice) {
        connect(left, right);
      }
      if (isChoice || left.isOptional) {
        left.first.or(right.first);
      }
      if (isChoice || right.isOptional) {
        right.last.or(left.last);
      }
      left =
          new Particle(
              left.first,
              right.last,
              isChoice ? left.isOptional || right.isOptional : left.isOptional && right.isOptional);
    }
    return left;
  }

  private Particle parseName() {
    int start = offset;
    while (offset < model.length() && "(),|?*+".indexOf(model.charAt(offset)) < 0) {
      offset++;
    }
    BitSet position = new BitSet();
    position.set(names.size());
    names.add(model.substring(start, offset));
    successors.add(new BitSet());
    return new Particle(position, (BitSet) position.clone(), false);
  }

  private void connect(Particle left, Particle right) {
    left.last.stream().forEach(position -> successors.get(position).or(right.first));
  }
}
