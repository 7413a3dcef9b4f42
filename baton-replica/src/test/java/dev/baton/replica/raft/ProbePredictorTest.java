package dev.baton.replica.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import org.junit.jupiter.api.Test;

class ProbePredictorTest {
  private final ProbePredictor predictor = new ProbePredictor();

  @Test
  void resumesAtCommitIndexOncePerTerm() {
    AppendEntriesResponse rejection = predictor.predictResponse(createProbe(2, 110, 100));
    assertThat(rejection.getSuccess()).isFalse();
    assertThat(rejection.getLastLogIndex()).isEqualTo(100);

    assertThat(predictor.predictResponse(createProbe(2, 100, 100)).getSuccess()).isTrue();
    assertThat(predictor.predictResponse(createProbe(2, 100, 100))).isNull();
    assertThat(predictor.predictResponse(createProbe(3, 100, 100)).getSuccess()).isTrue();
  }

  @Test
  void sendsProbeWhenCommitIndexIsFarBehind() {
    assertThat(predictor.predictResponse(createProbe(2, 5000, 100))).isNull();
  }

  private static AppendEntriesRequest createProbe(
      long term, long previousIndex, long committedIndex) {
    return AppendEntriesRequest.newBuilder()
        .setTerm(term)
        .setPrevLogIndex(previousIndex)
        .setCommittedIndex(committedIndex)
        .buildPartial();
  }
}
