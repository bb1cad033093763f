package keel.peer.api.edit;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.DataInputStream;
import keel.core.Blob;
import keel.formats.json.JsonReader;
import keel.formats.picture.PictureType;
import keel.peer.api.context.ApiContext;
import keel.peer.http.Exchange;
import keel.peer.http.HttpException;
import keel.peer.people.Role;
import keel.storage.StorageException;
import org.jspecify.annotations.Nullable;

/** {@code POST /blobs} and {@code GET /blobs/{id}}. */
public final class BlobResource {
  /** An SVG that is opened as a document runs no script, loads nothing and has no origin. */
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; img-src data:; style-src 'unsafe-inline'; sandbox";

  private final ApiContext context;

  public BlobResource(ApiContext context) {
    this.context = context;
  }

  public void storeBlob(Exchange exchange) {
    if (context.authorizer().getPeople().hasGrants()) {
      context.authorizer().requireRole(exchange, Role.AUTHOR);
    }
    exchange.runStepOn(
        context.requestWorker(),
        _ -> {
          byte[] content = new byte[exchange.getBodySize()];
          new DataInputStream(exchange.openBody()).readFully(content);
          Blob blob =
              Blob.fromContent(
                  selectType(content, exchange.getHeader("content-type")).getMediaType(), content);
          exchange.sendJsonWhenDone(
              context.blobs().storeBlob(blob),
              _ -> json -> json.writeStringField("sha256", blob.sha256()));
        });
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Each outcome becomes the reply.
  public void sendBlob(Exchange exchange) {
    String hash = exchange.getPathParameter();
    if (!Blob.isHash(hash)) {
      throw HttpException.createBadRequest(
          "the hash is "
              + JsonReader.quoteValue(hash)
              + ", expected 64 lower-case hexadecimal digits");
    }
    context
        .blobs()
        .findBlob(hash)
        .thenApply(
            blob ->
                blob.orElseThrow(
                    () ->
                        new StorageException(
                            StorageException.Code.BLOB_UNAVAILABLE,
                            "the picture "
                                + hash
                                + " has not reached this peer, and no reachable peer has supplied it; retry later")))
        .whenComplete(
            (blob, failure) -> {
              if (failure != null) {
                exchange.sendError(failure);
              } else {
                exchange.setReplyHeader("content-security-policy", CONTENT_SECURITY_POLICY);
                exchange.sendContent(HttpResponseStatus.OK, blob.mediaType(), blob.bytes());
              }
            });
  }

  /** A known signature overrides the header, since a file often has the wrong extension. */
  private static PictureType selectType(byte[] content, @Nullable String header) {
    if (content.length == 0) {
      throw HttpException.createBadRequest("the request body is empty, expected a picture");
    }
    PictureType type = PictureType.detectType(content);
    if (type == null && header != null) {
      type = PictureType.parseMediaType(header);
    }
    if (type == null) {
      throw new HttpException(
          HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE,
          "unsupported_type",
          "the Content-Type is "
              + (header == null ? "missing" : JsonReader.quoteValue(header))
              + ", "
              + PictureType.EXPECTED_TYPES);
    }
    return type;
  }
}
