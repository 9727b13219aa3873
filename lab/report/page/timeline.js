// @ts-check
// The run second by second: charts stacked on one time axis, with one cursor through them all.

/** @typedef {{name: string, load: Series, announced: Series}} Site */
/** @typedef {{at_s: number, site: number, text: string}} Change */
/** @typedef {{at_s: number, until_s?: number, text: string}} RunEvent */
/**
 * @typedef {object} Chart
 * @property {string} title
 * @property {string} note
 * @property {Series} series
 * @property {(value: number) => string} format
 * @property {string} colour
 * @property {number} [height]
 * @property {[number, number]} [range]
 * @property {number} [limit] Drawn as a dashed line.
 * @property {Series} [part] Drawn in red: the part of `series` that is the attackers'.
 * @property {boolean} [hangs] Filled from the top, to show what is missing.
 */

class Timeline {
  static WIDTH = 1100;
  static LEFT = 74;
  static RIGHT = 1092;

  /** @param {number} seconds */
  constructor(seconds) {
    this.seconds = seconds;
    this.root = svg("svg", { role: "img", "aria-label": "The run, second by second" });
    this.y = 0;
    /** @type {((second: number, y: number) => Child[][])[]} What the tip says about a moment. */
    this.readers = [];
  }

  /** @param {number} second */
  x(second) {
    return Timeline.LEFT + ((Timeline.RIGHT - Timeline.LEFT) * Math.min(Math.max(second, 0), this.seconds)) / this.seconds;
  }

  /** @type {(tag: string, attributes: Attributes, ...children: Child[]) => SVGElement} */
  draw(tag, attributes, ...children) {
    return this.root.appendChild(svg(tag, attributes, ...children));
  }

  /** @type {(title: string, note: string) => void} */
  title(title, note) {
    this.draw("text", { x: Timeline.LEFT, y: this.y + 22, class: "title" }, title, svg("tspan", { dx: 10 }, note));
    this.y += 30;
  }

  /** @type {(y: number, label: string, kind?: string) => void} */
  rule(y, label, kind = "grid") {
    this.draw("line", { x1: Timeline.LEFT, x2: Timeline.RIGHT, y1: y, y2: y, class: kind });
    this.draw("text", { x: Timeline.LEFT - 8, y: y + 4, "text-anchor": "end" }, label);
  }

  axis() {
    const step = [1, 2, 5, 10, 20, 30, 60, 120, 300, 600].find((size) => this.seconds / size <= 12) ?? 1800;
    for (let second = 0; second <= this.seconds; second += step) {
      const anchor = second === this.seconds ? "end" : "middle";
      this.draw("text", { x: this.x(second), y: this.y + 15, "text-anchor": anchor }, `${second} s`);
    }
    this.y += 18;
  }

  /** @param {RunEvent[]} events */
  events(events) {
    if (events.length === 0) return;
    this.title("Events", "what the scenario did to the mesh");
    for (const event of events) {
      const [from, until] = [this.x(event.at_s), this.x(event.until_s ?? event.at_s)];
      const early = from < Timeline.WIDTH / 2;
      const text = event.text.length > 80 ? `${event.text.slice(0, 79)}…` : event.text;
      this.draw("rect", { x: from, y: this.y, width: Math.max(until - from, 3), height: 12, rx: 2, fill: "var(--warn)", opacity: 0.45 });
      this.draw("text", { x: from + (early ? 6 : -6), y: this.y + 10, class: "event", "text-anchor": early ? "start" : "end" }, text);
      this.y += 15;
    }
    this.readers.push((second) =>
      events.filter((event) => event.at_s < second + 1 && second <= (event.until_s ?? event.at_s)).map((event) => [event.text, ""]));
  }

