package dev.baton.replica.raft;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.EnumOutter.ReadOnlyType;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexResponse;
import com.alipay.sofa.jraft.rpc.RpcResponseClosureAdapter;
import com.google.protobuf.UnknownFieldSet;
import dev.baton.replica.format.ReaderStatus;
import dev.baton.transport.PeerMessages;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/**
 * Answers followers' ReadIndex requests, without a round of heartbeats if the request itself
 * confirms the leadership. See journal/status-reads.md.
 *
 * <p>Invariant: the follower reads its term after the read has begun. If that is not above the
 * leader's term, two of the three voters had then voted in no later term.
 */
record FollowerReads(ReplicaContext context, NodeImpl node, TransportRpcClient rpcClient) {

  /** Replaces any earlier term, because a follower also forwards other followers' requests. */
  static ReadIndexRequest attachTerm(ReadIndexRequest request, long senderTerm) {
    UnknownFieldSet.Field field = UnknownFieldSet.Field.newBuilder().addVarint(senderTerm).build();
    return request.toBuilder()
        .setUnknownFields(
            UnknownFieldSet.newBuilder().addField(ReaderStatus.TERM_FIELD_NUMBER, field).build())
        .build();
  }

  /** Returns whether the sender of {@code request} had not gone beyond {@code leaderTerm}. */
  static boolean confirmsTerm(ReadIndexRequest request, long leaderTerm) {
    ReaderStatus status =
        PeerMessages.parseMessage(ReaderStatus.parser(), request.getUnknownFields().toByteString());
    return status.hasTerm() && status.getTerm() <= leaderTerm;
  }

  CompletableFuture<ReadIndexResponse> handleRequest(String senderName, ReadIndexRequest request) {
    var future = new CompletableFuture<ReadIndexResponse>();
    var done =
        new RpcResponseClosureAdapter<ReadIndexResponse>() {
          @Override
          public void run(Status status) {
            if (status.isOk()) {
              future.complete(getResponse());
            } else {
              future.completeExceptionally(new IOException(status.getErrorMsg()));
            }
          }
        };
    boolean isConfirmed =
        confirmsTerm(request, context.log().getTerm()) && context.formsMajorityWith(senderName);
    // The library's lease mode only omits its heartbeats here. No clock is trusted.
    ReadOnlyType mode =
        isConfirmed ? ReadOnlyType.READ_ONLY_LEASE_BASED : ReadOnlyType.READ_ONLY_SAFE;
    Thread.startVirtualThread(
        () -> {
          node.handleReadIndexRequest(request.toBuilder().setReadOnlyOptions(mode).build(), done);
          if (isConfirmed) {
            rpcClient.sendCommitIndex(senderName);
          }
        });
    return future;
  }
}
