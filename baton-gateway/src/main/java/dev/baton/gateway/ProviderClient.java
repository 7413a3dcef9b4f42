package dev.baton.gateway;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.baton.core.port.ProviderCall;
import dev.baton.core.port.ProviderPolicy;
import dev.baton.core.port.SendPermit;
import dev.baton.core.port.StatusQueryResult;
import dev.baton.gateway.config.ProviderConfig;
import dev.baton.gateway.config.StatusQueryConfig;
import dev.baton.gateway.http.ConfirmedUploads;
import dev.baton.gateway.http.Endpoint;
import dev.baton.gateway.http.ExchangeResult;
import dev.baton.gateway.http.GrpcStatus;
import dev.baton.gateway.http.HostResolver;
import dev.baton.gateway.http.HttpSender;
import dev.baton.gateway.http.SenderGroup;
import dev.baton.gateway.limit.ReplyMemory;
import dev.baton.gateway.spi.Classification;
import dev.baton.gateway.spi.OutboundRequest;
import dev.baton.gateway.spi.ProviderReply;
import dev.baton.gateway.spi.RequestAuthenticator;
import dev.baton.gateway.spi.ResponseClassifier;
import dev.baton.gateway.spi.StatusQuery;
import dev.baton.protocol.AttemptResult;
import dev.baton.protocol.AttemptStatus;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.ProviderRequest;
import dev.baton.protocol.ProviderResponse;
import dev.baton.protocol.StepResult;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns calls and status queries into results, under one version of a provider's configuration. A
 * reload creates a new client, and the old one finishes its open calls.
 */
final class ProviderClient {

  private static final Logger logger = LoggerFactory.getLogger(ProviderClient.class);

  private final ProviderConfig config;
  private final ReplyMemory replyMemory;
  private final ProviderPolicy policy;
  private final RequestFactory requestFactory;
  private final ReplyClassifier classifier;
  private final StatusQuery statusQuery;
  private final RequestSubmitter submitter;
  private final List<HttpSender> senders = new ArrayList<>();
  private final SenderGroup callSenders;
  // Status queries have a quarter of the connections, so that neither kind of backlog delays the
  // other.
  private final SenderGroup querySenders;
  private final @Nullable OAuth2Authenticator oauth2;

  /**
   * Throws IllegalArgumentException if a file or class that {@code config} names cannot be used.
   */
  ProviderClient(
      ProviderConfig config,
      List<EventLoop> eventLoops,
      ReplyMemory replyMemory,
      ConfirmedUploads confirmedUploads) {
    this.replyMemory = replyMemory;
    this.config = config;
    policy = ProviderPolicies.createPolicy(config);
    requestFactory = new RequestFactory(config);
    Endpoint endpoint =
        Endpoint.createEndpoint(
            config.baseUrl(), config.httpVersion(), config, HostResolver.SYSTEM, confirmedUploads);
    int queryConnectionCount =
        config.statusQuery() == null ? 0 : Math.ceilDiv(endpoint.maxConnectionCount() - 1, 4);
    callSenders =
        new SenderGroup(eventLoops, endpoint, endpoint.maxConnectionCount() - queryConnectionCount);
    querySenders =
        queryConnectionCount == 0
            ? callSenders
            : new SenderGroup(eventLoops, endpoint, queryConnectionCount);
    senders.addAll(callSenders.getSenders());
    senders.addAll(querySenders.getSenders());

    Object plugin = config.plugin() == null ? null : PluginLoader.loadPlugin(config.plugin());
    classifier =
        new ReplyClassifier(config, plugin instanceof ResponseClassifier custom ? custom : null);
    statusQuery = selectStatusQuery(config.statusQuery(), plugin, classifier);
    RequestAuthenticator authenticator;
    if (config.oauth2() == null) {
      oauth2 = null;
      authenticator = plugin instanceof RequestAuthenticator custom ? custom : null;
    } else {
      checkArgument(
          !(plugin instanceof RequestAuthenticator),
          "oauth2 cannot be combined with a RequestAuthenticator plug-in");
      var tokenSender =
          new HttpSender(
              eventLoops.getFirst(),
              Endpoint.createEndpoint(
                  config.oauth2().tokenUrl(), null, config, HostResolver.SYSTEM, confirmedUploads));
      senders.add(tokenSender);
      oauth2 =
          new OAuth2Authenticator(
              config.oauth2(), tokenSender, replyMemory.createQuota(/* isEffect= */ false));
      authenticator = oauth2;
    }
    submitter = new RequestSubmitter(config, authenticator);
  }