  /** @param {Chart} chart */
  chart({ title, note, series, format, colour, height = 44, range, limit, part, hangs }) {
    this.title(title, note);
    const [low, high] = range ?? [0, Math.max(highest(series), limit ?? 0) || 1];
    const top = this.y;
    /** @param {number} value */
    const y = (value) => top + height * (1 - (value - low) / (high - low));
    this.rule(y(low), format(low));
    if (limit === undefined || y(limit) - top > 12) this.rule(top, format(high));
    /** @type {(values: Series, fill: string) => void} */
    const area = (values, fill) => {
      const base = y(hangs ? high : low);
      const bars = values.map((value, second) => (value === null ? "" : `M${this.x(second)},${base}V${y(value)}H${this.x(second + 1)}V${base}`));
      const steps = values.map((value, second) =>
        (value === null ? "" : `${values[second - 1] == null ? "M" : "L"}${this.x(second)},${y(value)}H${this.x(second + 1)}`));
      this.draw("path", { d: bars.join(""), fill: hangs ? "var(--bad)" : fill, opacity: 0.2 });
      this.draw("path", { d: steps.join(""), fill: "none", stroke: fill, "stroke-width": 1.4 });
    };
    area(series, colour);
    if (part && highest(part) > 0) area(part, "var(--bad)");
    if (limit !== undefined) this.rule(y(limit), y(low) - y(limit) > 12 ? format(limit) : "", "limit");
    this.y += height;
    this.readers.push((second) => [[title, series[second] == null ? NONE : format(Number(series[second]))]]);
  }

  /** @type {(load: number | null, announced: number | null) => [string, number]} */
  static shade(load, announced) {
    if ((load ?? 0) > 1) return ["var(--bad)", Math.min(1, 0.25 + Number(load) / 3)];
    return announced === 0 ? ["var(--dark-site)", 0.75] : ["var(--sea)", 0.05 + 0.6 * (load ?? 0)];
  }

  /** @type {(sites: Site[], changes: Change[]) => void} */
  sites(sites, changes) {
    this.title("Load against capacity", "each site; ● marks a change of its announcements");
    /** @type {[string, number, number][]} */
    const legend = [["20%", 0.2, 1], ["90%", 0.9, 1], ["over capacity", 1.5, 1], ["withdrawn", 0, 0]];
    legend.forEach(([label, load, announced], place) => {
      const [fill, opacity] = Timeline.shade(load, announced);
      const x = Timeline.RIGHT - [305, 250, 190, 80][place];
      this.draw("rect", { x, y: this.y - 18, width: 14, height: 10, fill, opacity });
      this.draw("text", { x: x + 18, y: this.y - 9 }, label);
    });

    const order = sites.map((_, index) => index).sort((a, b) => highest(sites[b].load) - highest(sites[a].load));
    const row = Math.min(16, Math.max(2, 330 / sites.length));
    const top = this.y;
    order.forEach((index, place) => this.siteRow(sites[index], top + place * row, row, place % Math.ceil(9 / row) === 0));
    for (const change of changes) {
      const cy = top + (order.indexOf(change.site) + 0.5) * row;
      this.draw("circle", { cx: this.x(change.at_s), cy, r: Math.min(3, row / 2), fill: "var(--ink)", stroke: "var(--card)", "stroke-width": 0.6 });
    }
    this.y += sites.length * row;
    this.readers.push((second, y) => {
      const index = order[Math.floor((y - top) / row)];
      if (index === undefined) return [];
      const near = changes.filter((change) => change.site === index && Math.abs(change.at_s - second - 0.5) < 1.5);
      return [[html("b", {}, sites[index].name), `${whole(100 * Number(sites[index].load[second]))}% load`], ...near.map((change) => [change.text, ""])];
    });
  }

  /** @type {(site: Site, y: number, height: number, labelled: boolean) => void} */
  siteRow(site, y, height, labelled) {
    if (labelled) this.draw("text", { x: Timeline.LEFT - 8, y: y + height / 2 + 3, class: "site", "text-anchor": "end" }, site.name);
    /** @type {Map<string, string>} One path for each shade keeps a long run of many sites light. */
    const paths = new Map();
    site.load.forEach((load, second) => {
      const [fill, opacity] = Timeline.shade(load, site.announced[second]);
      const key = `${fill} ${(Math.ceil(opacity * 25) / 25).toFixed(2)}`;
      paths.set(key, `${paths.get(key) ?? ""}M${this.x(second)},${y}H${this.x(second + 1)}v${height - 0.6}H${this.x(second)}`);
    });
    for (const [key, d] of paths) this.draw("path", { d, fill: key.split(" ")[0], opacity: key.split(" ")[1] });
  }

