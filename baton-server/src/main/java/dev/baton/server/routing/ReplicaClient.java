package dev.baton.server.routing;

import static dev.baton.protocol.ResultCode.RESULT_CODE_OVERLOADED;
import static dev.baton.transport.PeerMessages.parseMessage;

import com.google.protobuf.ByteString;
import dev.baton.core.admission.AdmissionController;
import dev.baton.core.admission.WorkClass;
import dev.baton.core.port.MonotonicClock;
import dev.baton.core.query.QueryPlanner;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.ForwardedCommand;
import dev.baton.protocol.ForwardedQuery;
import dev.baton.protocol.Query;
import dev.baton.protocol.QueryResult;
import dev.baton.transport.Lane;
import dev.baton.transport.PeerTransport;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Delivers one attempt to the replica on a given server, and serves other servers' attempts. */
final class ReplicaClient {
  private final String localNodeName;
  private final ShardRouter localShards;
  private final PeerTransport transport;
  private final AdmissionController admission;
  private final MonotonicClock clock;

  ReplicaClient(
      String localNodeName,
      ShardRouter localShards,
      PeerTransport transport,
      AdmissionController admission,
      MonotonicClock clock) {
    this.admission = admission;
    this.clock = clock;
    this.localNodeName = localNodeName;
    this.localShards = localShards;
    this.transport = transport;
    transport.registerHandler(ServiceIds.COMMAND, (_, payload) -> handleCommand(payload));
    transport.registerHandler(ServiceIds.QUERY, (_, payload) -> handleQuery(payload));
  }

  CompletableFuture<CommandResult> sendCommand(
      String nodeName, int shard, Command command, Duration timeout) {
    if (nodeName.equals(localNodeName)) {
      return submitLocalCommand(shard, command);
    }
    ByteString request =
        ForwardedCommand.newBuilder().setShard(shard).setCommand(command).build().toByteString();
    return transport
        .sendRequest(nodeName, Lane.FORWARDING, shard, ServiceIds.COMMAND, request, timeout)
        .thenApply(reply -> parseMessage(CommandResult.parser(), reply));
  }

  CompletableFuture<QueryResult> sendQuery(
      String nodeName, int shard, Query query, BooleanSupplier isAbandoned, Duration timeout) {
    if (nodeName.equals(localNodeName)) {
      return submitLocalQuery(shard, query, isAbandoned);
    }
    ByteString request =
        ForwardedQuery.newBuilder().setShard(shard).setQuery(query).build().toByteString();
    return transport
        .sendRequest(nodeName, Lane.FORWARDING, shard, ServiceIds.QUERY, request, timeout)
        .thenApply(reply -> parseMessage(QueryResult.parser(), reply));
  }

  private CompletableFuture<ByteString> handleCommand(ByteString payload) {
    ForwardedCommand request = parseMessage(ForwardedCommand.parser(), payload);
    return submitLocalCommand(request.getShard(), request.getCommand())
        .thenApply(CommandResult::toByteString);
  }

  private CompletableFuture<ByteString> handleQuery(ByteString payload) {
    ForwardedQuery request = parseMessage(ForwardedQuery.parser(), payload);
    String refusal =
        WorkClass.classifyQuery(request.getQuery()) == WorkClass.READ
            ? admission.findForwardedReadRefusal()
            : null;
    if (refusal != null) {
      return CompletableFuture.completedFuture(
          QueryPlanner.buildFailure(RESULT_CODE_OVERLOADED, refusal).toByteString());
    }
    return submitLocalQuery(request.getShard(), request.getQuery(), () -> false)
        .thenApply(QueryResult::toByteString);
  }

  private CompletableFuture<CommandResult> submitLocalCommand(int shard, Command command) {
    var result = new CompletableFuture<CommandResult>();
    localShards.submitCommand(shard, command, result::complete);
    return result;
  }

  private CompletableFuture<QueryResult> submitLocalQuery(
      int shard, Query query, BooleanSupplier isAbandoned) {
    long deadlineNanos = clock.getNanos() + RoutedQuery.MAX_START_DELAY.toNanos();
    var result = new CompletableFuture<QueryResult>();
    localShards.submitQuery(
        shard,
        query,
        () -> isAbandoned.getAsBoolean() || clock.getNanos() - deadlineNanos > 0,
        result::complete);
    return result;
  }
}
