package dev.baton.replica.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.google.protobuf.UnknownFieldSet;
import dev.baton.replica.format.FollowerStatus;
import dev.baton.transport.PeerMessages;

/** Carries a {@link FollowerStatus} in the unknown fields of the library's response. */
final class FollowerStatuses {
  private FollowerStatuses() {}

  static AppendEntriesResponse attachStatus(AppendEntriesResponse response, FollowerStatus status) {
    return status.getSerializedSize() == 0
        ? response
        : PeerMessages.parseMessage(
            AppendEntriesResponse.parser(), response.toByteString().concat(status.toByteString()));
  }

  static FollowerStatus readStatus(AppendEntriesResponse response) {
    UnknownFieldSet fields = response.getUnknownFields();
    return fields.getSerializedSize() == 0
        ? FollowerStatus.getDefaultInstance()
        : PeerMessages.parseMessage(FollowerStatus.parser(), fields.toByteString());
  }
}
