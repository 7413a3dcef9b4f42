package dev.baton.journal.raft;

import static com.google.common.base.Preconditions.checkState;

import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import dev.baton.journal.format.PositionRequest;
import dev.baton.journal.format.PositionResponse;
import dev.baton.journal.rpc.RpcMethod;
import dev.baton.journal.transport.Lane;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * One attempt of a leader to replace a voter. The new replica has copied the state by itself, so it
 * needs no learner stage, and the library only has to send it the latest entries.
 */
record VoterReplacement(ReplicaContext context, Node node, String oldName, String newName) {
  private static final Duration POSITION_TIMEOUT = Duration.ofSeconds(2);

  CompletableFuture<Void> startChange() {
    // A change that is already in the log must be able to finish even if the new node has failed.
    CompletableFuture<Void> preconditions =
        context.getCurrentVoterNames().contains(newName)
            ? CompletableFuture.completedFuture(null)
            : checkPreconditions();
    return preconditions
        .thenComposeAsync(_ -> changeVoters(), context.blockingExecutor())
        .thenCompose(_ -> checkOldVoterForgotten());
  }

  /** After a power loss, a voter whose disk still names the old voter needs that node's answer. */
  private CompletableFuture<Void> checkOldVoterForgotten() {
    return checkRemainingVoters(
        answer -> !answer.containsLastIndexByVoter(oldName), "has no snapshot after the change");
  }

  /** Fails unless every reachable voter other than the old one satisfies {@code condition}. */
  private CompletableFuture<Void> checkRemainingVoters(
      Predicate<PositionResponse> condition, String problem) {
    var checks = new ArrayList<CompletableFuture<?>>();
    for (String name : context.getCurrentVoterNames()) {
      if (!name.equals(oldName)
          && context.channel().getSilenceDuration(name).compareTo(POSITION_TIMEOUT) < 0) {
        checks.add(
            queryPosition(name)
                .thenAccept(
                    answer ->
                        checkState(
                            condition.test(answer),
                            "node=%s %s of shard=%s",
                            name,
                            problem,
                            context.getShard())));
      }
    }
    return CompletableFuture.allOf(checks.toArray(CompletableFuture[]::new));
  }

  private CompletableFuture<Void> checkPreconditions() {
    return CompletableFuture.allOf(
        queryPosition(newName)
            .thenAccept(
                answer ->
                    checkState(
                        answer.getJoined(),
                        "node=%s is still copying shard=%s",
                        newName,
                        context.getShard())),
        // The old voter may hold the only copy of a history that the others have yet to copy.
        checkRemainingVoters(PositionResponse::getHistoryComplete, "is still copying the history"));
  }

  private CompletableFuture<PositionResponse> queryPosition(String nodeName) {
    return context
        .channel()
        .sendRequest(
            nodeName,
            Lane.CONTROL,
            RpcMethod.GET_POSITION,
            PositionRequest.getDefaultInstance(),
            POSITION_TIMEOUT);
  }

  private CompletableFuture<Void> changeVoters() {
    checkState(
        !oldName.equals(context.nodeName()),
        "node=%s leads shard=%s. Transfer the leadership first.",
        oldName,
        context.getShard());
    var voters = new ArrayList<>(node.listPeers());
    boolean containedOldVoter = voters.remove(PeerIds.toPeerId(oldName));
    checkState(
        containedOldVoter != voters.contains(PeerIds.toPeerId(newName)),
        "Exactly one of oldName=%s and newName=%s must be a voter of shard=%s",
        oldName,
        newName,
        context.getShard());
    if (containedOldVoter) {
      voters.add(PeerIds.toPeerId(newName));
    }
    var completion = new CompletableFuture<Status>();
    node.changePeers(new Configuration(voters), completion::complete);
    return completion.thenAccept(
        status ->
            checkState(
                status.isOk(),
                "Cannot change the voters of shard=%s: %s",
                context.getShard(),
                status));
  }
}
