// Reads the API once a second, works out one view of the mesh, and has each panel draw it.

import { fill, html, sum } from "./draw.js";
import { drawMap } from "./map.js";
import { panels } from "./panels.js";

/** @typedef {ReturnType<typeof makeView>} View */

/** @type {Map<string, {at: number, total: number, rate: number}>} */
const counters = new Map();

/**
 * The rate of one of a node's counters, by the node's own clock.
 * @param {any} node @param {string} name @param {number} total
 */
function rateOf(node, name, total = 0) {
  const key = `${node.name}/${name}`;
  const last = counters.get(key);
  if (!node.up) return 0;
  if (last && last.at === node.uptime_s) return last.rate;
  const rate = last && node.uptime_s > last.at ? Math.max(0, total - last.total) / (node.uptime_s - last.at) : 0;
  counters.set(key, { at: node.uptime_s, total, rate });
  return rate;
}

/** @param {any} site @param {any} steering */
function viewSite(site, steering) {
  /** @type {any[]} */
  const loads = (site.up && site.steering?.links) || [];
  /** @type {any[]} */
  const sessions = (site.up && site.bgp?.sessions) || [];
  const bits = sum(loads, (link) => link.offered_gbps * 1e9);
  const packets = sum(loads, (link) => link.offered_mpps * 1e6);
  const planned = steering?.sites.find((/** @type {any} */ other) => other.name === site.name);
  const announcing = sessions.some((session) => session.exporting);
  const leased = site.up && site.rules?.lease_s > 0;
  return {
    name: String(site.name),
    location: /** @type {number[]} */ (site.location),
    up: Boolean(site.up),
    capacity: site.capacity_gbps * 1e9,
    fullness: Math.max(bits / 1e9 / site.capacity_gbps, packets / 1e6 / site.capacity_mpps, site.up ? planned?.utilisation ?? 0 : 0),
    state: !site.up ? "down" : announcing ? "announcing" : planned?.drained ? "drained" : leased ? "withdrawn" : "no lease",
    ruleVersion: site.rules?.enforced,
    links: sessions.map(({ neighbour, established }) => ({
      name: String(neighbour),
      state: established ? String(loads.find((link) => link.neighbour === neighbour)?.lever) : "down",
    })),
    bits, packets, announcing, leased,
  };
}

/** @param {any} origin */
function viewOrigin(origin) {
  /** @type {any[]} */
  const gateways = origin.gateways;
  return {
    name: String(origin.name),
    location: /** @type {number[]} */ (gateways[0].location),
    cap: Number(origin.cap_rps),
    granted: sum(gateways, (gateway) => rateOf(gateway, "granted", gateway.cap?.granted)),
    refused: sum(gateways, (gateway) => rateOf(gateway, "refused", gateway.cap?.refused)),
    gateways: gateways.length,
    gatewaysUp: sum(gateways, (gateway) => Number(gateway.up)),
  };
}

/** @param {any} status @param {any} steering */
function makeView(status, steering) {
  /** @type {any[]} */
  const sites = status.sites;
  /** @type {Map<string, number>} */
  const drops = new Map();
  for (const site of sites) {
    for (const reason of status.drop_reasons) {
      drops.set(reason, (drops.get(reason) ?? 0) + rateOf(site, reason, site.filter?.packets[reason]));
    }
  }
  const leader = status.controllers.find((/** @type {any} */ controller) => controller.name === status.leader);
  return {
    status, steering, drops,
    rules: leader?.rules?.capacity === undefined ? undefined : leader.rules,
    sites: sites.map((site) => viewSite(site, steering)).sort((a, b) => b.fullness - a.fullness),
    origins: /** @type {any[]} */ (status.origins).map(viewOrigin),
    sources: sites.filter((site) => site.up)
      .flatMap((site) => (site.filter?.top_sources ?? []).map((/** @type {any} */ source) => ({ ...source, site: site.name })))
      .sort((a, b) => b.packets_per_s - a.packets_per_s),
  };
}

/** @param {View} view */
function condition({ status, steering, sites, origins }) {
  const down = sum(sites, (site) => Number(!site.up)) + sum(origins, (origin) => origin.gateways - origin.gatewaysUp);
  const full = sum(sites, (site) => Number(site.fullness > 1));
  /** @type {any[]} */
  const nodes = [...status.sites, ...status.origins.flatMap((/** @type {any} */ origin) => origin.gateways), ...status.controllers];
  const unready = nodes.filter((node) => node.up && node.lacks?.length > 0);
  const troubles = [
    status.leader ? "" : "No controller leads",
    full > 0 ? `Under attack, ${full} of ${sites.length} sites over capacity` : steering?.phase === "attack" ? "Holding the attack plan" : "",
    down > 0 ? `${down} down` : "",
    unready.length > 1 ? `${unready.length} not ready` : unready.map((node) => `${node.name} lacks ${node.lacks[0]}`).join(),
    nodes.some((node) => node.up && node.filter?.count_only) ? "Count-only: rules drop nothing" : "",
  ].filter(Boolean);
  return [html("span", troubles.length > 0 ? "bad" : "good", troubles.join(" · ") || "Calm"),
    html("span", "faint", steering ? ` · steering: ${steering.mode}` : "")];
}

/** @param {string} path */
async function read(path) {
  const patience = new AbortController();
  setTimeout(() => patience.abort(), 3000);
  const response = await fetch(path, { signal: patience.signal });
  if (!response.ok) throw new Error(`${path} answered ${response.status}`);
  return response.json();
}

async function refresh() {
  try {
    const [status, steering] = await Promise.all([read("v1/status"), read("v1/steering").catch(() => undefined)]);
    const view = makeView(status, steering);
    fill("mesh", status.name);
    fill("condition", ...condition(view));
    for (const draw of [drawMap, ...panels]) draw(view);
    document.body.className = "";
  } catch (error) {
    fill("condition", html("span", "bad", `Not up to date: ${error}`));
    document.body.className = "stale";
  }
  setTimeout(refresh, 1000);
}

refresh();
