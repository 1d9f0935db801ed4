// Draws state.json, which is a watch.Snapshot, afresh twice a second.
import {around, beside, clock, duration, fill, h, number, percent, rate, sum} from "./draw.js";

const refreshMs = 500;
const trafficPeriodMs = 250, trafficSpanMs = 120_000; // as the observer keeps them
const shownSteps = 12, shownTrees = 16, longWaitS = 7;
const hasFailed = step => !["committed", "internal"].includes(step.outcome);
const isSlow = step => step.floor_s > 0 && step.sync_s > 1.5 * step.floor_s + 0.5;
const use = link => Math.min(link.rate_mbps / link.capacity_mbps, 1) || 0;
const isFull = link => link.full && use(link) > 0.5;
const severity = incident => incident.severity === "warning" ? "warn" : "bad";
const some = texts => texts.length > 3 ? [...texts.slice(0, 3), `and ${texts.length - 3} more`] : texts;
const heads = (...names) => h("tr", names.map(name => h("th", name)));
const nothing = text => h("tr", h("td.faint", text));

function verdict(state) {
  const open = state.incidents.filter(incident => !incident.ended);
  const most = 3;
  fill("cluster", `${state.cluster}, seen from ${state.seen_from} at ${clock(state.time)}`);
  fill("verdict", open.slice(0, most).map(incident => h(`span.pill.${severity(incident)}`, incident.text)),
    open.length > most && h("span.pill.bad", `and ${open.length - most} more`),
    state.why?.cause && h("span.pill.warn", `step ${state.why.step}: ${state.why.verdict}`),
    !open.length && !state.why?.cause && (state.problems.length ? h("span.pill.warn", "Changing") : h("span.pill.good", "All is well")));
}

function tiles(state) {
  const tile = (name, value, mood = "") => h("div.tile", h("span.faint", name), h(`b.${mood}`, value));
  const count = (name, up, all, mood = "bad") => tile(name, `${up} of ${all}`, up < all ? mood : "");
  const {why, sites} = state;
  fill("tiles",
    tile("Gradient's sync", why ? duration(why.sync_s) : "–", why?.cause ? "warn" : ""),
    tile("Its links allowed", why?.least_s ? duration(why.least_s) : "–"),
    tile("Traffic", rate(sum(state.links, link => link.rate_mbps))),
    count("Links", sum(state.links, link => link.up), state.links.length),
    count("Relays", sum(sites, s => s.reachable ? s.relays.length - s.relays_down.length : 0), sum(sites, s => s.relays.length)),
    count("Hosts", sum(sites, s => s.hosts_up), sum(sites, s => s.hosts), "warn"),
    tile("Controller", state.controller, {live: "good", absent: "bad"}[state.controller]));
}

function map(state) {
  const at = around(state.sites, 260, 215, 208, 192);
  const widest = Math.max(...state.links.map(link => link.capacity_mbps), 1e-3);
  const scale = Math.min(1, 7 / state.sites.length);
  const lines = state.links.map(link => {
    const width = scale * (1 + 6 * link.capacity_mbps / widest);
    const ends = beside(at.get(link.from), at.get(link.to), width / 2 + 1);
    if (!link.up) return h("line.bad", {...ends, "stroke-width": 2.5});
    return [h("line", {...ends, "stroke-width": width}),
      h(`line.use.${isFull(link) ? "warn" : ""}`, {...ends, "stroke-width": width, opacity: 0.9 * use(link)})];
  });
  const sites = state.sites.map(site => {
    const {x, y} = at.get(site.name), n = site.relays.length;
    const relays = site.relays.map((id, i) => {
      const angle = Math.PI / 2 - (i - (n - 1) / 2) * Math.min(0.3, 2 * Math.PI / n);
      const down = !site.reachable || site.relays_down.includes(id);
      return h(`circle.relay.${down ? "bad" : "good"}`, {cx: 42 * Math.cos(angle), cy: 42 * Math.sin(angle), r: Math.min(4.5, 110 / n)},
        h("title", `relay ${site.name}/${id}`));
    });
    return h("g", {transform: `translate(${x} ${y}) scale(${scale})`},
      h(`circle.site.${site.reachable ? "" : "bad"}`, {r: 42}), relays, h("text", {y: -1}, site.name),
      h("text.faint", {y: 15}, site.reachable ? `${site.hosts_up}/${site.hosts} hosts` : "unreachable"));
  });
  fill("map", lines, sites);
}

