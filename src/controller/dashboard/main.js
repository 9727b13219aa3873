// Reads the API once a second, works out one view of the mesh, and has each panel draw it.

import { drawAttacks } from "./attacks.js";
import { drawClients } from "./clients.js";
import { fill, html, si, sum } from "./draw.js";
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

/** @param {any} site Or one of its machines. @param {any} planned What steering says of it. */
function viewSite(site, planned) {
  /** @type {any[]} */
  const loads = (site.up && site.steering?.links) || [];
  /** @type {any[]} */
  const sessions = (site.up && site.bgp?.sessions) || [];
  const bits = sum(loads, (link) => link.offered_gbps * 1e9);
  const packets = sum(loads, (link) => link.offered_mpps * 1e6);
  const announcing = sessions.some((session) => session.exporting);
  const leased = site.up && site.rules?.lease_s > 0;
  const machines = site.machines ? ` from ${site.machines_in_service} of ${site.machines.length}` : "";
  return {
    name: String(site.name),
    location: /** @type {number[]} */ (site.location),
    up: Boolean(site.up),
    capacity: site.capacity_gbps * 1e9,
    fullness: Math.max(bits / 1e9 / site.capacity_gbps, packets / 1e6 / site.capacity_mpps, site.up ? planned?.utilisation ?? 0 : 0),
    state: !site.up ? "down" : announcing ? `announcing${machines}` : planned?.drained || site.steering?.drained ? "drained" : leased ? "withdrawn" : "no lease",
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
    refused: sum(gateways, (gateway) =>
      rateOf(gateway, "refused", gateway.proxy?.refused_requests + gateway.proxy?.refused_connections || 0)),
    gateways: gateways.length,
    gatewaysUp: sum(gateways, (gateway) => Number(gateway.up)),
  };
}

/** @param {any} status @returns {any[]} */
function machinesOf(status) {
  return status.sites.flatMap((/** @type {any} */ site) => site.machines ?? [site]);
}

/** @param {any} status @param {any} steering @param {any} history @param {any} attacks */
function makeView(status, steering, history, attacks) {
  /** @type {any[]} */
  const sites = status.sites;
  /** @type {Map<string, number>} */
  const drops = new Map();
  for (const machine of machinesOf(status)) {
    for (const reason of status.drop_reasons) {
      drops.set(reason, (drops.get(reason) ?? 0) + rateOf(machine, reason, machine.filter?.packets[reason]));
    }
  }
  const leader = status.controllers.find((/** @type {any} */ controller) => controller.name === status.leader);
  return {
    status, steering, history, attacks, drops,
    refusedSyns: sum(machinesOf(status), (machine) => rateOf(machine, "syn_refused", machine.filter?.packets.syn_refused)),
    rules: leader?.rules?.capacity === undefined ? undefined : leader.rules,
    sites: sites.map((site) => ({
      ...viewSite(site, steering?.sites.find((/** @type {any} */ other) => other.name === site.name)),
      machines: /** @type {any[]} */ (site.machines ?? []).map((machine) => viewSite(machine, undefined)),
    })).sort((a, b) => b.fullness - a.fullness),
    origins: /** @type {any[]} */ (status.origins).map(viewOrigin),
  };
}

/**
 * The controller's verdict, and then what else is worth a glance.
 * @param {View} view
 */
function condition({ status, steering, sites, origins, refusedSyns }) {
  /** @type {any[]} */
  const nodes = [...machinesOf(status), ...status.origins.flatMap((/** @type {any} */ origin) => origin.gateways)];
  const full = sum(sites, (site) => Number(site.fullness > 1));
  const refused = refusedSyns + sum(origins, (origin) => origin.refused);
  const notes = [
    status.obstacles.find((/** @type {string} */ obstacle) => !status.troubles.includes(obstacle)),
    full > 0 ? `${full} of ${sites.length} sites over capacity` : steering?.phase === "attack" ? "Holding the attack plan" : "",
    nodes.some((node) => node.up && node.proxy?.under_siege) ? "Under siege" : "",
    refused > 0 ? `Refusing ${si(refused, "/s")}` : "",
    nodes.some((node) => node.up && node.filter?.count_only) ? "Count-only: rules drop nothing" : "",
  ].filter(Boolean);
  return [html("span", status.troubles.length > 0 ? "bad" : "good", status.troubles.join(" · ") || "Calm"),
    ...notes.map((note) => html("span", "bad", ` · ${note}`)),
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

let refreshes = 0;
/** @type {any} */
let history;

async function refresh() {
  try {
    const [status, steering, attacks] = await Promise.all([read("v1/status"),
      ...["v1/steering", "v1/attacks?count=20"].map((path) => read(path).catch(() => undefined))]);
    if (refreshes % 5 === 0) history = await read("v1/history");
    refreshes++;
    const view = makeView(status, steering, history, attacks);
    fill("mesh", status.name);
    fill("condition", ...condition(view));
    for (const draw of [drawClients, drawAttacks, drawMap, ...panels]) draw(view);
    document.body.className = "";
  } catch (error) {
    fill("condition", html("span", "bad", `Not up to date: ${error}`));
    document.body.className = "stale";
  }
  setTimeout(refresh, 1000);
}

refresh();
