package dev.baton.harness.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import dev.baton.harness.client.BatonJson;
import dev.baton.harness.client.TaskClient.CallRequest;
import dev.baton.harness.workload.PayloadTemplate;
import dev.baton.harness.workload.PlanGenerator;
import dev.baton.harness.workload.ProviderSettings;
import dev.baton.harness.workload.Settings;
import dev.baton.harness.workload.WorkloadSettings;
import dev.baton.protocol.json.JsonCodec;
import io.vertx.core.buffer.Buffer;
import java.io.IOException;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.SplittableRandom;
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

  @Test
  void derivesRequestOfSameSizeFromOrderAndReply() {
    Order order = createOrder(7);
    Order reply = createOrder(8);

    Order request = order.deriveRequest(3, reply);

    assertThat(JsonCodec.PAYLOAD.writeValue(request).size())
        .isEqualTo(JsonCodec.PAYLOAD.writeValue(order).size());
    assertThat(request.items()).startsWith(reply.items().get(0), order.items().get(1));
    assertThat(request).isNotEqualTo(order.deriveRequest(4, reply));
  }

  @Test
  void inputWithOneOrderAveragesTwoKilobytes() throws IOException {
    List<ProviderSettings> providers = ProviderSettings.createZimloProviders();
    var plans =
        new PlanGenerator(
            Settings.createDefaults(WorkloadSettings.class), providers, new SplittableRandom(1));
    var call =
        new CallRequest("airline", () -> Buffer.buffer(new PayloadTemplate(1000).createPayload(7)));
    var inputBytes = new IntSummaryStatistics();

    for (int count = 0; count < 200; count++) {
      Buffer start =
          BatonJson.formatStartWithOrder(TripTask.TASK_TYPE, plans.drawPlan(), _ -> call);
      var input =
          ByteString.copyFromUtf8(
              new ObjectMapper().readTree(start.getBytes()).path("input").toString());
      assertThat(JsonCodec.PAYLOAD.readValue(input, TripTask.Trip.class).order())
          .isEqualTo(createOrder(7));
      inputBytes.accept(input.size());
    }

    assertThat(inputBytes.getAverage()).isBetween(1900.0, 2200.0);
  }

  private static Order createOrder(long reference) {
    return JsonCodec.PAYLOAD.readValue(
        ByteString.copyFrom(new PayloadTemplate(1000).createPayload(reference)), Order.class);
  }
}
