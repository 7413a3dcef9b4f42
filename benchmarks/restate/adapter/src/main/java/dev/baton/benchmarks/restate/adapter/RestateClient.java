package dev.baton.benchmarks.restate.adapter;

import dev.baton.harness.client.BatonJson;
import dev.baton.harness.client.HttpTransport;
import dev.baton.harness.client.HttpTransport.Response;
import dev.baton.harness.client.TaskClient;
import dev.baton.harness.provider.ProviderControl.InquiryResult;
import dev.baton.harness.record.ReplyCode;
import dev.baton.harness.record.StatusSummary;
import dev.baton.harness.workload.TaskPlan;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.json.JsonObject;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the workload as workflows through Restate's HTTP ingress. */
final class RestateClient implements TaskClient {
  private static final int OUTPUT_NOT_READY = 470;
  private static final TaskStatus RUNNING =
      new TaskStatus(
          StatusSummary.summarizeSteps(StatusSummary.State.RUNNING, 0, List.of()), List.of());
  private static final EffectPage EMPTY_PAGE = new EffectPage(List.of(), null, false);

  private final HttpTransport transport;

  RestateClient(List<List<URI>> serversByRegion) {
    transport = new HttpTransport(serversByRegion);
  }

  @Override
  public Request<Void> startTask(int taskIndex, TaskPlan plan, IntFunction<CallRequest> calls) {
    return createSend(
        taskIndex, "run", () -> BatonJson.formatStart("plan", taskIndex, plan, calls));
  }

  @Override
  public Request<Void> sendSignal(int taskIndex, String signalName) {
    var signal = JsonObject.of("name", signalName, "confirmed_by", "customer-" + taskIndex);
    return createSend(taskIndex, "signal", signal::toBuffer);
  }

  /**
   * Reads the workflow's output, which is Restate's cheapest read. Showing the steps of a running
   * task would cost a state write for each step and an invocation for each read.
   */
  @Override
  public Request<TaskStatus> readStatus(int taskIndex, boolean includePayloads) {
    return transport.createRequest(
        HttpMethod.GET,
        "/restate/workflow/plan/" + TaskPlan.formatTaskId(taskIndex) + "/output",
        null,
        RestateClient::decodeOutput);
  }

  /**
   * The listing is always empty, because Restate repeats a call whose outcome is unknown. A request
   * is still sent, because the load generator takes any reply as a sign that the region is up.
   */
  @Override
  public Request<EffectPage> listUnresolvedEffects(@Nullable String pageToken) {
    return transport.createRequest(
        HttpMethod.GET,
        "/restate/health",
        null,
        response ->
            response.statusCode() == 200
                ? response.createReply(ReplyCode.OK, EMPTY_PAGE)
                : response.createReply(classifyFailure(response), null));
  }

  @Override
  public Request<Void> decideOutcome(String effectKey, InquiryResult result) {
    throw new IllegalStateException("Restate cannot have listed effectKey=" + effectKey);
  }

  @Override
  public void close() {
    transport.close();
  }

  /** A send is acknowledged once the invocation is in the log, before the handler runs. */
  private Request<Void> createSend(int taskIndex, String handlerName, Supplier<Buffer> body) {
    return transport.createRequest(
        HttpMethod.POST,
        "/plan/" + TaskPlan.formatTaskId(taskIndex) + "/" + handlerName + "/send",
        body,
        response -> response.createReply(classifySend(response), null));
  }

  private static Reply<TaskStatus> decodeOutput(Response response) throws IOException {
    return switch (response.statusCode()) {
      case 200 ->
          response.createReply(ReplyCode.OK, BatonJson.parseStatus(response.body().getBytes()));
      case OUTPUT_NOT_READY -> response.createReply(ReplyCode.OK, RUNNING);
      case 404 -> response.createReply(ReplyCode.NOT_FOUND, null);
      default -> response.createReply(classifyFailure(response), null);
    };
  }

  private static ReplyCode classifySend(Response response) throws IOException {
    if (response.statusCode() != 200 && response.statusCode() != 202) {
      return classifyFailure(response);
    }
    String status = response.body().toJsonObject().getString("status");
    return status.equals("Accepted") ? ReplyCode.CREATED : ReplyCode.OK;
  }

  private static ReplyCode classifyFailure(Response response) throws IOException {
    return switch (response.statusCode()) {
      case 429 -> ReplyCode.OVERLOADED;
      case 500, 503 -> ReplyCode.COMMIT_UNKNOWN;
      default -> throw new IOException(response.body().toString());
    };
  }
}
