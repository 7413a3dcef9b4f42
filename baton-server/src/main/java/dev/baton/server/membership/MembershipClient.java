package dev.baton.server.membership;

import static dev.baton.protocol.ResultCode.RESULT_CODE_COMMIT_UNKNOWN;
import static dev.baton.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.baton.protocol.ResultCode.RESULT_CODE_NO_QUORUM;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OK;
import static dev.baton.protocol.ResultCode.RESULT_CODE_STALE_COMMAND;

import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.Membership;
import dev.baton.protocol.Query;
import dev.baton.protocol.QueryResult;
import dev.baton.server.routing.ShardRouter;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** Reads and changes the membership linearizably, through the shard that holds it. */
public final class MembershipClient implements MembershipUpdater {
  public static final int SHARD = 0;
  private static final int MAX_ATTEMPT_COUNT = 10;
  private static final Query QUERY = Query.newBuilder().setGetMembership(true).build();

  private final ShardRouter router;
  private final LocalMembership local;

  public MembershipClient(ShardRouter router, LocalMembership local) {
    this.router = router;
    this.local = local;
  }

  /** Yields a version that is at least as new as every version saved before this call. */
  CompletableFuture<Placement> readPlacement() {
    // Read before the query, which therefore returns an older version only after a data loss.
    Membership known = local.getMembership();
    var reply = new CompletableFuture<QueryResult>();
    router.submitQuery(SHARD, QUERY, reply::complete);
    return reply.thenCompose(
        result -> {
          if (result.getCode() != RESULT_CODE_OK) {
            throw new MembershipUnavailableException(result.getCode(), result.getMessage());
          }
          local.adoptSavedVersion(result.getMembership(), known);
          if (!local.getPlacement().isEstablished()) {
            throw new MembershipUnavailableException(
                RESULT_CODE_NO_QUORUM, "This server has not joined the cluster.");
          }
          // Version 1 is never saved.
          if (known.getVersion() <= 1
              || !MembershipVersion.of(known)
                  .isNewerThan(MembershipVersion.of(result.getMembership()))) {
            return CompletableFuture.completedFuture(local.getPlacement());
          }
          long savedVersion = Math.max(result.getMembership().getVersion(), 1);
          return restoreLostVersions(known, savedVersion).thenApply(_ -> local.getPlacement());
        });
  }

  /**
   * Saves {@code known}, on which the servers act, under the next version and each further one that
   * the shard has lost. The shard accepts only consecutive versions.
   */
  private CompletableFuture<Void> restoreLostVersions(Membership known, long savedVersion) {
    long version = savedVersion + 1;
    return submitUpdate(known.toBuilder().setVersion(version).build())
        // After a stale update another server is ahead, and the next version may still be missing.
        .thenCompose(
            _ ->
                version < known.getVersion()
                    ? restoreLostVersions(known, version)
                    : CompletableFuture.completedFuture(null));
  }

  @Override
  public CompletableFuture<Membership> updateMembership(UnaryOperator<Membership> change) {
    return attemptUpdate(change, 1);
  }

  private CompletableFuture<Membership> attemptUpdate(
      UnaryOperator<Membership> change, int attempt) {
    return readPlacement()
        .thenCompose(
            placement ->
                compareAndSet(placement.membership(), change.apply(placement.membership())))
        .thenCompose(
            saved -> {
              if (saved.isEmpty() && attempt == MAX_ATTEMPT_COUNT) {
                // A retry inside the router can report a saved change as stale.
                throw new MembershipUnavailableException(
                    RESULT_CODE_COMMIT_UNKNOWN,
                    "The membership keeps changing. Repeat the request.");
              }
              return saved
                  .map(CompletableFuture::completedFuture)
                  .orElseGet(() -> attemptUpdate(change, attempt + 1));
            });
  }

  /** Yields nothing if {@code expected} is no longer the current version. */
  CompletableFuture<Optional<Membership>> compareAndSet(Membership expected, Membership changed) {
    if (changed.equals(expected)) {
      return CompletableFuture.completedFuture(Optional.of(expected));
    }
    return submitUpdate(changed.toBuilder().setVersion(expected.getVersion() + 1).build());
  }

  private CompletableFuture<Optional<Membership>> submitUpdate(Membership update) {
    var reply = new CompletableFuture<CommandResult>();
    router.submitCommand(
        SHARD, Command.newBuilder().setUpdateMembership(update).build(), reply::complete);
    return reply.thenApply(
        result ->
            switch (result.getCode()) {
              case RESULT_CODE_OK, RESULT_CODE_DUPLICATE -> {
                local.adoptIfNewer(update);
                yield Optional.of(update);
              }
              case RESULT_CODE_STALE_COMMAND -> Optional.empty();
              default ->
                  throw new MembershipUnavailableException(result.getCode(), result.getMessage());
            });
  }
}
