// The list of attacks. Each opens into its report.

import { total } from "./clients.js";
import { fill, html, percent, si, sum, table, wait } from "./draw.js";

/** The reports that the reader has opened or closed. @type {Map<number, boolean>} */
const chosen = new Map();
let drawn = "";

/** @param {number} unix */
function time(unix) {
  return `${new Date(1000 * unix).toISOString().slice(0, 19).replace("T", " ")} UTC`;
}

/** @param {Record<string, number>} rates */
export function largestFirst(rates) {
  return Object.entries(rates).sort((a, b) => b[1] - a[1]);
}

/**
 * A flood's traits, whose requests are refused, and a rule to paste.
 * @param {any} requests @returns {Node[]}
 */
function signature(requests) {
  if (!requests) return [];
  const headings = ["Requests/s", "Usual", "Refused/s"];
  /** @param {any} rates */
  const cells = (rates) => [si(rates.per_s), si(rates.usual_per_s), si(rates.refused_per_s)];
  /** @type {any[]} */
  const traits = requests.outgrown;
  return [html("div", "signature",
    table(["Trait", "Value", ...headings], traits.map((each) => [each.trait, each.value || "(none)", ...cells(each)])),
    table(["Sources", ...headings], Object.entries(requests.sources).map(([kind, rates]) => [kind, ...cells(rates)])),
    ...requests.rule ? [html("p", "faint", `This rule matches them, and up to ${si(requests.rule_usual_per_s)} of customers' requests a second:`),
      html("code", "", `seawall rules add '${requests.rule}'`)] : [])];
}

/** @param {any} attack @param {string} unit */
function details(attack, unit) {
  /** @param {string} title @param {...Node} parts */
  const column = (title, ...parts) => html("div", "", html("h3", "", title), ...parts);
  /** @type {any[]} */
  const steps = attack.steering;
  return html("div", "report",
    column("Effect on clients",
      table(["Service", "Answered", "Refused", "Failed", "Wait at p99"], Object.entries(attack.services).map(([name, got]) =>
        [name, si(got.answered), si(got.refused), si(got.failed), got.wait_p99_s === null ? "–" : wait(got.wait_p99_s)])),
      html("p", "faint", `About ${si(attack.refused_connections)} new connections refused, and ${si(attack.late_requests)} requests delayed by full links.`)),
    column("Vectors", table(["Vector", "Share"], largestFirst(attack.vectors)
      .map(([vector, amount]) => [vector, percent(amount / total(attack.vectors), 1)])),
    html("p", "faint", attack.kind === "bots" ? `${si(attack.bans)} bans.` : `Sites were offered up to ${si(attack.peak.offered_bits_per_s, "bit/s")}.`)),
    column("Top sources", table(["Source", "Peak"], largestFirst(attack.sources).map(([source, rate]) => [source, si(rate, unit)]))),
    column("What steering did", ...steps.map((step) => html("p", "",
      `${time(step.unix_s).slice(11)} ${step.changes} ${step.advice ? "advised" : "changed"}: ${step.cause}`,
      html("div", "faint", step.first_changes.join("; ") + (step.changes > step.first_changes.length ? "; …" : "")))),
    html("p", "faint", steps.length === 0 ? "Nothing." : attack.steering_steps > steps.length ? `${attack.steering_steps - steps.length} more steps.` : "")));
}

/** @param {any} attack @param {number} now */
function entry(attack, now) {
  const unit = attack.kind === "flood" ? "pps" : "/s";
  const isOpen = attack.end_unix_s === null;
  const quiet = Math.round(now - attack.last_seen_unix_s);
  const state = !isOpen ? "ended" : quiet > 3 ? `quiet for ${quiet} s` : "going on";
  /** @type {any[]} */
  const services = Object.values(attack.services);
  const asked = sum(services, (got) => got.answered + got.refused + got.failed);
  const facts = [
    `${time(attack.start_unix_s)}, for ${Math.round(attack.last_seen_unix_s - attack.start_unix_s)} s`,
    attack.bursts > 1 ? `${attack.bursts} bursts` : "",
    `peak ${si(attack.peak.per_s, unit)}`,
    asked >= 1 ? `${percent(sum(services, (got) => got.answered) / asked, 1)} of clients' requests answered` : "",
  ];
  const summary = html("summary", "", html("span", `chip ${isOpen ? "bad" : "faint"}`, state),
    html("b", "", ` ${attack.id}. ${attack.title} `), html("span", "faint", facts.filter(Boolean).join(" · ")));
  const element = html("details", "", summary, ...signature(attack.requests), details(attack, unit));
  element.toggleAttribute("open", chosen.get(attack.id) ?? isOpen);
  summary.addEventListener("click", () => chosen.set(attack.id, !element.hasAttribute("open")));
  return element;
}

/** @param {import("./main.js").View} view */
export function drawAttacks({ attacks }) {
  /** @type {any[] | undefined} */
  const list = attacks?.attacks;
  // The list stands still while nothing changes, or while the reader selects an address in it.
  const content = JSON.stringify(list?.some((attack) => attack.end_unix_s === null) ? attacks : list ?? null);
  const selection = getSelection();
  if (content === drawn || (selection?.type === "Range" && document.getElementById("attacks")?.contains(selection.anchorNode))) return;
  drawn = content;
  if (!list) return fill("attacks", html("p", "warn", "Only a leader can list them."));
  fill("attacks", ...(list.length > 0 ? list.map((attack) => entry(attack, attacks.unix_s)) : [html("p", "faint", "None.")]));
}
