// Each function draws one panel from the present view of the mesh.

import { bar, fill, html, percent, si, sparkline, sum, table, tone } from "./draw.js";

/** @typedef {import("./main.js").View} View */

const HISTORY_LENGTH = 120;
/** @type {Map<string, number[]>} */
const history = new Map();

/** @param {View} view */
function drawFigures({ sites, origins, drops, steering, rules }) {
  /** @param {string} label @param {number} value @param {string} text */
  const figure = (label, value, text) => {
    const values = [...(history.get(label) ?? []), value].slice(-HISTORY_LENGTH);
    history.set(label, values);
    return html("div", "", html("span", "faint", label), html("strong", "", text), sparkline(values, HISTORY_LENGTH));
  };
  const bits = sum(sites, (site) => site.bits);
  const dropped = sum([...drops.values()], (rate) => rate);
  const requests = sum(origins, (origin) => origin.granted);
  const announcing = sum(sites, (site) => Number(site.announcing));
  const missed = steering?.missed_share ?? 0;
  fill("figures",
    figure("Offered", bits, si(bits, "bit/s")),
    figure("Dropped by filters", dropped, si(dropped, "pps")),
    figure("Requests to origins", requests, si(requests, "/s")),
    figure("Requests late (estimate)", missed, steering ? percent(missed, 1) : "–"),
    figure("Sites announcing", announcing, `${announcing} of ${sites.length}`),
    figure("Rule lag", rules?.lag_s ?? 0, rules ? `${Math.round(1000 * rules.lag_s)} ms` : "–"));
}

/** @param {View} view */
function drawOrigins({ origins, refusedSyns }) {
  fill("origins", table(["Origin", "", "Sent / cap", "Refused", "Gateways"], origins.map((origin) => [
    origin.name, bar(origin.granted / origin.cap), `${si(origin.granted)} / ${si(origin.cap)}`,
    html("span", origin.refused > 0 ? "warn" : "", si(origin.refused)),
    html("span", origin.gatewaysUp < origin.gateways ? "bad" : "", `${origin.gatewaysUp} of ${origin.gateways}`)])),
  html("p", refusedSyns > 0 ? "warn" : "faint", `New connections refused at the sites: ${si(refusedSyns, "/s")}`));
}

/** @param {View} view */
function drawRules({ rules, sites }) {
  if (!rules) return fill("rules", html("p", "warn", "No controller leads, so rules cannot change."));
  const leased = sum(sites, (site) => Number(site.leased));
  fill("rules", table(["In force", "Acknowledged", "Sites with a lease"], [[
    `${si(rules.rules)} of ${si(rules.capacity)}`, `version ${rules.acknowledged}`,
    html("span", leased < sites.length ? "warn" : "", `${leased} of ${sites.length}`)]]));
}

/** @param {View} view */
function drawControllers({ status }) {
  fill("controllers", ...status.controllers.map((/** @type {any} */ { name, up, store }) => {
    const state = !up ? "down" : name === status.leader ? "leads" : store?.state ?? "starting";
    return html("span", `chip ${["leads", "serving"].includes(state) ? "good" : "bad"}`, `${name} ${state}`);
  }));
}

/** @param {View} view */
function drawDecisions({ steering }) {
  // The list stands still while the operator has an entry open.
  if (document.querySelector("#decisions details[open]")) return;
  const entries = [...(steering?.decisions ?? [])].sort((a, b) => a.age_s - b.age_s).map((decision) => {
    const shares = [["late if left alone", decision.without_changes], ["forecast", decision.forecast], ["outcome", decision.outcome]]
      .filter(([, figures]) => figures).map(([label, figures]) => `${label} ${percent(figures.missed_share, 1)}`);
    return html("details", "",
      html("summary", "", html("span", "faint", `${Math.round(decision.age_s)} s ago `),
        `${decision.changes.length} ${decision.advice ? "advised" : "changed"}: ${decision.cause}`,
        html("div", "faint", shares.join(" · "))),
      ...decision.changes.map((/** @type {any} */ change) =>
        html("p", "", `${change.link}: ${change.from} → ${change.to} `, html("span", "faint", change.reason))));
  });
  fill("decisions", ...(entries.length > 0 ? entries : [html("p", "faint", "None.")]));
}

/** @param {View} view */
function drawDrops({ drops }) {
  const rows = [...drops].filter(([, rate]) => rate >= 0.5).sort((a, b) => b[1] - a[1]);
  fill("drops", table(["Reason", "", "Rate"], rows.map(([reason, rate]) => [reason, bar(rate / rows[0][1], "warn"), si(rate)])));
}

/** @param {View} view */
function drawSources({ sources }) {
  fill("sources", table(["Source", "Site", "Packets/s", "Dropped"], sources.slice(0, 20).map((source) =>
    [source.source, source.site, si(source.packets_per_s), percent(source.dropped_share)])));
}

/** @param {View} view */
function drawSites({ sites }) {
  fill("sites", table(["Site", "State", "Full", "", "Offered", "", "Capacity", "Rules", "Neighbours"], sites.map((site) => [
    site.name, html("span", site.announcing ? "good" : site.up ? "warn" : "bad", site.state),
    html("span", tone(site.fullness), percent(site.fullness)), bar(site.fullness),
    si(site.bits, "bit/s"), si(site.packets, "pps"), si(site.capacity, "bit/s"), String(site.ruleVersion ?? "–"),
    html("span", "", ...site.links.map(({ name, state }) =>
      html("span", `chip ${state === "announce" ? "faint" : state === "down" ? "bad" : "warn"}`,
        state === "announce" ? name : `${name} ${state}`)))])));
}

export const panels = [drawFigures, drawOrigins, drawRules, drawControllers, drawDecisions, drawDrops, drawSources, drawSites];
