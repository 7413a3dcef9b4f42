package dev.baton.server.backup;

import dev.baton.replica.format.BackupRequest;
import dev.baton.replica.format.BackupResponse;
import dev.baton.server.membership.Placement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * The parts of a server that a backup's requests need.
 *
 * @param reachableReplicas yields the names of a shard's servers, that of this region first
 * @param sender passes a request to the named server
 */
public record BackupBackend(
    Supplier<Placement> placement,
    IntFunction<List<String>> reachableReplicas,
    BiFunction<String, BackupRequest, CompletableFuture<BackupResponse>> sender) {}
