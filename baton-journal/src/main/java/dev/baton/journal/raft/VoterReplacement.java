package dev.baton.journal.raft;

import static com.google.common.base.Preconditions.checkState;

import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import dev.baton.core.rejoin.LogPosition;
import dev.baton.journal.format.PositionResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * One attempt of a leader to replace a voter. The new replica has copied the log by itself, so it
 * needs no learner stage, and the library only has to send it the latest entries.
 */
record VoterReplacement(
    ReplicaContext context,
    Node node,
    Predicate<String> isFollowerCurrent,
    String oldName,
    String newName) {

  CompletableFuture<LogPosition> startChange() {
    // A change that is already in the log must be able to finish even if the new node has failed.
    boolean hasStarted = context.getCurrentVoterNames().contains(newName);
    CompletableFuture<Void> start = CompletableFuture.completedFuture(null);
    return (hasStarted ? start : start.thenCompose(_ -> checkPreconditions()))
        .thenComposeAsync(_ -> changeVoters(), context.blockingExecutor())
        .thenCompose(_ -> checkOldVoterRemovable())
        // This leader is one of the voters that have a snapshot after the change.
        .thenApply(_ -> context.log().getSnapshot())
        .thenApply(snapshot -> new LogPosition(snapshot.getTerm(), snapshot.getIndex()));
  }

  /**
   * After a power loss, the voters wait for the old one unless one of their disks records its
   * removal as committed. A majority keeps that record through the loss of a disk. The same holds
   * for the state.
   */
  private CompletableFuture<Void> checkOldVoterRemovable() {
    var reachableNames = new ArrayList<>(listReachableVoters());
    // The other shards of a dead server must not wait until this one's state is copied.
    if (!isReachable(oldName)
        && reachableNames.containsAll(listRemainingVoters())
        && !newName.equals(context.nodeName())) {
      reachableNames.remove(newName);
    }
    checkState(
        2 * reachableNames.size() > listRemainingVoters().size(),
        "The reachable voters %s are no majority of shard=%s",
        reachableNames,
        context.getShard());
    return checkVoters(
        reachableNames,
        answer ->
            answer.hasStateIndex()
                && answer.containsLastIndexByVoter(newName)
                && !answer.containsLastIndexByVoter(oldName),
        "is still copying the state, or has no snapshot after the change");
  }

  private List<String> listRemainingVoters() {
    return context.getCurrentVoterNames().stream().filter(name -> !name.equals(oldName)).toList();
  }

  private List<String> listReachableVoters() {
    return listRemainingVoters().stream().filter(this::isReachable).toList();
  }

  private boolean isReachable(String nodeName) {
    return context.channel().getSilenceDuration(nodeName).compareTo(ReplicaContext.POSITION_TIMEOUT)
        < 0;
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
    // The new voter may be a witness, so two of the old ones must have a current store.
    checkState(
        context.getPeerNames().stream().anyMatch(isFollowerCurrent),
        "No follower of shard=%s is current",
        context.getShard());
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
    return context.queryPosition(nodeName, /* nonce= */ 0);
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
