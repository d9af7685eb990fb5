// Grows the application's database as a local file: better-auth makes the schema, and users join one after another.

import { createHash } from "node:crypto";
import { rename, rm } from "node:fs/promises";
import { createClient } from "@libsql/client";
import { getMigrations } from "better-auth/db/migration";
import { options } from "./app.js";

const USERS_A_MB = 290;
const USERS_AN_ORGANIZATION = 10;
const USERS_A_COMMIT = 2000;
// So late that no session is renewed, and a page only reads.
const NEVER = "2099-01-01T00:00:00.000Z";
const AGENT = "Mozilla/5.0 (X11; Linux x86_64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/131.0.0.0 Safari/537.36";

// Text that looks random, and is the same on every run.
const noise = (name, length = 32) =>
  createHash("shake256", { outputLength: (length * 3) / 4 }).update(name).digest("base64url");
const fraction = (name) => createHash("md5").update(name).digest().readUInt32BE() / 2 ** 32;
const userId = (user) => noise(`user ${user}`);
const organizationId = (number) => noise(`organization ${number}`);

export const userCount = (sizeMb) => Math.ceil((sizeMb * USERS_A_MB) / USERS_A_COMMIT) * USERS_A_COMMIT;
export const sessionToken = (user, device = 0) => noise(`token ${user} ${device}`);

// What one sign-up adds, as pairs of a table and a row.
function* rowsOf(user) {
  const createdAt = new Date(Date.UTC(2024, 0, 1) + user * 60_000).toISOString();
  const [times, id] = [{ createdAt, updatedAt: createdAt }, userId(user)];
  const name = noise(`name ${user}`, 12).toLowerCase();
  const image = `https://example.com/avatars/${noise(`image ${user}`)}.png`;
  yield ["user", { id, name, email: `${name}@example.com`, emailVerified: 1, image, ...times }];
  const tokens = { accessToken: noise(`access ${user}`, 200), idToken: noise(`identity ${user}`, 600) };
  const account = { id: noise(`account ${user}`), accountId: `${user}`, providerId: "google", userId: id };
  yield ["account", { ...account, ...tokens, scope: "openid,email,profile", ...times }];

  const newest = Math.floor(user / USERS_AN_ORGANIZATION);
  const isFounder = user % USERS_AN_ORGANIZATION === 0;
  if (isFounder) yield ["organization", { id: organizationId(newest), name, slug: name, createdAt }];
  // Everybody is in the newest organization, and half of them in an older one too.
  const older = Math.floor(fraction(`older ${user}`) * newest);
  const joined = user % 2 && older < newest ? [newest, older] : [newest];
  for (const number of joined) {
    const member = { organizationId: organizationId(number), userId: id, createdAt };
    yield ["member", { id: noise(`member ${user} ${number}`), ...member, role: isFounder ? "owner" : "member" }];
  }
  if (user % 4 === 0) {
    const invited = { email: `${noise(`guest ${user}`, 12)}@example.com`, role: "member", status: "pending" };
    const from = { organizationId: organizationId(newest), inviterId: id, expiresAt: NEVER, createdAt };
    yield ["invitation", { id: noise(`invitation ${user}`), ...invited, ...from }];
  }
  for (const device of [0, 1, 2]) {
    const where = { ipAddress: `192.0.2.${user % 250}`, userAgent: AGENT };
    const whose = { userId: id, activeOrganizationId: organizationId(joined.at(-1)) };
    const session = { id: noise(`session ${user} ${device}`), token: sessionToken(user, device), expiresAt: NEVER };
    yield ["session", { ...session, ...where, ...whose, ...times }];
  }
}

export async function seed(path, users) {
  const draft = `${path}.draft`;
  await rm(draft, { force: true });
  const client = createClient({ url: `file:${draft}` });
  await (await getMigrations(options(client))).runMigrations();
  await client.executeMultiple(
    "PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; PRAGMA foreign_keys = OFF; PRAGMA cache_size = -1000000",
  );
  for (let first = 0; first < users; first += USERS_A_COMMIT) {
    const tables = {};
    for (let user = first; user < first + USERS_A_COMMIT; user++) {
      for (const [table, row] of rowsOf(user)) (tables[table] ??= []).push(row);
    }
    const inserts = Object.entries(tables).map(([table, rows]) => {
      const columns = Object.keys(rows[0]);
      const [names, values] = [columns.map((name) => `"${name}"`), columns.map((name) => `value ->> '${name}'`)];
      return { sql: `INSERT INTO "${table}" (${names}) SELECT ${values} FROM json_each(?)`, args: [JSON.stringify(rows)] };
    });
    await client.batch(inserts, "write");
  }
  client.close();
  await rename(draft, path);
}