  /**
   * Greys out what was not scored, marks violations, and adds the cursor.
   * @param {number[]} violations
   */
  finish(violations) {
    for (const [from, until] of [[0, report.scored_from_s], [report.scored_until_s, this.seconds]]) {
      this.root.prepend(svg("rect", { x: this.x(from), width: this.x(until) - this.x(from), height: this.y, fill: "var(--paper)" }));
    }
    for (const at of violations) this.draw("path", { d: `M${this.x(at) - 5},0h10l-5,8z`, fill: "var(--bad)" });
    const cursor = this.draw("line", { y2: this.y, class: "cursor", visibility: "hidden" });
    this.root.setAttribute("viewBox", `0 0 ${Timeline.WIDTH} ${this.y + 4}`);
    const tip = /** @type {HTMLElement} */ (document.getElementById("tip"));
    this.root.addEventListener("pointermove", (event) => {
      const box = this.root.getBoundingClientRect();
      const zoom = Timeline.WIDTH / box.width;
      const share = ((event.clientX - box.left) * zoom - Timeline.LEFT) / (Timeline.RIGHT - Timeline.LEFT);
      const second = Math.min(Math.max(Math.floor(share * this.seconds), 0), this.seconds - 1);
      fill(cursor, { x1: this.x(second + 0.5), x2: this.x(second + 0.5), visibility: "visible" }, []);
      tip.replaceChildren(html("b", {}, `${second} s`), table(this.readers.flatMap((read) => read(second, (event.clientY - box.top) * zoom))));
      tip.hidden = false;
      tip.style.left = `${event.clientX + (share > 0.6 ? -16 - tip.offsetWidth : 16)}px`;
      tip.style.top = `${Math.min(event.clientY, innerHeight - tip.offsetHeight - 8)}px`;
    });
    this.root.addEventListener("pointerleave", () => {
      tip.hidden = true;
      cursor.setAttribute("visibility", "hidden");
    });
    return html("div", { class: "card timeline" }, this.root);
  }
}

function drawTimeline() {
  const { on_time, wait_ms_p99, flood_pps, moves, rule_lag_ms, sites, origins, changes, events } = report.timeline;
  const timeline = new Timeline(on_time.length);
  const worst = 1 - highest(on_time.map((/** @type {number | null} */ share) => 1 - (share ?? 1)));
  /** @param {number} value */
  const milliseconds = (value) => (value < 1000 ? `${whole(value)} ms` : `${compact(value / 1000)} s`);

  timeline.chart({
    title: "On time", note: "clean requests answered within 1 s; the shaded ends are not scored", series: on_time, colour: "var(--sea)",
    format: (share) => `${Number((share * 100).toFixed(1))}%`, height: 84, range: [Math.min(0.9, Math.floor(worst * 10) / 10), 1], hangs: true,
  });
  timeline.axis();
  if (highest(flood_pps) > 0) timeline.chart({ title: "Flood", note: "packets a second offered", series: flood_pps, format: compact, colour: "var(--flood)", height: 32 });
  timeline.events(events);
  if (sites.length > 0) timeline.sites(sites, changes);
  if (highest(moves) > 0) timeline.chart({ title: "Moves", note: "connections whose site changed or failed", series: moves, format: compact, colour: "var(--warn)" });
  for (const origin of origins) {
    const note = `requests a second against its cap${highest(origin.bot_rps) > 0 ? "; bots in red" : ""}`;
    timeline.chart({ title: origin.name, note, series: origin.rps, part: origin.bot_rps, limit: origin.cap_rps, format: compact, colour: "var(--good)" });
  }
  if (highest(rule_lag_ms) > 0) {
    timeline.chart({ title: "Rule lag", note: "from submission until every working site enforces it", series: rule_lag_ms, format: milliseconds, colour: "var(--flood)" });
  }
  if (highest(wait_ms_p99) > 0) {
    timeline.chart({ title: "Wait", note: "99th percentile of the requests that were answered", series: wait_ms_p99, limit: 1000, format: milliseconds, colour: "var(--sea)" });
  }
  timeline.axis();
  const violations = PROMISES.flatMap(([key]) => report.promises?.[key].examples ?? []);
  return timeline.finish(violations.map((violation) => violation.at_s));
}
