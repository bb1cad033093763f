package keel.peer.api.context;

import java.util.concurrent.Executor;
import keel.peer.api.events.EventStream;
import keel.peer.api.metrics.EditMetrics;
import keel.peer.blob.BlobService;
import keel.peer.past.PastStates;
import keel.storage.Replica;

/**
 * What the resources work with. Its objects belong to the event loop.
 *
 * @param requestWorker runs steps that take long but never wait for a client; may reject a task
 * @param streamWorker runs streamed replies, which wait for slow clients; may reject a task
 */
public record ApiContext(
    Replica replica,
    NetworkControl network,
    Authorizer authorizer,
    BlobService blobs,
    PastStates pastStates,
    EventStream events,
    EditMetrics editMetrics,
    Executor requestWorker,
    Executor streamWorker) {}
