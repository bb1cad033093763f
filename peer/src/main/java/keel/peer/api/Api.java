package keel.peer.api;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpMethod.PUT;

import java.nio.file.Path;
import java.util.function.UnaryOperator;
import keel.peer.api.admin.DeviceResource;
import keel.peer.api.admin.ExchangeFileResource;
import keel.peer.api.admin.HolderResource;
import keel.peer.api.admin.InvitationResource;
import keel.peer.api.admin.MetricsResource;
import keel.peer.api.admin.NetworkResource;
import keel.peer.api.admin.StatusResource;
import keel.peer.api.context.ApiContext;
import keel.peer.api.context.CheckedStates;
import keel.peer.api.context.EditRouter;
import keel.peer.api.control.ControlApi;
import keel.peer.api.edit.BlobResource;
import keel.peer.api.edit.EditSubmissionResource;
import keel.peer.api.edit.EditVisibilityResource;
import keel.peer.api.edit.FileImportResource;
import keel.peer.api.edit.ImportResource;
import keel.peer.api.edit.TableEditResource;
import keel.peer.api.editor.EditorApi;
import keel.peer.api.people.PeopleApi;
import keel.peer.api.presentation.PresentationQueries;
import keel.peer.api.read.AnchorResource;
import keel.peer.api.read.ExportResource;
import keel.peer.api.read.NodeResource;
import keel.peer.api.read.PageResource;
import keel.peer.api.recovery.MemoryAreaRetry;
import keel.peer.api.recovery.RecoveryResource;
import keel.peer.api.release.ReleaseApi;
import keel.peer.api.review.ReviewApi;
import keel.peer.http.Handler;
import keel.peer.http.Router;
import keel.peer.people.Role;
import keel.storage.directory.DataDirectory;

/** The table of routes. */
public final class Api {
  private Api() {}

  /** Creates the resources; call it on the event loop. */
  public static Router createRouter(ApiContext context, Path dataDirectory) {
    Router router = new Router();
    UnaryOperator<Handler> withRetry = handler -> new MemoryAreaRetry(context.replica(), handler);
    EditRouter editRouter = new EditRouter(router, context);
    EditSubmissionResource submissions = new EditSubmissionResource(context);
    editRouter.addRoute(
        "/edits", Role.AUTHOR, withRetry.apply(submissions), submissions::repeatReply);
    EditVisibilityResource visibility = new EditVisibilityResource(context.replica());
    router.addRoute(GET, "/edits/{id}", visibility::awaitEdit);
    router.addRoute(POST, "/edits/missing", visibility::listMissingEdits);
    router.addRoute(GET, "/nodes/{id}", withRetry.apply(new NodeResource(context)));
    router.addRoute(GET, "/events", context.events());
    ExportResource exports = new ExportResource(context);
    router.addRoute(GET, "/export", withRetry.apply(exports::sendExport));
    router.addRoute(GET, "/export/digest", withRetry.apply(exports::sendDigest));
    ImportResource imports = new ImportResource(context, dataDirectory);
    editRouter.addRoute("/import", Role.AUTHOR, withRetry.apply(imports), imports::sendReceipt);
    FileImportResource fileImports = new FileImportResource(context, imports);
    editRouter.addRoute(
        "/import/file", Role.AUTHOR, withRetry.apply(fileImports), fileImports::repeatReply);
    router.addRoute(GET, "/import", withRetry.apply(imports::checkTarget));
    router.addRoute(GET, "/status", new StatusResource(context, dataDirectory));
    RecoveryResource recovery = new RecoveryResource(context, submissions);
    router.addRoute(GET, "/memory", withRetry.apply(recovery::listMemoryArea));
    router.addRoute(GET, "/nodes/{id}/history", withRetry.apply(recovery::listVersions));
    editRouter.addRoute(
        "/nodes/{id}/revert",
        Role.AUTHOR,
        withRetry.apply(recovery::revertNode),
        (exchange, first) -> submissions.sendReceipt(exchange, first, /* listsSkipped= */ false));

    PresentationQueries queries = new PresentationQueries(context);
    router.addRoute(GET, "/pages/{id}", withRetry.apply(new PageResource(context, queries)));
    editRouter.addRoute(
        "/tables/{id}/edits",
        Role.AUTHOR,
        new TableEditResource(context),
        TableEditResource::sendReceipt);
    BlobResource blobs = new BlobResource(context);
    router.addRoute(POST, "/blobs", blobs::storeBlob);
    router.addRoute(GET, "/blobs/{id}", blobs::sendBlob);
    router.addRoute(GET, "/anchors", new AnchorResource(queries));
    router.addRoute(PUT, "/network", new NetworkResource(context.network()));
    router.addRoute(GET, "/invitation", new InvitationResource(context));
    router.addPublicRoute(GET, Router.METRICS_PATH, new MetricsResource(context));
    DeviceResource devices = new DeviceResource(context.network());
    router.addRoute(GET, "/edits/{id}/holders", new HolderResource(context));
    router.addRoute(GET, "/devices", devices::listDevices);
    router.addRoute(POST, "/revocations", devices::revokeDevices);
    ExchangeFileResource files = new ExchangeFileResource(context, dataDirectory);
    router.addRoute(POST, "/exchange/exports", files::startExport);
    router.addRoute(GET, "/exchange/exports/{id}", files::sendPart);
    router.addRoute(POST, "/exchange/segments", files::storeSegments);
    router.addRoute(POST, "/exchange/imports", files::startImport);
    router.addRoute(GET, "/exchange/jobs/{id}", files::sendJob);
    ReviewApi.addRoutes(router, editRouter, context, queries, new DataDirectory(dataDirectory));
    CheckedStates checkedStates = new CheckedStates(context.network());
    ReleaseApi.addRoutes(
        router, editRouter, context, queries, checkedStates, new DataDirectory(dataDirectory));
    PeopleApi.addRoutes(router, editRouter, context, new DataDirectory(dataDirectory));
    ControlApi.addRoutes(
        router, editRouter, context, queries, checkedStates, new DataDirectory(dataDirectory));
    EditorApi.addRoutes(router, editRouter, context, queries);
    return router;
  }
}