  /** Keeps a reload from depending on the token endpoint. */
  void inheritToken(ProviderClient previous) {
    if (oauth2 != null && Objects.equals(config.oauth2(), previous.config.oauth2())) {
      oauth2.copyTokenFrom(requireNonNull(previous.oauth2));
    }
  }

  ProviderConfig getConfig() {
    return config;
  }

  ProviderPolicy getPolicy() {
    return policy;
  }

  boolean isReachable() {
    return callSenders.isReachable()
        && querySenders.isReachable()
        && findRequiredTokenSender().map(HttpSender::isReachable).orElse(true);
  }

  boolean isResponding() {
    return callSenders.isResponding()
        && findRequiredTokenSender().map(HttpSender::isResponding).orElse(true);
  }

  /** Returns the sender to the token endpoint if the next call depends on it. */
  private Optional<HttpSender> findRequiredTokenSender() {
    return Optional.ofNullable(oauth2)
        .filter(OAuth2Authenticator::needsToken)
        .map(OAuth2Authenticator::getSender);
  }

  long getMaxOpenCallCount() {
    return Math.min(config.maxConcurrentCallsPerServer(), getMaxOpenRequestCount(callSenders));
  }

  long getMaxOpenQueryCount() {
    return getMaxOpenRequestCount(querySenders);
  }

  private static long getMaxOpenRequestCount(SenderGroup group) {
    // The excess covers the requests that wait for their permit or a rate limit.
    return Math.ceilDiv(group.getMaxRequestCount() * 9, 8);
  }

  boolean canSendCall() {
    return callSenders.isReachable() && !callSenders.isSaturated();
  }

  boolean canQueryStatus() {
    return querySenders.isReachable() && !querySenders.isSaturated();
  }

  @Nullable String findRequestError(ProviderRequest request, boolean isEffect) {
    try {
      requestFactory.createCallRequest(new ProviderCall(request, isEffect ? "key" : "", 0, ""));
      return null;
    } catch (IllegalArgumentException e) {
      return e.getMessage();
    }
  }

  void sendCall(ProviderCall call, SendPermit permit, Consumer<AttemptResult> callback) {
    submitter.submitRequest(
        callSenders.selectSender(),
        () -> requestFactory.createCallRequest(call),
        permit,
        replyMemory.createQuota(!call.effectKey().isEmpty()),
        (result, redactor) ->
            callback.accept(
                switch (result) {
                  case ExchangeResult.Replied(ProviderReply reply, boolean truncated) ->
                      createResult(call, reply, truncated, redactor);
                  case ExchangeResult.NotSent(String reason) ->
                      AttemptResults.createResult(AttemptStatus.ATTEMPT_STATUS_NOT_SENT, reason);
                  case ExchangeResult.Unanswered(String reason) ->
                      AttemptResults.createResult(AttemptStatus.ATTEMPT_STATUS_UNKNOWN, reason);
                }));
  }

  /** The callback also receives the reply, if there was one. */
  void queryStatus(
      String effectKey,
      SendPermit permit,
      BiConsumer<StatusQueryResult, @Nullable ProviderReply> callback) {
    submitter.submitRequest(
        querySenders.selectSender(),
        () -> createStatusRequest(effectKey),
        permit,
        replyMemory.createQuota(/* isEffect= */ true),
        (result, redactor) -> {
          if (result instanceof ExchangeResult.Replied(ProviderReply reply, boolean truncated)
              && !truncated
              && !GrpcStatus.isUnsuccessful(reply)) {
            callback.accept(parseStatusReply(effectKey, reply, redactor), reply);
          } else {
            callback.accept(new StatusQueryResult.Inconclusive(), null);
          }
        });
  }

  OptionalLong findRoundTripMillis() {
    return callSenders.getPrimarySender().findRoundTripMillis();
  }

  void probeEndpoint() {
    callSenders.getPrimarySender().probeEndpoint();
    findRequiredTokenSender().ifPresent(HttpSender::probeEndpoint);
  }

