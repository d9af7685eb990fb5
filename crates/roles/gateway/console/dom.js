// Builds elements. A string becomes a text node and nothing else, so names and query results stay text.

/** `h("a.brand", {href}, ...children)`. The properties are optional, and absent children are skipped. */
export function h(selector, ...rest) {
  const [tag, ...classes] = selector.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classes);
  if (rest[0]?.constructor === Object) Object.assign(element, rest.shift());
  return fill(element, rest);
}

export function fill(element, ...children) {
  element.replaceChildren(...children.flat(Infinity).filter((child) => child != null && child !== false));
  return element;
}

export const card = (title, ...children) => h("section.card", h("h2", title), children);
export const state = (name) => h(`span.state.${name}`, name);
export const field = (label, properties) => h("input", { placeholder: label, ariaLabel: label, ...properties });

export function choice(label, options, properties) {
  const items = Object.entries(options).map(([value, text]) => h("option", { value }, text));
  return h("select", { ariaLabel: label, ...properties }, items);
}

export function figures(pairs) {
  if (!Object.keys(pairs).length) return null;
  return h("dl.card.figures", Object.entries(pairs).map(([name, value]) => h("div", h("dt", name), h("dd", value))));
}

export function table(headings, rows) {
  const head = h("thead", h("tr", headings.map((heading) => h("th", heading))));
  return h("div.scroll", h("table", head, h("tbody", rows.map((row) => h("tr", row.map((cell) => h("td", cell)))))));
}

/** A heading that sorts by its column. */
export function sorter(label, isSorted, isDescending, onclick) {
  return h(`button.sorter${isSorted ? (isDescending ? ".descending" : ".ascending") : ""}`, { onclick, ariaPressed: isSorted }, label);
}

export function save(name, blob) {
  const href = URL.createObjectURL(blob);
  h("a", { href, download: name }).click();
  URL.revokeObjectURL(href);
}

/** A place for outcomes. `show(work)` puts there what the work returns, or why it failed. */
export function note() {
  const element = h("div.note", { role: "status" });
  element.show = async (work) => {
    try {
      fill(element, await work()).classList.remove("failed");
    } catch (error) {
      if (error.name !== "AbortError") fill(element, error.message).classList.add("failed");
    }
  };
  return element;
}

/** Two presses that are closer together than this are taken for one. */
const DOUBLE_PRESS_MS = 500;

/** Disables a button while its work runs. An answer can come before the second half of a double click, so it waits for that too. */
async function press(pressed, outcome, work) {
  if (pressed.disabled) return;
  pressed.disabled = true;
  await Promise.all([outcome.show(work), new Promise((resolve) => setTimeout(resolve, DOUBLE_PRESS_MS))]);
  pressed.disabled = false;
}

/** Cancels the repeats of a held Enter, and a double click that is slower than usual. @param {UIEvent} event */
function once(event) {
  if (event.detail > 1 || (event.repeat && event.key === "Enter")) event.preventDefault();
  return !event.defaultPrevented;
}

export function button(selector, label, outcome, work) {
  const onclick = (event) => void (once(event) && press(element, outcome, work));
  const element = h(selector, { type: "button", onclick, onkeydown: once }, label);
  return element;
}

/** A row of controls that ends in a button, with the outcome below. `work` gets the named fields. */
export function form(label, controls, work, outcome = note()) {
  const submit = h("button.primary", { onclick: once }, label);
  const onsubmit = (event) => {
    event.preventDefault();
    const values = [...new FormData(event.target)].map(([name, value]) => [name, value.trim()]);
    press(submit, outcome, () => work(Object.fromEntries(values)));
  };
  return h("form.stack", { onsubmit, onkeydown: once }, h("div.row", controls, submit), !outcome.parentNode && outcome);
}

/** Asks for a name before a step that is hard to undo. Gives false if the user cancels. @type {(question: string, name: string) => boolean} */
export function confirmByName(question, name) {
  const typed = prompt(question)?.trim();
  if (typed !== undefined && typed !== name) throw new Error(`Nothing was done, since you typed "${typed}" and the name is "${name}".`);
  return typed === name;
}

/** Shows a card above the page. `heading` goes before its buttons. @returns {HTMLDialogElement} */
export function modal(heading, buttons, ...children) {
  const close = h("button", { onclick: () => dialog.close() }, "Close");
  const dialog = h("dialog.card", { onclose: () => dialog.remove() }, h("div.row", heading, h("div.row.push", buttons, close)), children);
  document.querySelector("main").append(dialog);
  dialog.showModal();
  return dialog;
}

/** A part of the page that is drawn again every few seconds while it can be seen, and on `refresh()`. `Infinity` leaves only the latter. */
export function live(signal, draw, seconds = 3) {
  const element = note();
  element.classList.add("stack");
  const repeats = seconds < Infinity;
  let [latest, shown, timer] = [0, null, null];
  element.refresh = async () => {
    clearTimeout(timer);
    const turn = ++latest;
    const drawn = Promise.resolve(document.hidden && shown ? shown : draw());
    const parts = await drawn.catch(() => null);
    if (turn !== latest || signal.aborted) return;
    // An unchanged part is left alone, so that it keeps its focus, selection and scroll position.
    const text = (nodes) => [nodes].flat().map((node) => node?.outerHTML).join();
    if (!parts || text(parts) !== text(shown)) {
      shown = repeats ? parts : null;
      const tables = () => [...element.querySelectorAll(".scroll")];
      const lefts = tables().map((it) => it.scrollLeft);
      await element.show(() => drawn);
      tables().forEach((it, at) => (it.scrollLeft = lefts[at] ?? 0));
    }
    if (repeats) timer = setTimeout(element.refresh, seconds * 1000);
  };
  signal.addEventListener("abort", () => clearTimeout(timer));
  element.loaded = element.refresh();
  return element;
}

/** A list that is read a page at a time. `draw(after)` gives the page's element, its `next`, and perhaps a caption. `trail` leads to the open page. */
export function paged(signal, draw, seconds, trail = []) {
  const turn = (label, enabled, change) =>
    h("button", { disabled: !enabled, onclick: () => (change(), list.refresh()) }, label);
  const list = live(signal, async () => {
    const [page, next, caption] = await draw(trail.at(-1));
    const turns = [turn("Previous", trail.length, () => trail.pop()), turn("Next", next, () => trail.at(-1) === next || trail.push(next))];
    return [page, next || trail.length > 0 ? h("div.row", turns, caption) : caption];
  }, seconds);
  list.restart = () => ((trail.length = 0), list.refresh());
  return list;
}
