// What the programs here share. The test gives them the team `acme`, with the database `shop`.

import assert from "node:assert/strict";
import { setTimeout } from "node:timers/promises";
import { exportSPKI, generateKeyPair, SignJWT } from "jose";

export const { TEAM_TOKEN, ADMIN_TOKEN } = process.env;
export const gateways = process.env.GATEWAYS.split(" ");
export const url = `${gateways[0]}/db/shop/`;
export const bearer = (token) => ({ authorization: `Bearer ${token}` });

export const send = (method, path, body, token = TEAM_TOKEN) =>
  fetch(gateways[0] + path, { method, headers: bearer(token), body: JSON.stringify(body) });

export async function manage(method, path, body, token) {
  const response = await send(method, `/api/v1/${path}`, body, token);
  const text = await response.text();
  if (!response.ok) throw Object.assign(new Error(text), { status: response.status });
  return text && JSON.parse(text);
}

/** Runs the statements as one transaction. Gives its position, and each statement's rows. */
export async function run(statements, database = "shop") {
  const all = ["BEGIN IMMEDIATE", ...statements, "COMMIT"];
  const steps = all.map((sql, at) => ({ stmt: { sql }, condition: at ? { type: "ok", step: at - 1 } : null }));
  const requests = [{ type: "batch", batch: { steps } }, { type: "close" }];
  const response = await send("POST", `/db/${database}/v3/pipeline`, { requests });
  const answer = await response.json();
  const results = answer.results?.[0].response?.result.step_results;
  assert(results?.at(-1), JSON.stringify(answer));
  const plain = ({ type, value }) => (type === "integer" ? Number(value) : (value ?? null));
  const objects = ({ cols, rows }) =>
    rows.map((row) => Object.fromEntries(cols.map((it, at) => [it.name, plain(row[at])])));
  return { position: Number(response.headers.get("tidewell-position")), rows: results.slice(1, -1).map(objects) };
}

/** The test's patience is the limit. */
export async function until(isDone) {
  while (!(await isDone())) await setTimeout(10);
}

export const { privateKey, publicKey } = await generateKeyPair("EdDSA");
await manage("POST", "keys", { name: "login", public_key: await exportSPKI(publicKey) });

export const sign = (shape, claims) =>
  new SignJWT({ team: "acme", database: "shop", a: "ro", p: { shape }, ...claims })
    .setProtectedHeader({ alg: "EdDSA" })
    .setExpirationTime("1h")
    .sign(privateKey);

/** In order of their ids, and without what TanStack DB adds. */
export const sorted = (rows) =>
  [...rows]
    .map((row) => Object.fromEntries(Object.entries(row).filter(([name]) => !name.startsWith("$"))))
    .sort((a, b) => (a.id < b.id ? -1 : 1));
