package keel.replication;

import java.util.Arrays;
import keel.core.ByteReader;
import keel.core.MalformedDataException;
import keel.replication.Connection.State;

/**
 * Decodes received frames and passes each message to the part that handles it. A malformed message
 * closes its link. Owned by the scheduler's thread.
 */
final class MessageDispatcher {
  /** Handles the messages that open, keep and close links. */
  interface OverlayHandler {
    void handleMessage(Connection connection, MessageType type, ByteReader reader);
  }

  private final Context context;
  private final Merger merger;
  private final ReadThrottle throttle;
  private final CheckpointServer checkpointServer;
  private final CheckpointClient checkpointClient;
  private final HistoryTransfer history;
  private final EphemeralBroadcast ephemeral;
  private final OverlayHandler overlayHandler;
  private final ExchangeGate exchangeGate;
  private final UploadGate uploadGate;

  MessageDispatcher(
      Context context,
      Merger merger,
      ReadThrottle throttle,
      CheckpointServer checkpointServer,
      CheckpointClient checkpointClient,
      HistoryTransfer history,
      EphemeralBroadcast ephemeral,
      UploadGate uploadGate,
      OverlayHandler overlayHandler) {
    this.context = context;
    this.merger = merger;
    this.throttle = throttle;
    this.checkpointServer = checkpointServer;
    this.checkpointClient = checkpointClient;
    this.history = history;
    this.ephemeral = ephemeral;
    this.uploadGate = uploadGate;
    this.overlayHandler = overlayHandler;
    this.exchangeGate = new ExchangeGate(context, merger, this::startExchange);
  }

  /** Starts the version exchange with a new neighbour, now or later. */
  void addNeighbor(Connection connection) {
    exchangeGate.addNeighbor(connection);
  }

  /** Asks for a neighbour's version, and answers its question if that has been waiting. */
  void startExchange(Connection connection) {
    uploadGate.startStream(connection);
    byte[] query = connection.deferredQuery;
    connection.deferredQuery = null;
    if (query != null) {
      handleFrame(connection, query);
    }
    connection.flush();
  }

  void handleFrame(Connection connection, byte[] frame) {
    try {
      byte[] message = connection.assembleMessage(frame);
      if (message != null) {
        handleMessage(connection, message);
      }
    } catch (MalformedDataException e) {
      connection.fail(String.valueOf(e.getMessage()));
    }
  }

  private void handleMessage(Connection connection, byte[] message) {
    ByteReader reader = new ByteReader(message);
    MessageType type = MessageType.parse(reader.readByte());
    if (type != MessageType.GOODBYE
        && connection.state
            != (type == MessageType.HELLO ? State.AWAITING_HELLO : State.ESTABLISHED)) {
      throw new MalformedDataException("unexpected " + type + " in state " + connection.state);
    }
    if (!type.isLiveTraffic()) {
      throttle.startBypass();
    }
    switch (type) {
      case HELLO, HEARTBEAT, GOODBYE, MEMBERS ->
          overlayHandler.handleMessage(connection, type, reader);
      case FRAGMENT -> throw new MalformedDataException("truncated or nested fragment");
      case QUERY -> {
        if (context.replica.hasManual() && !exchangeGate.isWaiting(connection)) {
          connection.send(VersionExchange.answerQuery(context.version, reader));
        } else {
          connection.deferredQuery = message;
        }
      }
      case SUMMARY -> connection.outbox.onSummary(reader);
      case EDITS -> merger.onEdits(requireManual(connection), message);
      case ANNOUNCE -> {
        merger.onAnnouncement(requireManual(connection), Batch.readAnnouncement(reader));
        return; // The round that follows writes all fetches at once.
      }
      case FETCH -> connection.outbox.onFetch(reader.readVarint());
      case BODY -> merger.onBody(connection, reader.readVarint(), readRest(reader, message));
      case ACKNOWLEDGE -> connection.outbox.onAcknowledge(reader.readVarint());
      case CHECKPOINT_ADVICE ->
          checkpointClient.onAdvice(connection, reader.readInt(1) == 1, reader.readVarint());
      case CHECKPOINT_INSTALLED -> connection.outbox.onCheckpointInstalled();
      case CHECKPOINT_REQUEST ->
          checkpointServer.onRequest(
              connection,
              reader.readVarint(),
              reader.readVarint(),
              reader.readInt(Integer.MAX_VALUE));
      case CHECKPOINT_OFFER ->
          checkpointClient.onOffer(
              connection,
              reader.readVarint(),
              reader.readVarint(),
              reader.readInt(Integer.MAX_VALUE),
              reader.readInt(Integer.MAX_VALUE));
      case CHECKPOINT_CHUNK ->
          checkpointClient.onChunk(connection, reader.readVarint(), readRest(reader, message));
      case CHECKPOINT_CREDIT -> checkpointServer.onCredit(connection, reader.readVarint());
      case CHECKPOINT_REFUSAL -> checkpointClient.onRefusal(connection, reader.readVarint());
      case CHECKPOINT_CLOSE -> checkpointServer.onClose(connection, reader.readVarint());
      case CHECKPOINT_WITNESSED -> checkpointClient.onWitnessed(connection, reader.readVarint());
      case WITNESS_REQUEST ->
          checkpointServer.witnesses.onRequest(
              connection, reader.readVarint(), Counters.readFrom(reader));
      case WITNESS_REPLY ->
          checkpointServer.witnesses.onConfirmation(connection, reader.readVarint());
      case HISTORY_REQUEST -> history.onRequest(connection, reader);
      case HISTORY_REPLY ->
          history.onReply(
              connection, reader.readInt(EditCodec.MAX_PAYLOAD_BYTES), readRest(reader, message));
      case EPHEMERAL -> ephemeral.onMessage(connection, reader, message);
    }
    connection.flush();
  }

  private static byte[] readRest(ByteReader reader, byte[] message) {
    return Arrays.copyOfRange(message, reader.getPosition(), message.length);
  }

  private Connection requireManual(Connection connection) {
    if (!context.replica.hasManual()) {
      throw new MalformedDataException("edits arrived before this peer has joined");
    }
    return connection;
  }
}
