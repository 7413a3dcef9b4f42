package dev.baton.replica.raft;

import static com.google.common.base.Preconditions.checkState;

import dev.baton.raft.LogPosition;
import dev.baton.replica.format.PositionResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Replaces a voter only when, and ends only once, the shard's state has enough other copies. */
public record VoterReplacement(
    ReplicaContext context, RaftNode node, String oldName, String newName) {
  /** See {@link dev.baton.replica.Replica#replaceVoter}. */
  public CompletableFuture<LogPosition> startChange() {
    return CompletableFuture.completedFuture(null)
        .thenCompose(_ -> checkPreconditions())
        .thenCompose(_ -> node.changeVoters(oldName, newName))
        .thenCompose(position -> checkOldVoterRemovable().thenApply(_ -> position));
  }

  private CompletableFuture<Void> checkPreconditions() {
    checkState(
        !oldName.equals(context.nodeName()),
        "node=%s leads shard=%s. Transfer the leadership first.",
        oldName,
        context.getShard());
    // A change that is already in the log must be able to finish even if the new node has failed.
    if (node.listVoterNames().contains(newName)) {
      return CompletableFuture.completedFuture(null);
    }
    // The new voter may be a witness, so two of the old ones must have a current store.
    checkState(
        context.getPeerNames().stream().anyMatch(node::isFollowerCurrent),
        "No follower of shard=%s is current",
        context.getShard());
    return CompletableFuture.allOf(
        checkNodes(List.of(newName), PositionResponse::getJoined, "is still copying the log"),
        // The old voter may hold the only copy of a history that the others have yet to copy.
        checkNodes(
            listReachableVoters(),
            PositionResponse::getHistoryComplete,
            "is still copying the history"));
  }

  /** A majority must hold the state, so that it survives the loss of a disk. */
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
    return checkNodes(
        reachableNames, PositionResponse::hasStateIndex, "is still copying the state");
  }

  private List<String> listRemainingVoters() {
    return node.getStatus().configuration().voterNames().stream()
        .filter(name -> !name.equals(oldName))
        .toList();
  }

  private List<String> listReachableVoters() {
    return listRemainingVoters().stream().filter(this::isReachable).toList();
  }

  private boolean isReachable(String nodeName) {
    return context.channel().getSilenceDuration(nodeName).compareTo(ReplicaContext.POSITION_TIMEOUT)
        < 0;
  }

  /** Fails unless the answer of each of {@code nodeNames} satisfies {@code condition}. */
  private CompletableFuture<Void> checkNodes(
      List<String> nodeNames, Predicate<PositionResponse> condition, String problem) {
    var checks = new ArrayList<CompletableFuture<?>>();
    for (String name : nodeNames) {
      checks.add(
          context
              .queryPosition(name)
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
}
