package dev.baton.harness.client;

import static com.google.common.net.UrlEscapers.urlFormParameterEscaper;

import com.google.common.base.Suppliers;
import dev.baton.harness.client.HttpTransport.Response;
import dev.baton.harness.provider.ProviderControl.InquiryResult;
import dev.baton.harness.record.ReplyCode;
import dev.baton.harness.workload.TaskPlan;
import dev.baton.sdk.ClusterEndpoint;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpMethod;
import java.io.IOException;
import java.net.URI;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the workload through Baton's public HTTP API. */
public final class BatonHttpClient implements TaskClient {
  private static final String LISTING_TARGET = "/v1/effects?state=unresolved&page_size=5000";

  /** Creates the body of a start request. */
  @FunctionalInterface
  public interface StartFormatter {
    Buffer formatStart(int taskIndex, TaskPlan plan, IntFunction<CallRequest> calls);
  }

  @FunctionalInterface
  private interface BodyParser<T> {
    T parse(byte[] body) throws IOException;
  }

  private final HttpTransport transport;
  private final StartFormatter startFormatter;
  private final ClientFailover failover;

  /**
   * Requests carry the credentials of {@code endpoint}. In a region they go to a random server, or
   * with the SDK's failover to the one that holds their task.
   */
  public BatonHttpClient(
      List<List<URI>> serversByRegion,
      ClusterEndpoint endpoint,
      StartFormatter startFormatter,
      ClientFailover failover) {
    this.transport =
        new HttpTransport(
            serversByRegion,
            endpoint.getHeaders(),
            endpoint.getTrustManagers(),
            failover.getAttemptTimeout());
    this.startFormatter = startFormatter;
    this.failover = failover;
  }

  @Override
  public ClientFailover getFailover() {
    return failover;
  }

  @Override
  public Request<Void> startTask(int taskIndex, TaskPlan plan, IntFunction<CallRequest> calls) {
    return createWrite(
        formatTaskPath(taskIndex),
        findRoutedId(taskIndex),
        () -> startFormatter.formatStart(taskIndex, plan, calls));
  }

  @Override
  public Request<Void> sendSignal(int taskIndex, String signalName) {
    return createWrite(
        formatTaskPath(taskIndex) + "/signals/" + signalName,
        findRoutedId(taskIndex),
        () -> Buffer.buffer("{\"confirmed_by\":\"customer-" + taskIndex + "\"}"));
  }

  @Override
  public Request<Void> sendSignal(int taskIndex, String signalName, int sizeBytes) {
    return createWrite(
        formatTaskPath(taskIndex) + "/signals/" + signalName,
        findRoutedId(taskIndex),
        () -> {
          byte[] randomBytes = new byte[sizeBytes / 4 * 3];
          ThreadLocalRandom.current().nextBytes(randomBytes);
          return Buffer.buffer(sizeBytes + 2)
              .appendString("\"")
              .appendBytes(Base64.getEncoder().encode(randomBytes))
              .appendString("\"");
        });
  }

  @Override
  public Request<TaskStatus> readStatus(int taskIndex, boolean includePayloads) {
    return createRead(
        formatTaskPath(taskIndex) + "?include_payloads=" + includePayloads,
        findRoutedId(taskIndex),
        BatonJson::parseStatus);
  }

  @Override
  public Request<EffectPage> listUnresolvedEffects(@Nullable String pageToken) {
    String page =
        pageToken == null ? "" : "&page_token=" + urlFormParameterEscaper().escape(pageToken);
    return createRead(LISTING_TARGET + page, /* routedTaskId= */ null, BatonJson::parseEffectPage);
  }

  @Override
  public Request<Void> decideOutcome(String effectKey, InquiryResult result) {
    return createWrite(
        "/v1/effects/" + effectKey + "/outcome",
        /* routedTaskId= */ null,
        () -> BatonJson.formatDecision(result));
  }

  @Override
  public void close() {
    transport.close();
  }

  private static String formatTaskPath(int taskIndex) {
    return "/v1/tasks/" + TaskPlan.formatTaskId(taskIndex);
  }

  private @Nullable String findRoutedId(int taskIndex) {
    return failover != ClientFailover.NEXT_REGION ? TaskPlan.formatTaskId(taskIndex) : null;
  }

  private Request<Void> createWrite(
      String target, @Nullable String routedTaskId, Supplier<Buffer> body) {
    return transport.createRequest(
        HttpMethod.PUT,
        target,
        routedTaskId,
        Suppliers.memoize(body::get),
        response -> response.createReply(classifyResponse(response), null));
  }

  private <T> Request<T> createRead(
      String target, @Nullable String routedTaskId, BodyParser<T> parser) {
    return transport.createRequest(
        HttpMethod.GET,
        target,
        routedTaskId,
        null,
        response -> {
          ReplyCode code = classifyResponse(response);
          T value = code.isSuccess() ? parser.parse(response.body().getBytes()) : null;
          return response.createReply(code, value);
        });
  }

  private static ReplyCode classifyResponse(Response response) throws IOException {
    return switch (response.statusCode()) {
      case 200 -> ReplyCode.OK;
      case 201 -> ReplyCode.CREATED;
      case 404 -> ReplyCode.NOT_FOUND;
      case 409 ->
          BatonJson.parseProblemCode(response.body().getBytes()).equals("CALL_IN_FLIGHT")
              ? ReplyCode.CALL_IN_FLIGHT
              : ReplyCode.CONFLICT;
      case 429 -> ReplyCode.OVERLOADED;
      case 503 ->
          BatonJson.parseProblemCode(response.body().getBytes()).equals("NO_QUORUM")
              ? ReplyCode.NO_QUORUM
              : ReplyCode.COMMIT_UNKNOWN;
      default -> throw new IOException(response.body().toString());
    };
  }
}
