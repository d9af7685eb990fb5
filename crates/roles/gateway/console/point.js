// @ts-check
// A point in a database's history, as a user types it.

/**
 * Reads a position or a time. A time without an offset is in the browser's zone, and so is a bare day's midnight.
 * @param {string} text
 * @returns {{fields: {position?: number, timestamp?: string}, words: string}} The API's fields, and the point in words.
 */
export function point(text) {
  if (!text) return { fields: {}, words: "the present" };
  if (/^\d+$/.test(text)) return { fields: { position: Number(text) }, words: `position ${text}` };
  const [day] = /^\d{4}-\d\d-\d\d/.exec(text) ?? [];
  // `Date` would take a bare day for UTC, and 30 February for a day in March.
  const time = new Date(text === day ? `${day}T00:00` : text);
  if (!day || !new Date(day).toJSON()?.startsWith(day) || Number.isNaN(time.getTime()))
    throw new Error("Give a position, or a time such as 2026-01-31 09:30.");
  const words = time.toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "long" });
  return { fields: { timestamp: time.toISOString() }, words };
}
