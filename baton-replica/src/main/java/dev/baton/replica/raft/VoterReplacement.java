package dev.baton.replica.raft;

import static com.google.common.base.Preconditions.checkState;

import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import dev.baton.core.rejoin.LogPosition;
import dev.baton.replica.format.PositionRequest;
import dev.baton.replica.format.PositionResponse;
import dev.baton.storage.format.SnapshotDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
        .thenCompose(_ -> queryRemainingVoters())
        .thenApply(this::checkOldVoterRemovable);
  }

  /** Yields the answers of the reachable voters. A failed query yields an empty answer. */
  private CompletableFuture<Map<String, PositionResponse>> queryRemainingVoters() {
    var answers = new ConcurrentHashMap<String, PositionResponse>();
    return CompletableFuture.allOf(
            listRemainingVoters().stream()
                .filter(context::isReachable)
                .map(
                    name ->
                        queryPosition(name)
                            .exceptionally(_ -> PositionResponse.getDefaultInstance())
                            .thenAccept(answer -> answers.put(name, answer)))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> answers);
  }

  /**
   * After a power loss, the voters wait for the old one unless one of their disks records its
   * removal as committed. A majority keeps that record through the loss of a disk. The same holds
   * for the state and the finished histories.
   */
  private LogPosition checkOldVoterRemovable(Map<String, PositionResponse> answers) {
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

    // This leader is one of the voters that have a snapshot after the change.
    SnapshotDescriptor snapshot = context.log().getSnapshot();
    var position = new LogPosition(snapshot.getTerm(), snapshot.getIndex());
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
        && answer.containsLastIndexByVoter(newName)
        && !answer.containsLastIndexByVoter(oldName);
  }

  /** The followers can commit the change before this leader's synced log names the new voter. */
  private List<String> listRemainingVoters() {
    return Stream.concat(context.getCurrentVoterNames().stream(), Stream.of(newName))
        .distinct()
        .filter(name -> !name.equals(oldName))
        .toList();
  }

  private CompletableFuture<Void> checkPreconditions() {
    // The new voter may be a witness, so two of the old ones must have a current store.
    checkState(
        context.getPeerNames().stream().anyMatch(isFollowerCurrent),
        "No follower of shard=%s is current",
        context.getShard());
    long acceptedTerm = context.log().getLossTerms().acceptedTerm();
    return context
        .queryPosition(
            newName, PositionRequest.newBuilder().setRequiredLossTerm(acceptedTerm).build())
        .thenAccept(
            answer ->
                checkState(
                    answer.getJoined()
                        && answer.getRecoveryStatus().getAcceptedLossTerm() >= acceptedTerm,
                    "node=%s is still copying shard=%s",
                    newName,
                    context.getShard()));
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
