// Signs in, and shows the page that the address names.

import { busiestPage } from "./activity.js";
import { call, token } from "./api.js";
import { databasePage } from "./database.js";
import { databasesPage } from "./databases.js";
import { card, field, fill, form, h } from "./dom.js";
import { fleetPage } from "./fleet.js";
import { auditPage, deletedPage } from "./record.js";
import { teamsPage } from "./teams.js";

const [nav, main] = ["nav", "main"].map((tag) => document.querySelector(tag));
let visit = new AbortController();

function signIn(problem) {
  const enter = ({ secret }) => {
    if (!/^[!-~]+$/.test(secret)) return signIn("That token is not valid: it has a space, or a character that no token has.");
    token.set(secret);
    return show();
  };
  const secret = field("Token", { name: "secret", type: "password", required: true, autofocus: true });
  const page = card(
    "Sign in",
    h("p.faint", "Use your team's token, or the admin token from cluster.json."),
    form("Sign in", secret, enter),
    h("p.note.failed", problem),
  );
  page.classList.add("narrow");
  fill(nav);
  fill(main, page);
}

function signOut() {
  token.forget();
  history.replaceState(null, "", "#/");
  show();
}

/** The token may be good, so it is kept. @param {string} problem */
function unavailable(problem) {
  const again = h("button.primary", { onclick: show }, "Try again");
  fill(main, card("This page can't be shown", h("p.note.failed", problem), h("div.row", again)));
  if (!nav.hasChildNodes()) fill(nav, h("button.push", { onclick: signOut }, "Sign out"));
}

async function show() {
  visit.abort();
  const { signal } = (visit = new AbortController());
  if (!token.get()) return signIn();
  const answer = await call("GET", "account").catch((error) => error);
  // While the catalog waits for missing nodes, the admin still gets the fleet.
  const isStalled = answer.status === 503 && (await call("GET", "nodes").then(() => true, () => false));
  const account = isStalled ? {} : answer;
  if (signal.aborted) return;
  if (account instanceof Error) return ([401, 403].includes(account.status) ? signIn : unavailable)(account.message);
  token.belongsTo(account.name ?? "");

  const [, section, asked] = (isStalled ? "#/fleet" : location.hash).split("/");
  const sections = { busiest: busiestPage, deleted: deletedPage, audit: auditPage, ...(!account.name && { teams: teamsPage, fleet: fleetPage }) };
  const current = Object.hasOwn(sections, section) ? section : "databases";
  const fullName = section === current ? asked : undefined;
  const name = account.name && fullName?.endsWith(`.${account.name}`) ? fullName.split(".")[0] : fullName;
  const links = ["databases", ...Object.keys(sections)].map((to) =>
    h("a", { href: `#/${to}`, ariaCurrent: to === current }, to[0].toUpperCase() + to.slice(1)),
  );
  fill(nav, links, h("span.faint.push", account.name ?? "admin"), h("button", { onclick: signOut }, "Sign out"));
  const page = sections[current] ?? (name ? databasePage : databasesPage);
  document.title = `${name ?? current} · Tidewell`;
  fill(main, page({ signal, name, isAdmin: !account.name }));
}

addEventListener("hashchange", show);
show();
