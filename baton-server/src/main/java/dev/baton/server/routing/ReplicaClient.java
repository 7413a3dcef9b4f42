package dev.baton.server.routing;

import static dev.baton.transport.PeerMessages.parseMessage;

import com.google.protobuf.ByteString;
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

/** Delivers one attempt to the replica on a given server, and serves other servers' attempts. */
final class ReplicaClient {
  private final String localNodeName;
  private final ShardRouter localShards;
  private final PeerTransport transport;

  ReplicaClient(String localNodeName, ShardRouter localShards, PeerTransport transport) {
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
      String nodeName, int shard, Query query, Duration timeout) {
    if (nodeName.equals(localNodeName)) {
      return submitLocalQuery(shard, query);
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
    return submitLocalQuery(request.getShard(), request.getQuery())
        .thenApply(QueryResult::toByteString);
  }

  private CompletableFuture<CommandResult> submitLocalCommand(int shard, Command command) {
    var result = new CompletableFuture<CommandResult>();
    localShards.submitCommand(shard, command, result::complete);
    return result;
  }

  private CompletableFuture<QueryResult> submitLocalQuery(int shard, Query query) {
    var result = new CompletableFuture<QueryResult>();
    localShards.submitQuery(shard, query, result::complete);
    return result;
  }
}
