// @ts-check
// The page from top to bottom: the verdict, the score, the promises, the timeline, the evidence, the figures.

/** @typedef {{name: string, count: number}} Tally */
/** @typedef {{at_s: number, kind: string, summary: string, history: string[]}} Violation */
/** @typedef {{owner: string, role: string, cores: number, us_per_request: number, busiest_thread: number}} RoleCost */
/** @typedef {{at_s: number, fault: string, impact_s: number, missed: number, failed: number, lost_outcomes: number}} FaultCost */

function drawHeader() {
  const broken = PROMISES.filter(([key]) => report.promises?.[key].violations > 0).length;
  const [tone, verdict] = !report.valid ? ["warn", "Invalid run"]
    : report.modelled ? ["soft", "Modelled"]
    : broken > 0 ? ["bad", `${counted(broken, "promise")} broken`]
    : ["good", "No promise broken"];
  const how = report.modelled ? "rates on virtual time" : `real packets at 1:${whole(report.scale)}`;
  const about = [counted(report.timeline.sites.length, "site"), how, `seed ${report.seed}`, `policy ${report.policy}`];
  return html("header", {},
    html("h1", {}, `Seawall: ${report.scenario}`),
    html("span", { class: "soft" }, about.join(" · ")),
    html("span", { class: `badge ${tone}` }, verdict));
}

function tellStory() {
  const { timeline, steering, connections, rules } = report;
  const peak = highest(timeline.flood_pps);
  const overloaded = timeline.sites.filter((/** @type {Site} */ site) => highest(site.load) > 1).length;
  return [
    peak > 0 && `A flood of up to ${compact(peak)} packets a second overloaded ${overloaded} of ${counted(timeline.sites.length, "site")}.`,
    steering.changes > 0 ? `The mesh made ${counted(steering.changes, "announcement change")}.` : "Steering changed no announcement.",
    connections?.moved > 0 && `Of ${counted(connections.moved, "connection")} whose site changed or failed, ${whole(connections.moved_survived)} survived.`,
    rules?.acked_per_s > 0 && `Rules changed ${whole(rules.acked_per_s)} times a second.`,
    report.recovery_s > 0 && `In the worst 5 s, ${percent(report.on_time_worst_5s)} of requests were on time.`,
  ].filter(Boolean).join(" ");
}

function drawScore() {
  /** @type {(label: string, share: number, kind: string) => Child[]} */
  const bar = (label, share, kind) =>
    [html("span", {}, label), html("div", { class: kind }, html("div", { style: `width:${100 * share}%` })), html("span", {}, percent(share))];
  /** @type {{policy: string, on_time: number, modelled: boolean}[]} */
  const others = report.comparisons;
  return html("section", { class: "card score" },
    html("div", {}, html("div", { class: "big" }, percent(report.on_time)), html("div", { class: "soft" }, "of clean requests on time")),
    html("p", {}, tellStory(), !report.valid && html("div", { class: "warn" }, `This run does not count: ${report.invalid_because.join("; ")}.`)),
    others.length > 0 && html("div", { class: "bars" },
      ...bar("this run", report.on_time, "bar own"),
      ...others.flatMap((other) => bar(other.policy + (other.modelled ? ", modelled" : ""), other.on_time, "bar"))));
}

function drawPromises() {
  return html("section", { class: "promises" }, ...PROMISES.map(([key, title]) => {
    const { verdict, cases, violations } = report.promises[key];
    const [tone, mark] = violations > 0 ? ["bad", "✕"] : cases > 0 ? ["good", "✓"] : ["soft", NONE];
    const count = violations > 0 ? counted(violations, "violation") : cases > 0 && `${compact(cases)} cases`;
    return html("a", { class: `card ${tone}`, href: violations > 0 ? `#${key}` : `#cases-${key}` },
      html("h3", {}, title), html("b", {}, `${mark} ${verdict} `), html("span", { class: "soft" }, count));
  }));
}

