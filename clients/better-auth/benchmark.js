// Times better-auth's first page on cold databases. See "A real application" in docs/benchmarks.md.

import assert from "node:assert/strict";
import { existsSync, statSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { createClient } from "@libsql/client";
import { firstPage, start } from "./app.js";
import { withCluster } from "./cluster.js";
import { seed, sessionToken, userCount } from "./seed.js";

const EARLIER_DAYS = 3;
const SESSIONS_A_DAY = 3;

const text = (value) => ({ type: "string", default: value });
const { values: flags } = parseArgs({
  options: {
    tidewell: text("tidewell"),
    up: text(""),
    files: text(tmpdir()),
    "size-mb": text("1024"),
    databases: text("100"),
    rate: text("4"),
    seed: text("1"),
    idle: { type: "boolean", default: false },
  },
});
const [sizeMb, databases, rate, randomSeed] = ["size-mb", "databases", "rate", "seed"].map((name) => {
  assert(Number(flags[name]) > 0, `--${name} must be a positive number`);
  return Number(flags[name]);
});

const users = userCount(sizeMb);
const file = join(flags.files, `better-auth-${users}.db`);
if (!existsSync(file)) {
  console.error(`making ${file}`);
  await seed(file, users);
}
const model = await start(createClient({ url: `file:${file}` }));

let state = randomSeed;
const random = () => (state = (state * 48271) % 2147483647) / 2147483647;

// One copy of the database, with its own instance of the application and its own busy users.
class Tenant {
  visitors = [];
  requests = 0;
  #busiest = Math.floor(random() * users);

  async create(cluster, name) {
    const counted = (...request) => (this.requests++, fetch(...request));
    this.api = await start(createClient({ ...(await cluster.copy(name, "template")), fetch: counted }));
    this.name = name;
    return this;
  }

  // By Zipf's law. The prime scatters the ranks over users of all ages.
  anyUser() {
    return (this.#busiest + Math.floor(users ** random()) * 7919) % users;
  }

  returningUser() {
    return this.visitors[Math.floor(random() * this.visitors.length)];
  }

  newUser() {
    const user = this.anyUser();
    return this.visitors.includes(user) ? this.newUser() : user;
  }

  // Works out a user's page from the local file, and gives a function that asks the cluster for the same.
  async plan(user) {
    this.visitors.push(user);
    const expected = await firstPage(model, sessionToken(user));
    assert(expected.active.members.some((member) => member.userId === expected.session.user.id));
    return async () => assert.deepEqual(await firstPage(this.api, sessionToken(user)), expected);
  }
}

async function inTurn(items, work) {
  const results = [];
  for (const item of items) results.push(await work(item));
  return results;
}

function report(name, waits, more = "") {
  waits.sort((a, b) => a - b);
  const at = (share) => waits[Math.ceil(share * waits.length) - 1].toFixed(0);
  console.log(`${name}: n ${waits.length} p50 ${at(0.5)} p99 ${at(0.99)} max ${at(1)} ms${more}`);
}

await withCluster(flags.tidewell, flags.up.split(" ").filter(Boolean), async (cluster) => {
  let tenants;
  const evict = ({ name }) => cluster.evict(name, flags.idle ? "aged" : true);
  const night = () => cluster.withFastStore(() => Promise.all(tenants.map(evict)));

  // Open loop: a wait runs from the session's scheduled moment. Each page is then loaded again, warm.
  async function measure(name, choose) {
    const pages = await inTurn(tenants, (tenant) => tenant.plan(choose(tenant)));
    if (flags.idle) {
      await cluster.restartCaches();
      const share = (await cluster.keptBytes()) / tenants.length / statSync(file).size;
      console.log(`idle, ${name}, on disk: ${(100 * share).toFixed(1)}% of size`);
    }
    const count = async () => ({ ...(await cluster.storeStats()), sql: tenants.reduce((sum, it) => sum + it.requests, 0) });
    const before = await count();
    const timed = async (page, due) => (await page(), performance.now() - due);
    let next = performance.now();
    const session = async (page) => {
      const due = (next += (-Math.log(random()) * 1000) / rate);
      await sleep(due - performance.now());
      return timed(page, due);
    };
    const waits = await Promise.all(pages.map(session));
    const after = await count();
    const each = (field) => (after[field] - before[field]) / tenants.length;
    const store = `${each("get").toFixed(0)} GETs, ${(each("bytes_out") / 1e6).toFixed(1)} MB`;
    report(`${flags.idle ? "idle" : "fully cold"}, ${name}, first page`, waits, `; each ${each("sql").toFixed(1)} requests, ${store}`);
    report(`${name}, the same page again`, await inTurn(pages, (page) => timed(page, performance.now())));
    await night();
  }

  console.error(`importing ${(statSync(file).size / 2 ** 20).toFixed(0)} MiB, with ${users} users`);
  await cluster.withFastStore(async () => {
    await cluster.import("template", file);
    const names = Array.from({ length: databases }, (_, number) => `app-${number}`);
    tenants = await inTurn(names, (name) => new Tenant().create(cluster, name));
    // Otherwise the first case would pay for the first connections, and for compiling the application.
    const spare = await new Tenant().create(cluster, "spare");
    for (let page = 0; page < 20; page++) await (await spare.plan(spare.anyUser()))();
    await Promise.all(["template", "spare"].map((name) => cluster.evict(name)));
  });
  await night();
  await measure("import", (tenant) => tenant.anyUser());
  for (let day = 0; day < EARLIER_DAYS; day++) {
    const visits = Array(SESSIONS_A_DAY).fill(tenants).flat();
    await cluster.withFastStore(() => inTurn(visits, async (tenant) => (await tenant.plan(tenant.anyUser()))()));
    await night();
  }
  await measure("returning", (tenant) => tenant.returningUser());
  await measure("new", (tenant) => tenant.newUser());
});
