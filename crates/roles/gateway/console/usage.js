// Usage by the hour, as a bar chart and as a download.

import { call, query, send } from "./api.js";
import { button, choice, h, live, note, save } from "./dom.js";
import { bytes, count, duration, hour, outOf } from "./format.js";

const HOUR_MS = 3600_000;
const MEASURES = {
  active_ms: ["Active time", duration],
  awake_ms: ["Time awake", duration],
  cpu_ms: ["CPU time", duration],
  requests: ["Requests", count],
  errors: ["Errors", count],
  commits: ["Commits", count],
  rows_read: ["Rows read", count],
  rows_written: ["Rows written", count],
  wakes: ["Wakes", count],
  bytes_written: ["Written", bytes],
  bytes_sent: ["Sent", bytes],
  stored_bytes: ["Stored", bytes],
};

function chart(hours, first, length, measure) {
  const [label, format] = MEASURES[measure];
  const byTime = new Map(hours.map((usage) => [Date.parse(usage.hour), usage[measure]]));
  const values = Array.from({ length }, (_, at) => byTime.get(first + at * HOUR_MS) ?? 0);
  const peak = Math.max(...values);
  const bars = values.map((value, at) => {
    const bar = h("i");
    bar.style.height = value ? `max(2px, ${(100 * value) / peak}%)` : 0;
    return h("div", { title: `${hour(first + at * HOUR_MS)}: ${format(value)}` }, bar);
  });
  const total = measure === "stored_bytes" ? `${format(values.at(-1))} now` : `${format(values.reduce((a, b) => a + b))} in all`;
  const ends = (left, right) => h("div.row.faint", h("span", left), h("span.push", right));
  return h(
    "div.plot",
    ends(`Peak hour: ${format(peak)}`, total),
    h(length > 48 ? "div.chart.dense" : "div.chart", { role: "img", ariaLabel: `${label} by the hour: ${total}` }, bars),
    ends(hour(first), "now"),
  );
}

/** `scope` names a database or a team. Without either it is all that the token can see. */
export function usageCard(signal, scope, by = send) {
  const onchange = () => plot.refresh();
  const labels = Object.entries(MEASURES).map(([key, [label]]) => [key, label]);
  const measure = choice("Measure", Object.fromEntries(labels), { onchange });
  const span = choice("Period", { 24: "Day", 168: "Week", 720: "Month" }, { onchange });
  const first = () => (Math.floor(Date.now() / HOUR_MS) - span.value + 1) * HOUR_MS;
  const path = (format) => `usage?${query({ ...scope, from: new Date(first()).toISOString(), format })}`;
  const plot = live(signal, async () => chart((await call("GET", path(), undefined, by)).hours, first(), Number(span.value), measure.value), 15);
  plot.classList.add("plot");
  const outcome = note();
  const download = button("button", "CSV", outcome, async () => {
    save("usage.csv", await (await by("GET", `/api/v1/${path("csv")}`)).blob());
  });
  measure.classList.add("push");
  return h("section.card", h("div.row", h("h2", "Usage"), measure, span, download), plot, outcome);
}

const BUDGETS = ["cpu_ms", "rows_read", "rows_written", "bytes_written", "bytes_sent"];

/** The figures that a monthly budget can limit, each with its label. */
export const budgetLabels = BUDGETS.map((key) => [key, MEASURES[key][0]]);

/** What is left of each limit of a monthly budget, by label. @type {(monthly: object | undefined, left: object) => object} */
export const budgetLeft = (monthly, left) =>
  Object.fromEntries(
    BUDGETS.filter((key) => monthly?.[key] != null).map((key) => {
      const [label, format] = MEASURES[key];
      return [`${label} left`, outOf(format, left[key], monthly[key])];
    }),
  );

/** Whether a team's or a database's SQL gets `BLOCKED`. @type {(it: object) => boolean} */
export const isStopped = ({ blocked, block_reads, monthly_left }) => Boolean(blocked || block_reads) || Object.values(monthly_left ?? {}).includes(0);

/** A team's block and budget, as figures. */
export const standing = ({ blocked, quota, monthly_left, quota_reset_at }) => ({
  ...(blocked && { Blocked: "by the admin" }),
  ...budgetLeft(quota.monthly, monthly_left),
  ...(quota.monthly && { "Budget renews": hour(quota_reset_at) }),
});