/** @type {(name: string, value: unknown) => string} A record's field, with times counted from time zero. */
function describeField(name, value) {
  if (Array.isArray(value)) return value.map((item) => `\n  ${describeFields(item)}`).join("");
  if (typeof value === "object" && value !== null) return `(${describeFields(value)})`;
  if (typeof value !== "number") return String(value);
  if (["at", "sent", "dialled", "established", "submitted", "answered"].includes(name)) {
    return value === 0 ? "never" : `${((value - report.zero_ns) / 1e9).toFixed(4)}s`;
  }
  return ["late", "service"].includes(name) ? `${(value / 1e6).toFixed(1)}ms` : String(value);
}

/** @type {(fields: object) => string} */
const describeFields = (fields) =>
  Object.entries(fields).sort(([, a], [, b]) => Number(Array.isArray(a)) - Number(Array.isArray(b)))
    .map(([name, value]) => `${name}=${describeField(name, value)}`).join("  ");

/** @type {(line: string, summary: string) => string[]} */
function describeRecord(line, summary) {
  // Hashes have more digits than a JavaScript number holds.
  const exact = line.replace(/"(hash|nonce|answer_for|id|request)":(\d+)/g, '"$1":"$2"');
  const [[kind, { at, ...fields }]] = Object.entries(JSON.parse(exact));
  if (fields.markers?.length > 12) {
    const named = summary.split(" ");
    fields.other_markers = fields.markers.length - 1;
    fields.markers = fields.markers.filter((/** @type {{marker: string}} */ change) => named.some((word) => word.replace(",", "") === change.marker));
  }
  return [describeField("at", at), kind.replace("_", " "), describeFields(fields)];
}

/** @type {(violation: Violation, index: number) => HTMLElement} */
function drawViolation({ at_s, kind, summary, history }, index) {
  return html("details", { class: "violation", ...(index === 0 && { open: "" }) },
    html("summary", {}, html("b", {}, kind), ` at ${at_s.toFixed(3)} s: ${summary}`),
    history.length > 0 && html("div", { class: "history" },
      table(history.map((line) => describeRecord(line, summary))),
      html("details", { class: "soft" }, html("summary", {}, "As `seawall-lab history` prints them"), html("pre", {}, history.join("\n")))));
}

function drawEvidence() {
  return PROMISES.filter(([key]) => report.promises[key].violations > 0).flatMap(([key, title]) => {
    const promise = report.promises[key];
    const kinds = promise.violations_by_kind.map((/** @type {Tally} */ kind) => `${whole(kind.count)} × ${kind.name}`).join(", ");
    const shown = promise.examples.length < promise.violations ? ". The first of each kind follow." : "";
    return [html("h2", { id: key }, `Broken: ${title}`), html("div", { class: "card" }, html("div", { class: "soft" }, kinds + shown), ...promise.examples.map(drawViolation))];
  });
}

/**
 * Rows without a value are left out.
 * @param {string} title
 * @param {string[][]} rows
 * @param {string} [id]
 */
function figureCard(title, rows, id) {
  const known = rows.filter((row) => row[1] !== NONE);
  return known.length > 0 && html("div", { class: "card", ...(id && { id }) }, html("h3", {}, title), table(known));
}

function drawGroups() {
  const groups = [
    ["All clients", report], ["On an open connection", report.established_connections], ["On a new connection", report.new_connections],
    ["Without TCP timestamps", report.without_timestamps], ["Behind a 1,280-byte path", report.small_mtu],
    ...(report.merchants ? [["Merchants", report.merchants]] : []),
  ];
  const rows = groups.map(([name, group]) =>
    [name, whole(group.requests), percent(group.on_time), percent(group.answered), ...["p50", "p99", "p999"].map((key) => whole(group.wait_ms?.[key], " ms"))]);
  return html("div", { class: "card wide" }, table(rows, ["", "Requests", "On time", "Answered", "Wait p50", "p99", "p99.9"]));
}

function drawFaultCosts() {
  const rows = report.fault_costs.map((/** @type {FaultCost} */ cost) =>
    [cost.fault, whole(cost.at_s, " s"), whole(cost.impact_s, " s"), whole(cost.missed), whole(cost.failed), whole(cost.lost_outcomes)]);
  return html("div", { class: "card wide" }, table(rows, ["Fault", "At", "Impact", "Missed", "Failed", "Lost outcomes"]));
}

