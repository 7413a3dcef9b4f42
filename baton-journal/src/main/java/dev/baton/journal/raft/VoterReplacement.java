package dev.baton.journal.raft;

import static com.google.common.base.Preconditions.checkState;

import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import dev.baton.core.rejoin.LogPosition;
import dev.baton.journal.format.PositionRequest;
import dev.baton.journal.format.PositionResponse;
import dev.baton.journal.rpc.RpcMethod;
import dev.baton.journal.transport.Lane;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * One attempt of a leader to replace a voter. The new replica has copied the state by itself, so it
 * needs no learner stage, and the library only has to send it the latest entries.
 */
record VoterReplacement(ReplicaContext context, Node node, String oldName, String newName) {
  private static final Duration POSITION_TIMEOUT = Duration.ofSeconds(2);

  CompletableFuture<LogPosition> startChange() {
    // A change that is already in the log must be able to finish even if the new node has failed.
    CompletableFuture<Void> preconditions =
        context.getCurrentVoterNames().contains(newName)
            ? CompletableFuture.completedFuture(null)
            : checkPreconditions();
    return preconditions
        .thenComposeAsync(_ -> changeVoters(), context.blockingExecutor())
        .thenCompose(_ -> checkOldVoterForgotten())
        // This leader is one of the voters that have a snapshot after the change.
        .thenApply(_ -> context.log().getSnapshot())
        .thenApply(snapshot -> new LogPosition(snapshot.getTerm(), snapshot.getIndex()));
  }

  /**
   * After a power loss, the voters wait for the old one unless one of their disks records its
   * removal as committed. A majority keeps that record through the loss of a disk.
   */
  private CompletableFuture<Void> checkOldVoterForgotten() {
    List<String> reachableNames = listReachableVoters();
    checkState(
        2 * reachableNames.size() > listRemainingVoters().size(),
        "The reachable voters %s are no majority of shard=%s",
        reachableNames,
        context.getShard());
    return checkVoters(
        reachableNames,
        answer ->
            answer.containsLastIndexByVoter(newName) && !answer.containsLastIndexByVoter(oldName),
        "has no snapshot after the change");
  }

  private List<String> listRemainingVoters() {
    return context.getCurrentVoterNames().stream().filter(name -> !name.equals(oldName)).toList();
  }

  private List<String> listReachableVoters() {
    return listRemainingVoters().stream()
        .filter(name -> context.channel().getSilenceDuration(name).compareTo(POSITION_TIMEOUT) < 0)
        .toList();
  }

  /** Fails unless the answer of each of {@code voterNames} satisfies {@code condition}. */
  private CompletableFuture<Void> checkVoters(
      List<String> voterNames, Predicate<PositionResponse> condition, String problem) {
    var checks = new ArrayList<CompletableFuture<?>>();
    for (String name : voterNames) {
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
        checkVoters(
            listReachableVoters(),
            PositionResponse::getHistoryComplete,
            "is still copying the history"));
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
