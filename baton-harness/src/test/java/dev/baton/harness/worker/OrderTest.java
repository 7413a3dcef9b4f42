package dev.baton.harness.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.harness.workload.PayloadTemplate;
import dev.baton.protocol.json.JsonCodec;
import org.junit.jupiter.api.Test;

class OrderTest {
  @Test
  void preservesEveryMemberOfPayload() {
    JsonCodec codec = JsonCodec.PAYLOAD;
    var payload = ByteString.copyFrom(new PayloadTemplate(1000).createPayload(7));

    ByteString encoded = codec.writeValue(codec.readValue(payload, Order.class));

    assertThat(codec.readTree(encoded)).isEqualTo(codec.readTree(payload));
    assertThat(encoded.size()).isEqualTo(payload.size());
  }
}