function drawCpu() {
  const rows = report.cpu.roles.map((/** @type {RoleCost} */ cost) =>
    [`${cost.owner}: ${cost.role}`, cost.cores.toFixed(2), whole(cost.us_per_request, " µs"), percent(cost.busiest_thread)]);
  return html("div", { class: "card wide" }, table(rows, [`Short of CPU: ${report.cpu.limit}`, "Cores", "For each request", "Busiest thread"]));
}

function drawFigures() {
  const { steering, flood, connections = {}, refusals = {}, rules = {} } = report;
  return html("section", { class: "figures" },
    report.new_connections && drawGroups(),
    report.fault_costs?.length > 0 && drawFaultCosts(),
    report.cpu && drawCpu(),
    figureCard("Score", [
      ["Scored", `${whole(report.scored_from_s)} s to ${whole(report.scored_until_s)} s`], ["Worst 5 s", percent(report.on_time_worst_5s)],
      ["Last 60 s", percent(report.on_time_last_60s)], ["Back above 99% for good after", whole(report.recovery_s, " s")],
      ["Networks under 90%", percent(report.networks_under_90)], ["Clock error between machines", whole(report.clock_error_ms, " ms")],
    ]),
    figureCard("Steering", [
      ["Announcement changes", whole(steering.changes)], ["Most reversals on one link", whole(steering.max_reversals)],
      ["Most healthy sites dark", whole(steering.max_dark_sites)], ["Networks damped", whole(steering.damped_networks)],
      ["Networks without a route", whole(steering.networks_without_route)],
    ]),
    figureCard("Flood", [
      ["Offered", whole(flood.offered_pps, " packets/s")], ["Filtered", whole(flood.filtered_pps, " packets/s")],
      ["Delivered, of what the links let through", percent(flood.delivered_share)], ["Packets that reached a gateway", whole(flood.reached_gateway_packets)],
      ["Bot requests at origins", whole(flood.bot_requests_at_origin)], ["Bots' share of origins' requests", percent(flood.bot_share_of_origin)],
    ]),
    figureCard("Connections", [
      ["Opened", whole(connections.opened)], ["Site changed or failed", whole(connections.moved)], ["Of those, survived", whole(connections.moved_survived)],
      ["Reset", whole(connections.reset)], ["Hung", whole(connections.hung)], ["Hung, by the strict count", whole(connections.hung_strict)],
    ]),
    figureCard("Refusals", [
      ["At the SYN", whole(refusals.at_syn)], ["After the handshake", whole(refusals.after_handshake)], ["With 503", whole(refusals.with_503)],
      ["Use of the caps under excess demand", percent(refusals.cap_use)], ["Clean addresses banned", whole(report.clients?.banned)],
    ]),
    figureCard("Rules", [
      ["Changes acknowledged", whole(rules.acked_per_s, "/s")], ["Until acknowledged, p99", whole(rules.acked_ms_p99, " ms")],
      ["Until enforced everywhere, p99", whole(rules.enforced_everywhere_ms_p99, " ms")], ["At most", whole(rules.enforced_everywhere_ms_max, " ms")],
    ]));
}

function drawCases() {
  return html("section", { class: "figures" }, ...PROMISES.map(([key, title]) =>
    figureCard(title, report.promises[key].cases_by_kind.map((/** @type {Tally} */ kind) => [kind.name, whole(kind.count)]), `cases-${key}`)));
}

document.title = `Seawall: ${report.scenario}`;
fill(/** @type {HTMLElement} */ (document.querySelector("main")), {}, [
  drawHeader(),
  drawScore(),
  report.promises && drawPromises(),
  ...(report.timeline.on_time.length > 0 ? [html("h2", {}, "Second by second"), drawTimeline()] : []),
  ...(report.promises ? drawEvidence() : []),
  html("h2", {}, "Figures"),
  drawFigures(),
  ...(report.promises ? [html("h2", {}, "The cases that each check saw"), drawCases()] : []),
]);