function jobs(state) {
  if (!state.jobs.length) return fill("jobs", nothing("No job is open."));
  const now = ({state, waits}) => waits ? [`${state} for ${waits.seconds} s, waits for `, h("b", waits.site), `: ${waits.reason}`] : state;
  const mood = job => job.state === "failed" ? "bad" : job.waits?.seconds >= longWaitS ? "warn" : "";
  const recent = step => h(`span.${hasFailed(step) ? "bad" : ""}`, {title: `step ${step.number}`}, hasFailed(step) ? step.outcome : duration(step.sync_s));
  fill("jobs", heads("job", "members", "commits", "aborts", "last steps", "now"), state.jobs.map(job =>
    h("tr", {title: `as ${job.reporter} reports it`}, h("td.name", h("b", job.name)), h("td", job.members.join(", ")),
      h("td", `${job.commits}`), h("td", `${job.aborts}`), h("td", job.steps.map((step, i) => [i > 0 && " · ", recent(step)])),
      h(`td.${mood(job)}`, now(job)))));
}

function links(state) {
  const byPair = new Map(state.links.map(link => [`${link.from} ${link.to}`, link]));
  const cell = link => {
    if (!link) return h("td");
    if (!link.up) return h("td.link.bad", h("b", "down"));
    return h("td.link", {title: `${link.from} → ${link.to}: ${link.lanes} lanes, ${number(link.wait_ms)} ms of queue`},
      h("b", number(link.rate_mbps)), h("span.faint", ` of ${number(link.capacity_mbps)}`),
      h("div.bar", h(`i.${isFull(link) ? "warn" : ""}`, {style: {width: percent(use(link))}})),
      h("small", `${number(link.rtt_ms)} ms · ${link.loss_pct.toFixed(1)}%`),
      link.shared && h("small.shared", `shared · ${percent(link.share)} ours`));
  };
  document.getElementById("links").style.setProperty("--sites", state.sites.length);
  fill("links", h("tr", h("th", "from \\ to"), state.sites.map(site => h("th", site.name))),
    state.sites.map(from => h("tr", h("th", from.name), state.sites.map(to => cell(byPair.get(`${from.name} ${to.name}`))))));
}

function incidents(state) {
  const width = 480, height = 84, now = new Date(state.time);
  const x = ageMs => width * (1 - Math.min(ageMs / trafficSpanMs, 1));
  const samples = state.traffic_mbps, peak = Math.max(...samples, 1e-3);
  const points = samples.map((mbps, i) => `${x((samples.length - 1 - i) * trafficPeriodMs)},${height - 1 - (height - 18) * mbps / peak}`);
  const end = incident => incident.ended ? new Date(incident.ended) : now;
  fill("traffic",
    state.incidents.map(incident => {
      const from = x(now - new Date(incident.began));
      return h("rect", {x: from, y: 16, width: Math.max(x(now - end(incident)) - from, 0), height});
    }),
    h("path", {d: `M${[`${x(samples.length * trafficPeriodMs)},${height - 1}`, ...points].join("L")}V${height - 1}H0`}),
    h("text.faint", {y: 10}, `traffic in the last two minutes, at most ${rate(peak)}`));
  fill("incidents", !state.incidents.length && nothing("None so far."), state.incidents.toReversed().map(incident =>
    h("tr", h("td.tight.faint", clock(incident.began)), h(`td.${incident.ended ? "" : severity(incident)}`, incident.text,
      !incident.ended && h("div.faint", `fix: ${incident.fix}`)),
      h("td.tight.faint", `${number((end(incident) - new Date(incident.began)) / 1000)} s${incident.ended ? "" : " so far"}`))));
}

function steps(state) {
  const shown = state.steps.slice(-shownSteps).reverse();
  fill("steps-note", `as one host of each job timed them${state.checked_steps ? `; the lab has checked ${state.checked_steps}` : ""}`);
  if (!shown.length) return fill("steps", nothing("No step has ended yet."));
  const longest = Math.max(...shown.map(step => Math.max(step.sync_s, step.floor_s)), 1e-3);
  const length = seconds => ({style: {width: percent(seconds / longest)}});
  fill("steps", heads("job", "step", "sync", "floor", "", "held back by", "meanwhile"), shown.map(step => {
    const mood = isSlow(step) ? "warn" : "";
    return h("tr", {title: `began at ${clock(step.began)}`}, h("td.tight.name", {title: step.job}, step.job), h("td.tight.faint", `${step.number}`),
      h(`td.tight.${mood}`, h("b", duration(step.sync_s))),
      h("td.tight.faint", step.floor_s ? duration(step.floor_s) : "–"),
      h("td.tight", h("div.bar", h(`i.${mood}`, length(step.sync_s)), h("u", length(Math.min(step.floor_s, step.sync_s))))),
      h("td.tight", {title: step.why ?? ""}, step.held_by || "–"), h("td.bad", [hasFailed(step) && step.outcome, ...some(step.during)].filter(Boolean).join("; ")));
  }));
}

