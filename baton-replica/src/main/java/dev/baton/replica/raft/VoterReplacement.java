package dev.baton.replica.raft;

import static com.google.common.base.Preconditions.checkState;

import dev.baton.raft.LineagePosition;
import dev.baton.replica.format.PositionResponse;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Replaces a voter only when, and ends only once, the shard has enough other complete copies. */
public record VoterReplacement(
    ReplicaContext context, RaftNode node, String oldName, String newName) {

  /** See {@link dev.baton.replica.Replica#replaceVoter}. */
  public CompletableFuture<LineagePosition> startChange() {
    return CompletableFuture.completedFuture(null)
        .thenCompose(_ -> checkPreconditions())
        .thenCompose(_ -> node.changeVoters(listNewVoters()))
        .thenCompose(
            position ->
                queryRemainingVoters()
                    .thenApply(answers -> checkOldVoterRemovable(answers, position)));
  }

  /** Yields the answers of the reachable voters. A failed query yields an empty answer. */
  private CompletableFuture<Map<String, PositionResponse>> queryRemainingVoters() {
    var answers = new ConcurrentHashMap<String, PositionResponse>();
    return CompletableFuture.allOf(
            listRemainingVoters().stream()
                .filter(context::isReachable)
                .map(
                    name ->
                        context
                            .queryPosition(name)
                            .exceptionally(_ -> PositionResponse.getDefaultInstance())
                            .thenAccept(answer -> answers.put(name, answer)))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> answers);
  }

  /** A majority must hold the state and the histories, so that they survive the loss of a disk. */
  private LineagePosition checkOldVoterRemovable(
      Map<String, PositionResponse> answers, LineagePosition position) {
    List<String> voterNames = listRemainingVoters();
    var problems = new TreeMap<String, String>();
    for (String name : voterNames) {
      String problem = findProblem(answers.get(name));
      if (problem != null) {
        problems.put(name, "node=%s %s".formatted(name, problem));
      }
    }
    String message =
        "In shard=%d, %s".formatted(context.getShard(), String.join("; ", problems.values()));
    // The other shards of a dead server must not wait until the new voter has copied this one.
    boolean haveSnapshots =
        answers.keySet().stream()
            .filter(name -> !name.equals(newName) || name.equals(context.nodeName()))
            .map(answers::get)
            .allMatch(this::hasStateAfterChange);
    checkState(haveSnapshots && 2 * problems.size() < voterNames.size(), "%s", message);

    if (problems.containsKey(newName) && context.isReachable(oldName)) {
      throw new IncompleteTargetException(message, position);
    }
    return position;
  }

  /** Returns why {@code answer} confirms no complete copy, or null if it does. */
  private @Nullable String findProblem(@Nullable PositionResponse answer) {
    if (answer == null) {
      return "is unreachable";
    }
    if (!hasStateAfterChange(answer)) {
      return "is still copying the state, or has no snapshot after the change";
    }
    return answer.getHistoryComplete() ? null : "is still copying the history";
  }

  private boolean hasStateAfterChange(PositionResponse answer) {
    return answer.hasStateIndex()
        && answer.getVoterNamesList().contains(newName)
        && !answer.getVoterNamesList().contains(oldName);
  }

  private List<String> listRemainingVoters() {
    return node.getStatus().configuration().voterNames();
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
    // A target with writes that were given up finds that out only as a learner.
    return context
        .queryPositionOfAnyLineage(newName)
        .thenAccept(
            answer ->
                checkState(
                    answer.getJoined(),
                    "node=%s is still copying shard=%s",
                    newName,
                    context.getShard()));
  }

  private List<String> listNewVoters() {
    var names = new TreeSet<>(listRemainingVoters());
    checkState(
        names.remove(oldName) == names.add(newName),
        "Exactly one of oldName=%s and newName=%s must be a voter of shard=%s",
        oldName,
        newName,
        context.getShard());
    return List.copyOf(names);
  }
}
