// What the current token may do, and which servers can replace this one.

import { getJson } from "./api.js";
import { createElement } from "./dom.js";

let permittedOperations = new Set();
let alternativeNodes = [];

/** `operationId` names an operation of openapi.json. */
export const isPermitted = (operationId) => permittedOperations.has(operationId);

/** A history export is the one read that has no form without payloads. */
export const mayReadPayloads = () => isPermitted("exportHistory");

/** Returns the document of /v1/token. */
export async function loadSession() {
  const [token, openApi] = await Promise.all([getJson("v1/token"), getJson("openapi.json")]);
  permittedOperations = new Set(
    Object.values(openApi.paths)
      .flatMap(Object.values)
      .filter((operation) => operation["x-roles"]?.some((role) => token.roles.includes(role)))
      .map((operation) => operation.operationId),
  );
  if (isPermitted("getCluster")) {
    await getCluster();
  }
  return token;
}

/** Also saves one server of each other region, for the time when this server has failed. */
export async function getCluster() {
  const cluster = await getJson("v1/cluster");
  const nodesByRegion = Map.groupBy(cluster.nodes, (node) => node.region);
  nodesByRegion.delete(cluster.nodes.find((node) => node.name === cluster.observer)?.region);
  alternativeNodes = [...nodesByRegion.values()].map(
    (nodes) => nodes.find((node) => node.ready) ?? nodes[0],
  );
  return cluster;
}

export function createConsoleLink(label, node) {
  return createElement("a", { href: `//${node.address}/${location.hash}` }, label);
}

export function renderRegionLinks() {
  const links = alternativeNodes.map((node, index) => [
    index > 0 && " or ",
    createConsoleLink(`region ${node.region}`, node),
  ]);
  return links.length > 0 && [" Open this page in ", links, "."];
}
