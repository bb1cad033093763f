package keel.peer.api.edit;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import keel.core.Id;
import keel.core.Operation;
import keel.formats.json.JsonReader;
import keel.peer.api.context.RequestBody;
import keel.peer.http.HttpException;
import keel.peer.http.MemoryLimits;

/** The body of {@code POST /edits}. */
public record EditRequest(String author, List<Operation> operations) {
  static final int MAX_OPERATION_COUNT = 100_000;

  /** Parses {@code body} on any thread; {@code rootId} replaces the alias {@code root}. */
  public static EditRequest parse(InputStream body, Id rootId) throws IOException {
    try (JsonReader reader = new JsonReader(body, MemoryLimits.MAX_JSON_VALUE_COUNT)) {
      reader.nextDocument();
      reader.expectObject();
      String author = "";
      List<Operation> operations = null;
      Operation.Base base = null;
      for (String name = reader.nextField(); name != null; name = reader.nextField()) {
        switch (name) {
          case "author" -> author = RequestBody.readAuthor(reader);
          case "operations" -> operations = readOperations(reader, rootId);
          case "base" -> base = BaseJson.readBase(reader);
          default -> throw reader.createUnknownFieldError("author, operations, base");
        }
      }
      EditRequest request = new EditRequest(author, reader.requireField("operations", operations));
      reader.expectEnd();
      if (base != null) {
        request.operations.add(base);
      }
      return request;
    }
  }

  /** Returns {@code author}, which is not from a JSON body, unless it is too long. */
  static String checkAuthor(String author) {
    if (author.length() > RequestBody.MAX_AUTHOR_LENGTH) {
      throw HttpException.createBadRequest(
          "author has length "
              + author.length()
              + ", expected at most "
              + RequestBody.MAX_AUTHOR_LENGTH);
    }
    return author;
  }

  private static List<Operation> readOperations(JsonReader reader, Id rootId) throws IOException {
    reader.expectArray();
    List<Operation> operations = new ArrayList<>();
    while (reader.nextElement()) {
      if (operations.size() == MAX_OPERATION_COUNT) {
        throw HttpException.createTooLarge(
            "the edit exceeds the limit of " + MAX_OPERATION_COUNT + " operations");
      }
      operations.add(OperationParser.parseOperation(reader, rootId));
    }
    if (operations.isEmpty()) {
      throw reader.createError("is empty, expected at least one operation");
    }
    return operations;
  }
}
