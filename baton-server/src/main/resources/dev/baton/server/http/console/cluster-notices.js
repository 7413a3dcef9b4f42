// Everything on the overview that needs an operator.

import { createLink, createNotice, formatCount } from "./dom.js";

/** `cluster` is the document of /v1/cluster. */
export function renderClusterNotices(cluster) {
  const regions = [...Map.groupBy(cluster.nodes, (node) => node.region)];
  const leaderlessCount = cluster.shards.filter((shard) => !shard.leader).length;
  const failures = [
    ...regions
      .filter(([, nodes]) => nodes.every((node) => !node.reachable))
      .map(([name]) => `Region ${name} is unreachable from server ${cluster.observer}.`),
    leaderlessCount > 0 && `${leaderlessCount} of ${cluster.shards.length} shards have no leader.`,
    ...describeDataLoss(cluster.nodes),
    cluster.workers.length === 0 && "No worker is connected, so no task can make progress.",
    ...cluster.nodes.flatMap(describeExpiringCertificates),
  ];
  const warnings = [
    ...cluster.nodes
      .filter((node) => node.slow_cause)
      .map((node) => `Server ${node.name} is slow: ${node.slow_cause}.`),
    ...regions
      .filter(([, nodes]) => nodes.some((node) => node.leaders_evacuated))
      .map(([name]) => `The leaders of region ${name} are evacuated until "baton cluster restore-leaders".`),
  ];
  return [
    failures.filter(Boolean).map((text) => createNotice("failure", text)),
    warnings.map((text) => createNotice("warning", text)),
  ];
}

/** `counts` is the document of /v1/providers. */
export function renderTaskNotices(counts) {
  const createCountNotice = (label, count, viewName, parameters) =>
    count > 0 &&
    createNotice("warning", createLink(`${label}: ${formatCount(count)}`, viewName, parameters));
  return [
    createCountNotice("Suspended tasks", counts.suspended_task_count, "tasks", {
      state: "suspended",
    }),
    createCountNotice("Failed compensations", counts.compensation_failed_task_count, "tasks", {
      state: "compensation_failed",
    }),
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
        { type, type_version },
      ),
    ),
  ];
}

function describeDataLoss(nodes) {
  const formatShards = (fieldName) =>
    [...new Set(nodes.flatMap((node) => node[fieldName]))].sort((a, b) => a - b).join(", ");
  const lostShards = formatShards("lost_shards");
  const unconfirmedShards = formatShards("unconfirmed_shards");
  const lostNames = nodes.filter((node) => node.lost_shards.length > 0).map((node) => node.name);
  return [
    lostShards &&
      `Data may be lost: two servers have lost their logs of shards ${lostShards} ` +
        `(reported by ${lostNames.join(", ")}). ` +
        'Put a current disk back, or run "baton cluster accept-data-loss".',
    unconfirmedShards &&
      `Data may be lost: shards ${unconfirmedShards} may be restored copies, and hold the calls ` +
        'that are unsafe to repeat. If no disk was restored, run "baton cluster confirm-disks". ' +
        'Otherwise run "baton cluster accept-data-loss".',
  ];
}

function describeExpiringCertificates(node) {
  return node.certificates
    .filter((certificate) => certificate.expiring)
    .map(({ name, expires_at }) => `The ${name} certificate of ${node.name} expires at ${expires_at}.`);
}
