package keel.peer.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.CharConversionException;
import java.lang.System.Logger.Level;
import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;
import keel.core.ArchiveUnavailableException;
import keel.core.InvalidOperationException;
import keel.formats.json.Json;
import keel.formats.json.JsonReader;
import keel.peer.access.AccessException;
import keel.storage.StorageException;

/** An error reply: a status, a machine-readable code and a message. */
public final class HttpException extends RuntimeException {
  /** The code of a request that needs the memory area before a join has fetched it. */
  public static final String ARCHIVE_UNAVAILABLE = "archive_unavailable";

  private final HttpResponseStatus status;
  private final String code;

  public HttpException(HttpResponseStatus status, String code, String message) {
    super(message, null, false, false);
    this.status = status;
    this.code = code;
  }

  public static HttpException createBadRequest(String message) {
    return new HttpException(HttpResponseStatus.BAD_REQUEST, "bad_request", message);
  }

  public static HttpException createUnchanged(String message) {
    return new HttpException(HttpResponseStatus.CONFLICT, "unchanged", message);
  }

  public static HttpException createTooLarge(String message) {
    return new HttpException(HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE, "too_large", message);
  }

  public static HttpException createBusy(String message) {
    return new HttpException(HttpResponseStatus.SERVICE_UNAVAILABLE, "busy", message);
  }

  /** Returns the reply for {@code error}, and logs an error that no client can have caused. */
  static HttpException translateError(Throwable error) {
    return switch (error) {
      case HttpException e -> e;
      case InvalidOperationException e ->
          new HttpException(
              mapStatus(e.getCode()),
              Json.getPublicName(e.getCode()),
              String.valueOf(e.getMessage()));
      case ArchiveUnavailableException _ ->
          new HttpException(
              HttpResponseStatus.SERVICE_UNAVAILABLE,
              ARCHIVE_UNAVAILABLE,
              "this peer has not finished fetching the memory area; retry later");
      case StorageException e ->
          new HttpException(
              mapStatus(e.getCode()),
              Json.getPublicName(e.getCode()),
              String.valueOf(e.getMessage()));
      case AccessException e ->
          new HttpException(
              HttpResponseStatus.CONFLICT, "access_refused", String.valueOf(e.getMessage()));
      case CompletionException e when e.getCause() != null -> translateError(e.getCause());
      case StreamConstraintsException e -> createTooLarge(JsonReader.describeError(e));
      case JsonProcessingException e ->
          createBadRequest("invalid request body: " + JsonReader.describeError(e));
      case CharConversionException e ->
          createBadRequest("invalid character encoding of the request body: " + e.getMessage());
      case RejectedExecutionException _ ->
          createBusy("too many long requests are in progress; retry later");
      default -> {
        System.getLogger("keel.http").log(Level.ERROR, "a request failed", error);
        yield new HttpException(
            HttpResponseStatus.INTERNAL_SERVER_ERROR, "internal_error", error.toString());
      }
    };
  }

  HttpResponseStatus getStatus() {
    return status;
  }

  String getCode() {
    return code;
  }

  private static HttpResponseStatus mapStatus(InvalidOperationException.Code code) {
    return switch (code) {
      case UNKNOWN_NODE, UNKNOWN_CONFLICT, UNKNOWN_EDIT, UNKNOWN_RELEASE ->
          HttpResponseStatus.NOT_FOUND;
      case CYCLE, NOT_LIVE, STALE_REVISION, RELEASE_EXISTS, AMBIGUOUS_RELEASE ->
          HttpResponseStatus.CONFLICT;
      case SHARED_ROWS, BAD_RANGE, BAD_REQUEST -> HttpResponseStatus.BAD_REQUEST;
    };
  }

  private static HttpResponseStatus mapStatus(StorageException.Code code) {
    return switch (code) {
      case DISK_FULL -> HttpResponseStatus.INSUFFICIENT_STORAGE;
      // Damage starts a repair, and the editor discards a save unless its status asks for a retry.
      case HISTORY_UNAVAILABLE, BLOB_UNAVAILABLE, CLOSED, CORRUPT ->
          HttpResponseStatus.SERVICE_UNAVAILABLE;
      default -> HttpResponseStatus.INTERNAL_SERVER_ERROR;
    };
  }
}
