// Everything on the overview that needs an operator.

import { createBadge, createLink, createNotice, formatCount } from "./dom.js";

/** The same as in the alert BatonCertificateExpiring. */
const CERTIFICATE_WARNING_MILLIS = 30 * 24 * 60 * 60 * 1000;

/** Says whether tasks run. `cluster` is the document of /v1/cluster. */
export function renderProgressNotice({ shards, workers }) {
  const leaderlessCount = shards.filter((shard) => !shard.leader).length;
  if (workers.length === 0) {
    return createNotice("failure", createBadge("stopped"), " No worker is connected, so no task runs.");
  }
  if (leaderlessCount > 0) {
    return createNotice(
      "failure",
      createBadge(leaderlessCount === shards.length ? "stopped" : "degraded"),
      ` ${leaderlessCount} of ${shards.length} shards have no leader, so their tasks do not run.`,
    );
  }
  return createNotice(
    "neutral",
    createBadge("running"),
    " Every shard has a leader and workers are connected, so tasks run, except those named below.",
  );
}

/** `cluster` is the document of /v1/cluster. */
export function renderClusterNotices(cluster) {
  const regions = [...Map.groupBy(cluster.nodes, (node) => node.region)];
  const failures = [
    ...regions
      .filter(([, nodes]) => nodes.every((node) => !node.reachable))
      .map(([name]) => `Region ${name} is unreachable from server ${cluster.observer}.`),
    ...cluster.nodes.flatMap(describeExpiringCertificates),
  ];
  const warnings = [
    ...cluster.nodes
      .filter((node) => node.incomplete_replica_count > 0)
      .map(
        (node) =>
          `Server ${node.name} is still copying the histories of ${node.incomplete_replica_count} shards.`,
      ),
    ...cluster.load.warnings.map((clause) => `${clause[0].toUpperCase()}${clause.slice(1)}.`),
    cluster.evacuated_region && `The leaders of region ${cluster.evacuated_region} are evacuated.`,
  ];
  return [
    failures.map((text) => createNotice("failure", text)),
    warnings.filter(Boolean).map((text) => createNotice("warning", text)),
  ];
}

/** `counts` is the document of /v1/providers. */
export function renderTaskNotices(counts) {
  const createCountNotice = (label, count, viewName, parameters) =>
    count > 0 &&
    createNotice("warning", createLink(`${label}: ${formatCount(count)}`, viewName, parameters));
  return [
    counts.unconfirmed_shard_count > 0 &&
      createNotice(
        "failure",
        `Data may be lost: ${counts.unconfirmed_shard_count} shards may be restored copies, and hold ` +
          'the calls that are unsafe to repeat. If no disk was restored, run "baton cluster ' +
          'confirm-disks". Otherwise run "baton cluster accept-data-loss".',
      ),
    createCountNotice("Tasks held after a data loss", counts.held_task_count, "tasks", {
      held: "true",
    }),
    createCountNotice("Effects that lost writes may have sent", counts.held_effect_count, "unresolved"),
    counts.held_task_count + counts.held_effect_count > 0 &&
      createNotice(
        "neutral",
        "To let held tasks continue: 1. Start the workers. 2. Repeat the signals that were lost. " +
          "3. Export the calls that the providers have applied. 4. Run " +
          '"baton cluster reconcile --applied FILE". A few tasks can be resolved and released here.',
      ),
    createCountNotice("Suspended tasks", counts.suspended_task_count, "tasks", {
      state: "suspended",
    }),
    createCountNotice("Failed compensations", counts.compensation_failed_task_count, "tasks", {
      state: "compensation_failed",
    }),
    counts.providers
      .filter(({ state }) => state !== "active")
      .map(({ name }) => createNotice("warning", `Provider ${name} is paused, so its calls wait.`)),
    counts.providers.map(({ name, conflicted_count }) =>
      createCountNotice(`Conflicted effects of ${name}`, conflicted_count, "conflicted", {
        provider: name,
      }),
    ),
    counts.tasks_without_worker.map(({ type, type_version = "", task_count }) =>
      createCountNotice(
        `Tasks waiting for a worker of type ${type}${type_version && ` v${type_version}`}`,
        task_count,
        "tasks",
        { type, type_version, without_worker: "true" },
      ),
    ),
  ];
}

function describeExpiringCertificates(node) {
  return Object.entries(node.certificate_expiries ?? {})
    .filter(([, expiry]) => Date.parse(expiry) < Date.now() + CERTIFICATE_WARNING_MILLIS)
    .map(([name, expiry]) => `The ${name} certificate of ${node.name} expires at ${expiry}.`);
}
