// Frameworks that import @libsql/client by themselves. The argument names one.

import assert from "node:assert/strict";
import { createClient } from "@libsql/client";
import { authToken, url } from "./script.js";

const programs = {
  async "better-auth"() {
    const { getMigrations } = await import("better-auth/db/migration");
    const { firstPage, options, start } = await import("./better-auth-app.js");
    const client = createClient({ url, authToken });
    await (await getMigrations(options(client))).runMigrations();
    const { betterAuth } = await import("better-auth");
    const { api } = betterAuth({ ...options(client), emailAndPassword: { enabled: true } });
    const body = { name: "First", email: "first@example.com", password: "a long password" };
    const { token } = await api.signUpEmail({ body });
    await assert.rejects(api.signUpEmail({ body }), /already exists/);
    await api.createOrganization({
      headers: { authorization: `Bearer ${token}` },
      body: { name: "Shop", slug: "shop" },
    });
    const { session, organizations } = await firstPage(await start(client), token);
    assert.deepEqual([session.user.email, organizations.map((it) => it.slug)], [body.email, ["shop"]]);
  },

  async payload() {
    const [{ sqliteAdapter }, { buildConfig, getPayload }] = [
      await import("@payloadcms/db-sqlite"),
      await import("payload"),
    ];
    function refuseDrafts({ doc }) {
      if (doc.title === "draft") throw new Error("no drafts");
    }
    const fields = [
      { name: "title", type: "text", unique: true },
      { name: "tags", type: "array", fields: [{ name: "word", type: "text" }] },
    ];
    const config = buildConfig({
      secret: "a secret that guards nothing but generated rows",
      telemetry: false,
      typescript: { autoGenerate: false },
      logger: { options: { level: "silent" } },
      collections: [{ slug: "posts", fields, hooks: { afterChange: [refuseDrafts] } }],
      db: sqliteAdapter({ client: { url, authToken }, transactionOptions: {} }),
    });
    const payload = await getPayload({ config });
    const create = (title) => payload.create({ collection: "posts", data: { title, tags: [{ word: "rope" }] } });
    await create("first");
    await assert.rejects(create("first"), (error) => /UNIQUE/.test(error.cause));
    await assert.rejects(create("draft"), /no drafts/);
    const { docs } = await payload.find({ collection: "posts" });
    assert.deepEqual(
      docs.map((it) => [it.title, it.tags[0].word]),
      [["first", "rope"]],
    );
  },
};

await assert.rejects(createClient({ url, authToken }).sync(), /this driver keeps no local copy/);
await programs[process.argv[2]]();
console.log("ok");
process.exit();
