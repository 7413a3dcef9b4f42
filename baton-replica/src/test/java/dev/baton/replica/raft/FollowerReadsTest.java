package dev.baton.replica.raft;

import static dev.baton.replica.raft.FollowerReads.attachTerm;
import static dev.baton.replica.raft.FollowerReads.confirmsTerm;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexRequest;
import org.junit.jupiter.api.Test;

class FollowerReadsTest {
  private static final ReadIndexRequest REQUEST =
      ReadIndexRequest.newBuilder().setGroupId("shard").setServerId("b:0").build();

  @Test
  void confirmsOnlyALeaderWhoseTermTheSenderHasNotPassed() {
    assertThat(confirmsTerm(attachTerm(REQUEST, 7), 7)).isTrue();
    assertThat(confirmsTerm(attachTerm(REQUEST, 8), 7)).isFalse();
    assertThat(confirmsTerm(REQUEST, 7)).isFalse();
  }

  @Test
  void judgesAForwardedRequestByItsLastSender() {
    assertThat(confirmsTerm(attachTerm(attachTerm(REQUEST, 7), 8), 7)).isFalse();
  }
}