  void stopProbing() {
    senders.forEach(HttpSender::stopProbing);
  }

  void cancelQueuedRequests() {
    senders.forEach(sender -> sender.cancelQueuedRequests(RequestSubmitter.GATEWAY_CLOSED));
  }

  private static StatusQuery selectStatusQuery(
      @Nullable StatusQueryConfig config, @Nullable Object plugin, ReplyClassifier classifier) {
    if (plugin instanceof StatusQuery custom) {
      checkArgument(config != null, "a StatusQuery plug-in requires status_query");
      return custom;
    }
    return config == null || config.rules().isEmpty()
        ? new StandardStatusQuery(classifier)
        : new RuleStatusQuery(config.rules());
  }

  private AttemptResult createResult(
      ProviderCall call, ProviderReply reply, boolean truncated, CredentialRedactor redactor) {
    Classification outcome = classifyReply(call.request(), reply);
    boolean isQueryStep = call.effectKey().isEmpty();
    boolean needsWholeReply =
        switch (outcome) {
          case SUCCEEDED, ACCEPTED, UNKNOWN -> true;
          // A resend fetches the stored decline with its body.
          case DECLINED_STORED ->
              isQueryStep || config.getDeduplicatedMethods().contains(call.request().getMethod());
          case DECLINED -> isQueryStep;
          case NOT_APPLIED, UNKNOWN_WITHOUT_RESEND -> false;
        };
    AttemptResult.Builder result =
        AttemptResults.createResult(
            truncated && needsWholeReply ? Classification.UNKNOWN : outcome, call.request(), reply)
            .toBuilder();
    boolean canQueryDecline = ReplyClassifier.isDecline(outcome) && config.statusQuery() != null;
    if (truncated && (needsWholeReply || canQueryDecline)) {
      result.setReason(AttemptResults.RESPONSE_TRUNCATED);
    }
    ProviderResponse response = redactor.redactResponse(result.getResponse(), isPositive(outcome));
    replyMemory.retainBody(response.getBody());
    return result.setResponse(response).build();
  }

  private static boolean isPositive(Classification outcome) {
    return outcome == Classification.SUCCEEDED || outcome == Classification.ACCEPTED;
  }

  /** Does not throw, because the attempt would then never end. */
  private Classification classifyReply(ProviderRequest request, ProviderReply reply) {
    try {
      Classification outcome =
          classifier.classifyReply(request.getMethod(), request.getPath(), reply);
      return isPositive(outcome) && GrpcStatus.isUnsuccessful(reply)
          ? Classification.UNKNOWN
          : outcome;
    } catch (RuntimeException e) {
      logger.warn("Cannot classify a reply from {}", config.baseUrl(), new RedactedException(e));
      return Classification.UNKNOWN;
    }
  }

  private OutboundRequest createStatusRequest(String effectKey) {
    StatusQueryConfig query = requireNonNull(config.statusQuery());
    var request =
        new OutboundRequest(
            query.method(),
            query.path().replace(StatusQueryConfig.KEY_PLACEHOLDER, effectKey),
            query.body().isEmpty()
                ? Map.of()
                : Map.of(RequestFactory.CONTENT_TYPE, RequestFactory.JSON_TYPE),
            ByteString.copyFromUtf8(
                query.body().replace(StatusQueryConfig.KEY_PLACEHOLDER, effectKey)));
    return requestFactory.resolveRequest(statusQuery.createRequest(effectKey, request));
  }

  private StatusQueryResult parseStatusReply(
      String effectKey, ProviderReply reply, CredentialRedactor redactor) {
    try {
      StatusQueryResult result = requireNonNull(statusQuery.parseReply(effectKey, reply));
      if (result instanceof StatusQueryResult.Completed(StepResult stepResult)
          && stepResult.hasResponse()) {
        ProviderResponse response =
            redactor.redactResponse(
                stepResult.getResponse(), stepResult.getOutcome() == Outcome.OUTCOME_SUCCEEDED);
        replyMemory.retainBody(response.getBody());
        return new StatusQueryResult.Completed(
            stepResult.toBuilder().setResponse(response).build());
      }
      return result;
    } catch (Throwable e) {
      logger.warn("The StatusQuery for {} failed", config.baseUrl(), new RedactedException(e));
      return new StatusQueryResult.Inconclusive();
    }
  }
}