// tail draws the share of the hosts that held their results, from the last one's entry to the outcome.
function tail({why}) {
  fill("why-note", why && `${why.job}, step ${why.step}, ${why.outcome}`);
  if (!why) return fill("why", h("p.faint", "No step has been explained yet."));
  const width = 1000, top = 18, bottom = 92, x = s => 4 + (width - 8) * Math.min(Math.max(s / why.sync_s, 0) || 0, 1);
  const rises = (why.held_s ?? []).map((s, i) => `H${x(s)}V${bottom - (bottom - top) * (i + 1) / why.hosts}`);
  const held = why.phases.find(phase => phase.name === "held");
  const words = (name, s) => s != null && `${name} ${duration(Math.max(s, 0))}`;
  fill("why", h(`p.${why.cause ? "warn" : ""}`, why.verdict),
    h("svg", {viewBox: `0 0 ${width} 96`, role: "img", "aria-label": "Hosts that held their results, over time"},
      held.p90_s != null && h("rect", {x: x(held.p90_s), y: top, width: x(held.last_s ?? why.sync_s) - x(held.p90_s), height: bottom - top}),
      h("path", {d: `M${x(0)},${bottom}${rises.join("")}H${x(why.sync_s)}`}),
      why.least_s > 0 && h("line", {x1: x(why.least_s), x2: x(why.least_s), y1: top, y2: bottom}, h("title", "what the links allowed"))),
    h("p.faint", [words("half of the hosts held their results after", held.half_s), words("90% after", held.p90_s), words("the last after", held.last_s),
      words(why.outcome === "open" ? "open after" : "decided after", why.sync_s), `last: ${why.last.join(", ")}`,
      why.silent.length && `no answer from ${some(why.silent).join(", ")}`].filter(Boolean).join(" · ")));
}

function sent(state) {
  const purposes = Object.entries(state.sent_bytes).sort((a, b) => b[1] - a[1]), all = sum(purposes, p => p[1]);
  fill("sent", all > 0 && `Bytes sent so far: ${purposes.map(([name, bytes]) => `${name} ${(100 * bytes / all).toFixed(1)}%`).join(" · ")}`);
}

function routes(state) {
  const via = path => path.sites.length > 2 ? `via ${path.sites.slice(1, -1).join(", ")}` : "direct";
  fill("routes", state.routes.map(route => h("tr", h("td.tight", `${route.from} → ${route.to}`),
    h("td", route.paths.map((path, i) => [i > 0 && " · ", h("b", percent(path.share)), h("span.faint", ` ${via(path)}`)])))),
  !state.routes.length && nothing("No pair has a planned route: each takes its shortest working path."));
}

function trees(state) {
  const at = around(state.sites, 46, 38, 38, 36);
  const edges = (tree, phase) => tree[phase].map(([from, to]) =>
    h(`line.${phase}`, beside(at.get(from), at.get(to), 1.3)));
  const rest = state.trees.slice(shownTrees);
  const notes = [
    !state.trees.length && "No plan has been heard.",
    rest.length && `${rest.length} more trees carry ${percent(sum(rest, tree => tree.share))}.`,
    state.ring.length && `The best ring is ${state.ring.join(" → ")}.`,
    state.trees.length && state.controller !== "live" && "This is the last plan of a controller that has gone.",
  ];
  fill("trees", state.trees.slice(0, shownTrees).map(tree => h("div",
    h("svg", {viewBox: "0 0 92 76"}, edges(tree, "reduce"), edges(tree, "spread"),
      [...at].map(([name, {x, y}]) => h(`circle.${name === tree.root ? "root" : ""}`, {cx: x, cy: y, r: name === tree.root ? 5 : 2.5}, h("title", name)))),
    h("b", percent(tree.share)), h("span.faint", ` ${tree.root}`))),
  h("p.faint", notes.filter(Boolean).join(" ")));
}

async function refresh() {
  const state = await fetch("state.json", {signal: AbortSignal.timeout(3000)}).then(reply => reply.json()).catch(() => null);
  setTimeout(refresh, refreshMs);
  document.body.classList.toggle("stale", !state);
  if (!state) return fill("verdict", h("span.pill.bad", "The controller, lab or braid page that serves this does not answer"));
  for (const draw of [verdict, tiles, tail, map, jobs, links, sent, incidents, steps, routes, trees]) {
    draw({steps: [], incidents: [], traffic_mbps: [], ...state});
  }
}

refresh();
