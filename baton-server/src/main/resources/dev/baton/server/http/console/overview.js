// Regions, live charts, providers, workers and shard leaders.

import { openActionDialog } from "./action-dialog.js";
import { encodePath, getJson, postJson } from "./api.js";
import { Chart } from "./chart.js";
import { renderClusterNotices, renderProgressNotice, renderTaskNotices } from "./cluster-notices.js";
import {
  createBadge,
  createButton,
  createElement,
  createIncompleteNotice,
  createLink,
  createTable,
  formatAttribution,
  formatCount,
  updateChildren,
} from "./dom.js";
import { createConsoleLink, getCluster, isPermitted } from "./session.js";

const sumBy = (items, getValue) => items.reduce((sum, item) => sum + getValue(item), 0);

export function showOverview(page) {
  const [summary, taskNotices, regions, providers, members] = Array.from({ length: 5 }, () =>
    createElement("div"),
  );
  // The links to the other servers' consoles are needed most when this server has failed.
  members.className = "read-only";
  const charts = {
    calls: new Chart("Provider calls per second", "#3b74e6"),
    delay: new Chart("Mean call delay (ms)", "#8b5cd6"),
    unresolved: new Chart("Unresolved effects", "#d98613"),
    tasks: new Chart("Live tasks", "#1d9a6c"),
  };
  const chartElements = Object.values(charts).map((chart) => chart.element);
  page.append(
    summary,
    taskNotices,
    regions,
    createElement("div", { className: "cards" }, chartElements),
    providers,
    members,
  );

  // The two requests are polled separately, because only the second needs a quorum.
  let previousNodes = [];
  page.pollTask([summary, regions, members, charts.calls.element, charts.delay.element], async () => {
    let nodes = [];
    try {
      const cluster = await getCluster();
      nodes = cluster.nodes;
      const title = createElement("h1", {}, `Cluster ${cluster.cluster_name}`);
      updateChildren(summary, title, renderProgressNotice(cluster), renderClusterNotices(cluster));
      updateChildren(regions, renderRegions(cluster));
      updateChildren(members, renderWorkers(cluster), renderServers(cluster));
    } finally {
      const { callsPerSecond, meanDelayMillis } = computeRates(previousNodes, nodes);
      previousNodes = nodes;
      charts.calls.addSample(callsPerSecond);
      charts.delay.addSample(meanDelayMillis);
    }
  });
  page.pollTask([taskNotices, providers, charts.unresolved.element, charts.tasks.element], async () => {
    let listing;
    try {
      listing = await getJson("v1/providers");
      updateChildren(taskNotices, renderTaskNotices(listing));
      updateChildren(providers, renderProviders(listing));
    } finally {
      const isComplete = listing && !listing.incomplete;
      const countUnresolved = (provider) => provider.unresolved_count;
      charts.unresolved.addSample(isComplete ? sumBy(listing.providers, countUnresolved) : null);
      charts.tasks.addSample(isComplete ? listing.live_task_count : null);
    }
  });
}

/** Uses the servers that answered both times and did not restart in between. */
function computeRates(previousNodes, nodes) {
  const deltas = nodes.flatMap(({ name, calls }) => {
    const previous = previousNodes.find((node) => node.name === name)?.calls;
    if (!calls || !previous || calls.uptime_ms <= previous.uptime_ms) {
      return [];
    }
    return Object.fromEntries(Object.keys(calls).map((key) => [key, calls[key] - previous[key]]));
  });
  const callsPerSecond = sumBy(deltas, (delta) => (1000 * delta.finished_count) / delta.uptime_ms);
  const delayCount = sumBy(deltas, (delta) => delta.delay_count);
  const delaySumMillis = sumBy(deltas, (delta) => delta.delay_sum_us / 1000);
  return {
    callsPerSecond: deltas.length > 0 ? callsPerSecond : null,
    meanDelayMillis: delayCount > 0 ? delaySumMillis / delayCount : null,
  };
}

function renderRegions(cluster) {
  const regions = [...Map.groupBy(cluster.nodes, (node) => node.region)];
  const cards = regions.map(([name, nodes]) => renderRegion(name, nodes, cluster));
  return createElement("div", { className: "cards" }, cards, renderLoad(cluster.load));
}

function renderLoad(load) {
  const hasPercent = load.two_region_percent !== undefined;
  return (
    load.limiting_node &&
    createElement(
      "section",
      { className: "card" },
      createElement("h3", {}, hasPercent ? `Load: ${load.two_region_percent}% of two regions' CPU` : "Load"),
      `Limited by server ${load.limiting_node}: ${load.limiting_cause}.`,
    )
  );
}

