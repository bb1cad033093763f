package keel.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import keel.core.history.Releases;
import keel.peer.http.JsonFields;

/** Sends the requests for people and sign-in to the running peer of {@code dataDirectory}. */
record PeopleClient(Path dataDirectory) {
  JsonValues listPeople() throws IOException {
    return readReply("/people");
  }

  /** Returns whether KEEL_TOKEN is that of a person. */
  boolean isSignedIn() throws IOException {
    return findSignedInName().isPresent();
  }

  Optional<String> findSignedInName() throws IOException {
    JsonValues reply = System.getenv("KEEL_TOKEN") == null ? null : readReply("/sign-in");
    return reply != null && reply.hasValue("/person/name")
        ? Optional.of(reply.getText("/person/name"))
        : Optional.empty();
  }

  private JsonValues readReply(String path) throws IOException {
    List<JsonValues> replies = new ArrayList<>();
    PeerQuery.queryRunningPeer(dataDirectory, path, body -> replies.add(new JsonValues(body)));
    return replies.getFirst();
  }

  JsonValues postRequest(String path, JsonFields fields) throws IOException {
    List<JsonValues> replies = new ArrayList<>();
    PeerQuery.postRequest(
        dataDirectory,
        path,
        JsonFields.encodeObject(fields),
        body -> replies.add(new JsonValues(body)));
    return replies.getFirst();
  }

  /** Returns the id of the only person whose id or name is {@code reference}. */
  String findPersonId(String reference) throws IOException {
    JsonValues people = listPeople();
    List<String> ids =
        people.listElements("/items", "id").stream()
            .filter(
                each ->
                    people.getText(each + "/id").equals(reference)
                        || Releases.matchesName(people.getText(each + "/name"), reference))
            .map(each -> people.getText(each + "/id"))
            .toList();
    if (ids.size() != 1) {
      throw new IOException(
          "%d people have the name or id \"%s\", expected 1; see `keel people list`"
              .formatted(ids.size(), reference));
    }
    return ids.getFirst();
  }
}
