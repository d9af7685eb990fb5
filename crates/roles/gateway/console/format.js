// Numbers as people read them.

const scaled = (value, steps) => {
  const at = Math.max(0, steps.findLastIndex(([size]) => value >= size));
  const [size, unit] = steps[at];
  // Rounding must not reach the next unit, as in "1,000 MB of 1 GB".
  const roundingMode = (value / size).toPrecision(3) * size >= steps[at + 1]?.[0] ? "trunc" : "halfExpand";
  return `${(value / size).toLocaleString("en", { maximumSignificantDigits: 3, roundingMode })} ${unit}`;
};

export const count = (value) => value.toLocaleString("en");
export const bytes = (value) => scaled(value, ["B", "kB", "MB", "GB", "TB", "PB"].map((unit, at) => [1000 ** at, unit]));
export const duration = (ms) => scaled(ms, [[1, "ms"], [1e3, "s"], [6e4, "min"], [36e5, "h"], [864e5, "d"]]);
export const hour = (time) => new Date(time).toLocaleString("en-GB", { day: "numeric", month: "short", hour: "2-digit", minute: "2-digit" });

/** What is used, and its quota if there is one. */
export const outOf = (format, used, limit) => format(used) + (limit == null ? "" : ` of ${format(limit)}`);

/**
 * Reads a number that was typed in units of `unit`. A browser's own field for numbers would take `50M` for 50.
 * @type {(label: string, text: string, unit?: number) => number}
 */
export function amount(label, text, unit = 1) {
  const [form, value] = [unit === 1 ? /^\d+$/ : /^\d*\.?\d+$/, Math.round(Number(text) * unit)];
  if (!form.test(text)) throw new Error(`${label} must be a plain number, such as ${unit === 1 ? "50000" : "2.5"}.`);
  if (!Number.isSafeInteger(value)) throw new Error(`${label} is too large.`);
  if (value === 0 && Number(text) > 0) throw new Error(`${label} is too small.`);
  return value;
}
