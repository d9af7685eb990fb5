// For operators: every node's health and load, as the catalog's leader last heard them.

import { call } from "./api.js";
import { card, figures, h, live, state, table } from "./dom.js";
import { bytes, count, duration } from "./format.js";

const fullness = ({ pressure }) => [h("meter", { value: pressure, low: 0.5, high: 0.8, optimum: 0 }), `${Math.round(pressure * 100)}%`];
const databases = (node) => count(node.databases);
const backlog = (node) => bytes(node.backlog_bytes);
const waking = (node) => count(node.waking);
const version = (node) => (node.version ? `${node.version} (${node.newest_version})` : "–");
const sentence = (text) => `${text[0].toUpperCase()}${text.slice(1)}.`;
const latency = (ms) => (ms ? duration(ms) : "–");

/** Each role's title, and the columns that it has beyond those of every node. */
const ROLES = {
  gateway: ["Gateways", { "Wake queue": fullness, Waking: waking, "Wake p99": (node) => latency(node.wake_p99_ms) }],
  compute: ["Computes", { "Of most databases": fullness, Waking: waking, Databases: databases }],
  log: ["Log nodes", { "Log disk": fullness, "Log held": backlog, Databases: databases }],
  page: ["Page servers", { "Fullest budget": fullness, "Upload lag": backlog, Databases: databases }],
  catalog: ["Catalog", {}],
  store: ["Store", {}],
};

function health({ retired, alive, awaited, draining, healthy, measure }) {
  if (retired) return "retired";
  if (!alive) return awaited ? "awaited" : "down";
  if (draining) return "draining";
  if (measure) return "impaired";
  return healthy ? "healthy" : "recovering";
}

function roleCard(nodes, [title, columns]) {
  const sickFirst = (a, b) => a.healthy - b.healthy || a.name.localeCompare(b.name, "en", { numeric: true });
  // What a node that is down last reported no longer holds.
  const load = (node) => [node.cpu_cores.toFixed(1), ...Object.values(columns).map((cell) => cell(node))].map((cell) => (node.alive ? cell : "–"));
  const row = (node) => [node.name, state(health(node)), node.machine, node.address, version(node), node.safe_to_restart ? "yes" : "no", ...load(node)];
  const headings = ["Name", "Health", "Machine", "Address", "Version", "Safe to restart", "Busy cores", ...Object.keys(columns)];
  const section = card(title, table(headings, nodes.toSorted(sickFirst).map(row)));
  section.classList.add("nodes");
  return nodes.length > 0 && section;
}

function linksCard(nodes) {
  const troubled = nodes.filter((node) => node.bad_links.length > 0);
  const rows = troubled.flatMap((node) => node.bad_links.map((link) => [node.name, link.peer, state(link.condition), node.measure ?? "–"]));
  return rows.length > 0 && card("Bad links", table(["Node", "Other end", "Link", "The node is"], rows));
}

export function fleetPage({ signal }) {
  const fleet = live(signal, async () => {
    const { nodes, waiting, zone_risks: risks, witness_risk: witnessRisk } = await call("GET", "nodes");
    const of = (role) => nodes.filter((node) => node.role === role);
    const values = (role, name) => of(role).filter((node) => node.alive).map((node) => node[name]);
    const sum = (role, name) => values(role, name).reduce((a, b) => a + b, 0);
    const summary = figures({
      "Healthy nodes": `${nodes.filter((node) => node.healthy).length} of ${nodes.length}`,
      "Fullest log disk": `${Math.round(100 * Math.max(0, ...values("log", "pressure")))}%`,
      "Upload lag": bytes(sum("page", "backlog_bytes")),
      "Wakes queued or under way": count(sum("gateway", "waking")),
      "Wake p99, last minute": latency(Math.max(0, ...values("gateway", "wake_p99_ms"))),
    });
    const down = nodes.filter((node) => !node.alive).map((node) => node.name);
    const waits = waiting && card("Waiting", h("p.note.failed", sentence(waiting)), down.length > 0 && h("p", `Down: ${down.join(", ")}`));
    const zones = risks.length > 0 && card("Zones", ...risks.map((risk) => h("p", sentence(risk.message))));
    const machines = witnessRisk && card("Machines", h("p", sentence(witnessRisk)));
    return [waits, summary, zones, machines, linksCard(nodes), ...Object.entries(ROLES).map(([role, layout]) => roleCard(of(role), layout))];
  }, 2);
  return [h("h1", "Fleet"), fleet];
}
