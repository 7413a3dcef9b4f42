package dev.baton.replica.rpc;

import com.google.protobuf.Empty;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import dev.baton.replica.format.CheckpointManifest;
import dev.baton.replica.format.CloseCheckpointRequest;
import dev.baton.replica.format.OpenCheckpointRequest;
import dev.baton.replica.format.PositionResponse;
import dev.baton.replica.format.ReadArchiveRequest;
import dev.baton.replica.format.ReadArchiveResponse;
import dev.baton.replica.format.ReadChunkRequest;
import dev.baton.replica.format.ReadChunkResponse;
import dev.baton.replica.format.ReadHistoryRequest;
import dev.baton.replica.format.ReadHistoryResponse;

/** A request type of the journal, with its service ID in the {@link PeerTransport}. */
public record RpcMethod<Q extends Message, R extends Message>(
    int serviceId, Parser<Q> requestParser, Parser<R> responseParser) {
  public static final RpcMethod<Empty, PositionResponse> GET_POSITION =
      new RpcMethod<>(1, Empty.parser(), PositionResponse.parser());
  public static final RpcMethod<OpenCheckpointRequest, CheckpointManifest> OPEN_CHECKPOINT =
      new RpcMethod<>(2, OpenCheckpointRequest.parser(), CheckpointManifest.parser());
  public static final RpcMethod<ReadChunkRequest, ReadChunkResponse> READ_CHUNK =
      new RpcMethod<>(3, ReadChunkRequest.parser(), ReadChunkResponse.parser());
  public static final RpcMethod<CloseCheckpointRequest, Empty> CLOSE_CHECKPOINT =
      new RpcMethod<>(4, CloseCheckpointRequest.parser(), Empty.parser());

  public static final RpcMethod<ReadHistoryRequest, ReadHistoryResponse> READ_HISTORY =
      new RpcMethod<>(5, ReadHistoryRequest.parser(), ReadHistoryResponse.parser());
  public static final RpcMethod<ReadArchiveRequest, ReadArchiveResponse> READ_ARCHIVE =
      new RpcMethod<>(6, ReadArchiveRequest.parser(), ReadArchiveResponse.parser());

  // The envelopes of the Raft core have service ID 0.
  static final int FIRST_SERVICE_ID = 1;
  static final int LAST_SERVICE_ID = 6;
}
