package keel.peer.people;

import java.util.List;
import java.util.Set;

/** A person under {@code grants}, which no valid grant replaces. Several are concurrent. */
public record Person(String id, String name, Set<Role> roles, List<Statement> grants) {}
