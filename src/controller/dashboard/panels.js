// Each function draws one panel from the present view of the mesh.

import { largestFirst } from "./attacks.js";
import { bar, fill, html, percent, si, sum, table, tone } from "./draw.js";

/** @typedef {import("./main.js").View} View */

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
  fill("rules", table(["In force", "Acknowledged", "Lag", "Leased sites"], [[
    `${si(rules.rules)} of ${si(rules.capacity)}`, `version ${rules.acknowledged}`, `${Math.round(1000 * (rules.lag_s ?? 0))} ms`,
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
function drawSources({ status: { traffic } }) {
  fill("sources", table(["Source", "Kind", "Rate"], [
    ...largestFirst(traffic.bots.sources).map(([source, rate]) => [source, "bot", si(rate, "/s")]),
    ...largestFirst(traffic.flood.sources).map(([source, rate]) => [source, "flood", si(rate, "pps")])]));
}

/** @param {View} view */
function drawSites({ sites }) {
  fill("sites", table(["Site", "State", "Full", "", "Offered", "", "Capacity", "Rules", "Neighbours"],
    sites.flatMap((site) => [site, ...site.machines]).map((site) => [
    html("span", sites.some((other) => other === site) ? "" : "machine", site.name), html("span", site.announcing ? "good" : site.up ? "warn" : "bad", site.state),
    html("span", tone(site.fullness), percent(site.fullness)), bar(site.fullness),
    si(site.bits, "bit/s"), si(site.packets, "pps"), si(site.capacity, "bit/s"), String(site.ruleVersion ?? "–"),
    html("span", "", ...site.links.map(({ name, state }) =>
      html("span", `chip ${state === "announce" ? "faint" : state === "down" ? "bad" : "warn"}`,
        state === "announce" ? name : `${name} ${state}`)))])));
}

export const panels = [drawOrigins, drawRules, drawControllers, drawDecisions, drawDrops, drawSources, drawSites];