function renderRegion(name, nodes, cluster) {
  const readyCount = nodes.filter((node) => node.ready).length;
  const leaderCount = sumBy(nodes, (node) => node.leader_count);
  const workerCount = cluster.workers.filter((worker) => worker.region === name).length;
  const isEvacuated = cluster.evacuated_region === name;
  return createElement(
    "section",
    { className: "card" },
    createElement("h3", {}, `Region ${name} `, createBadge(getRegionState(nodes, isEvacuated))),
    `Servers ready: ${readyCount}/${nodes.length} · Leaders: ${leaderCount} · Workers: ${workerCount}`,
    isPermitted("evacuateLeaders") &&
      (isEvacuated || !cluster.evacuated_region) &&
      createElement("p", {}, createEvacuationButton(name, isEvacuated)),
  );
}

function createEvacuationButton(name, isEvacuated) {
  const action = isEvacuated ? "Restore" : "Evacuate";
  const description = isEvacuated
    ? "Its shards return one after the other."
    : "The other regions lead its shards and make its calls. It keeps its replicas.";
  const submit = (values) => postJson(encodePath`v1/cluster/regions/${name}/${action.toLowerCase()}`, values);
  return createButton(`${action} leaders`, () =>
    openActionDialog({ title: `${action} the leaders of region ${name}`, description, submit }),
  );
}

function getRegionState(nodes, isEvacuated) {
  if (nodes.every((node) => !node.reachable)) {
    return "unreachable";
  }
  const isHealthy = (node) =>
    getNodeState(node) === "ready" && node.unreachable_providers.length === 0 && !node.incomplete_replica_count;
  if (!nodes.every(isHealthy)) {
    return "degraded";
  }
  return isEvacuated ? "evacuated" : "healthy";
}

function getNodeState(node) {
  if (!node.reachable) {
    return "unreachable";
  }
  if (node.draining) {
    return "draining";
  }
  if (!node.ready) {
    return "not_ready";
  }
  if (node.load?.slow_cause) {
    return "slow";
  }
  return node.load?.overload_cause ? "overloaded" : "ready";
}

function formatLongestDelay(delaysMillis) {
  const [stage, millis] = Object.entries(delaysMillis).reduce((longest, entry) =>
    entry[1] > longest[1] ? entry : longest,
  );
  return millis > 0 && `${stage.replace("_", " ")}: ${formatCount(millis)} ms`;
}

function renderProviders(listing) {
  const columns = {
    Provider: (provider) => provider.name,
    State: (provider) => createBadge(provider.state),
    "Unresolved effects": (provider) =>
      createLink(formatCount(provider.unresolved_count), "unresolved", { provider: provider.name }),
    "Conflicted effects": (provider) =>
      createLink(formatCount(provider.conflicted_count), "conflicted", { provider: provider.name }),
    "Paused by": (provider) => formatAttribution(provider.paused_by),
  };
  if (isPermitted("pauseProvider")) {
    columns.Actions = ({ name, state }) => [
      state !== "paused" &&
        createProviderButton(name, "Pause", "New calls wait. Open calls finish."),
      " ",
      state !== "active" && createProviderButton(name, "Resume", "The waiting calls are sent."),
    ];
  }
  return [
    createElement("h2", {}, "Providers"),
    createIncompleteNotice(listing.unreachable_shards),
    createTable(listing.providers, columns, "No provider is configured."),
  ];
}

function createProviderButton(name, action, description) {
  const path = encodePath`v1/providers/${name}/${action.toLowerCase()}`;
  const submit = (values) => postJson(path, values);
  return createButton(action, () =>
    openActionDialog({ title: `${action} provider ${name}`, description, submit }),
  );
}

function renderWorkers(cluster) {
  const columns = {
    Worker: (worker) => worker.name,
    Region: (worker) => worker.region,
    Release: (worker) => worker.version,
    "Task types": (worker) =>
      worker.task_types.map((type) => `${type.name} v${type.version}`).join(", "),
    "Connected to": (worker) => worker.nodes.join(", "),
  };
  return [createElement("h2", {}, "Workers"), createTable(cluster.workers, columns, "None.")];
}

function renderServers(cluster) {
  const shardsByLeader = Map.groupBy(cluster.shards, (shard) => shard.leader);
  const columns = {
    Server: (node) => [node.name, node.name === cluster.observer && " (this server)"],
    Region: (node) => node.region,
    State: (node) => createBadge(getNodeState(node)),
    Release: (node) => node.version,
    Console: (node) => createConsoleLink(node.address, node),
    "Leads shards": (node) =>
      shardsByLeader
        .get(node.name)
        ?.map((shard) => shard.index)
        .join(", "),
    CPU: (node) => node.load && `${node.load.cpu_percent}%`,
    "Longest delay": (node) => node.load && formatLongestDelay(node.load.delays_ms),
    "Open calls": (node) => node.calls && formatCount(node.calls.open_count),
    "Unreachable providers": (node) => node.unreachable_providers.join(", "),
  };
  return [createElement("h2", {}, "Servers"), createTable(cluster.nodes, columns)];
}
