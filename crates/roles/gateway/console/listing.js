// @ts-check
// The list of databases. The catalog has them only in order of name, so the browser sorts for any other order. It
// reads a bounded number for that, one page after another, and only when asked.

import { call, query } from "./api.js";
import { field, fill, h, paged, sorter, state, table } from "./dom.js";
import { bytes, count, duration } from "./format.js";

/**
 * @typedef {{name: string, state: string, team?: string, size_bytes: number, usage: Record<string, number>}} Database
 * @typedef {{databases: Database[], next?: string}} Page
 * @typedef {{prefix: string, team: string}} Filter
 */

const PAGE_LENGTH = 50;
const SORTED_MAX = 10_000;
const TYPING_MS = 300;

/** @type {Record<string, [(it: Database) => number, (value: number) => string]>} */
const MEASURES = {
  Size: [(it) => it.size_bytes, bytes],
  "Active time": [(it) => it.usage.active_ms, duration],
  "Rows read": [(it) => it.usage.rows_read, count],
  "Rows written": [(it) => it.usage.rows_written, count],
};

/** A database's page. It has the team, since the admin's plain name can pass to another's. @param {Database} it */
export const pageOf = ({ name, team }) => `#/databases/${team ? `${name.split(".")[0]}.${team}` : name}`;

/** @param {Database} it */
export const link = (it) => h("a", { href: pageOf(it) }, it.name);

/**
 * @param {AbortSignal} signal
 * @param {Filter} filter
 */
async function gather(signal, filter) {
  /** @type {Page} */
  const all = { databases: [] };
  do {
    signal.throwIfAborted();
    const page = await call("GET", `databases?${query({ ...filter, after: all.next, limit: 1000 })}`);
    all.databases.push(...page.databases);
    all.next = page.next;
  } while (all.next && all.databases.length < SORTED_MAX);
  return { ...all, time: new Date().toLocaleTimeString() };
}

/**
 * @param {AbortSignal} signal
 * @param {boolean} isAdmin
 */
export function listingCard(signal, isAdmin) {
  const place = h("div");
  let [order, view, timer] = ["Name", new AbortController(), 0];

  function show() {
    clearTimeout(timer);
    view.abort();
    view = new AbortController();
    const ended = AbortSignal.any([signal, view.signal]);
    const [prefix, team] = fields.map((it) => it.value.trim().toLowerCase());
    /** @param {string} label */
    const heading = (label) =>
      sorter(label, label === order, label !== "Name", () => {
        const canReuse = label !== order && ![label, order].includes("Name");
        order = label;
        return canReuse ? list.restart() : show();
      });
    /** @param {Database[]} databases */
    const draw = (databases) => {
      if (!databases.length)
        return h("p.faint", prefix || team ? "No database matches." : "There are no databases yet.");
      const rows = databases.map((it) => {
        const figures = Object.values(MEASURES).map(([measure, format]) => format(measure(it)));
        return [link(it), state(it.state), ...figures, ...(isAdmin ? [it.team] : [])];
      });
      return table(
        [heading("Name"), "State", ...Object.keys(MEASURES).map(heading), ...(isAdmin ? ["Team"] : [])],
        rows,
      );
    };
    /** @param {string} [after] */
    const byName = async (after) => {
      const { databases, next } = await call("GET", `databases?${query({ prefix, team, after, limit: PAGE_LENGTH })}`);
      return [draw(databases), next];
    };
    /** @type {ReturnType<typeof gather> | undefined} */
    let gathered;
    const byMeasure = async (start = 0) => {
      gathered ??= gather(ended, { prefix, team });
      const [[measure], end] = [MEASURES[order], start + PAGE_LENGTH];
      const { databases, next, time } = await gathered;
      const sorted = databases.toSorted((a, b) => measure(b) - measure(a));
      const covered = next
        ? h(
            "p.warning",
            `Only the first ${count(sorted.length)} names are sorted, up to ${next}. Search to sort others.`,
          )
        : h("p.faint", `All ${count(sorted.length)} are sorted, as of ${time}.`);
      return [h("div.stack", sorted.length > 1 && covered, draw(sorted.slice(start, end))), end < sorted.length && end];
    };
    const list = order === "Name" ? paged(ended, byName) : paged(ended, byMeasure, Infinity);
    fill(place, fill(list, h("p.faint", "Loading…")));
  }

  const oninput = () => {
    clearTimeout(timer);
    timer = setTimeout(show, TYPING_MS);
  };
  const fields = [field("Find by the start of a name", { type: "search", oninput }), field("Team", { oninput })];
  show();
  return h("section.card", h("div.row", fields[0], isAdmin && fields[1]), place);
}
