package dev.baton.replica.rpc;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowResponse;
import com.google.protobuf.Empty;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import dev.baton.replica.format.CheckpointManifest;
import dev.baton.replica.format.CloseCheckpointRequest;
import dev.baton.replica.format.OpenCheckpointRequest;
import dev.baton.replica.format.PositionRequest;
import dev.baton.replica.format.PositionResponse;
import dev.baton.replica.format.ReadChunkRequest;
import dev.baton.replica.format.ReadChunkResponse;
import dev.baton.replica.format.ReadHistoryRequest;
import dev.baton.replica.format.ReadHistoryResponse;
import dev.baton.replica.format.ReadLogRequest;
import dev.baton.replica.format.ReadLogResponse;

/** A request type of the journal, with its service ID in the {@link PeerTransport}. */
public record RpcMethod<Q extends Message, R extends Message>(
    int serviceId, Parser<Q> requestParser, Parser<R> responseParser) {
  public static final RpcMethod<AppendEntriesRequest, AppendEntriesResponse> APPEND_ENTRIES =
      new RpcMethod<>(0, AppendEntriesRequest.parser(), AppendEntriesResponse.parser());
  public static final RpcMethod<RequestVoteRequest, RequestVoteResponse> REQUEST_VOTE =
      new RpcMethod<>(1, RequestVoteRequest.parser(), RequestVoteResponse.parser());
  public static final RpcMethod<TimeoutNowRequest, TimeoutNowResponse> TIMEOUT_NOW =
      new RpcMethod<>(2, TimeoutNowRequest.parser(), TimeoutNowResponse.parser());
  public static final RpcMethod<ReadIndexRequest, ReadIndexResponse> READ_INDEX =
      new RpcMethod<>(3, ReadIndexRequest.parser(), ReadIndexResponse.parser());
  public static final RpcMethod<InstallSnapshotRequest, InstallSnapshotResponse> INSTALL_SNAPSHOT =
      new RpcMethod<>(4, InstallSnapshotRequest.parser(), InstallSnapshotResponse.parser());
  public static final RpcMethod<PositionRequest, PositionResponse> GET_POSITION =
      new RpcMethod<>(5, PositionRequest.parser(), PositionResponse.parser());
  public static final RpcMethod<ReadLogRequest, ReadLogResponse> READ_LOG =
      new RpcMethod<>(6, ReadLogRequest.parser(), ReadLogResponse.parser());
  public static final RpcMethod<OpenCheckpointRequest, CheckpointManifest> OPEN_CHECKPOINT =
      new RpcMethod<>(7, OpenCheckpointRequest.parser(), CheckpointManifest.parser());
  public static final RpcMethod<ReadChunkRequest, ReadChunkResponse> READ_CHUNK =
      new RpcMethod<>(8, ReadChunkRequest.parser(), ReadChunkResponse.parser());
  public static final RpcMethod<CloseCheckpointRequest, Empty> CLOSE_CHECKPOINT =
      new RpcMethod<>(9, CloseCheckpointRequest.parser(), Empty.parser());

  public static final RpcMethod<ReadHistoryRequest, ReadHistoryResponse> READ_HISTORY =
      new RpcMethod<>(10, ReadHistoryRequest.parser(), ReadHistoryResponse.parser());

  static final int METHOD_COUNT = 11;
}
