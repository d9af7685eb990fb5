import assert from "node:assert/strict";
import { createHmac, generateKeyPairSync, sign } from "node:crypto";
import { createServer } from "node:http";

const { GATEWAY, PROVIDER, RED, BLUE } = process.env;
const pairs = {
  EdDSA: generateKeyPairSync("ed25519"),
  ES256: generateKeyPairSync("ec", { namedCurve: "P-256" }),
  RS256: generateKeyPairSync("rsa", { modulusLength: 2048 }),
};
const pem = (alg) => pairs[alg].publicKey.export({ type: "spki", format: "pem" });
const jwk = (alg) => ({ ...pairs[alg].publicKey.export({ format: "jwk" }), kid: alg });
const now = Math.floor(Date.now() / 1000);

function token(alg, claims, signer) {
  const encode = (value) => Buffer.from(JSON.stringify(value)).toString("base64url");
  const usual = { team: "red", database: "main", a: "rw", exp: now + 3600 };
  const text = `${encode({ alg, kid: alg })}.${encode({ ...usual, ...claims })}`;
  const key = { key: pairs[alg]?.privateKey, dsaEncoding: "ieee-p1363" };
  const signature = signer?.(text) ?? sign(alg === "EdDSA" ? null : "sha256", Buffer.from(text), key);
  return `${text}.${signature.toString("base64url")}`;
}

const send = (method, path, bearer, body) =>
  fetch(GATEWAY + path, { method, headers: { authorization: `Bearer ${bearer}` }, body: JSON.stringify(body) });
const add = async (bearer, key) => (await send("POST", "/api/v1/keys", bearer, key)).status;

/** The table's value, or the status of the refusal. */
async function run(bearer, path = "", sql = "SELECT x FROM t") {
  const response = await send("POST", `${path}/v1/execute`, bearer, { stmt: { sql } });
  return (await response.json()).result?.rows[0]?.[0].value ?? response.status;
}

for (const alg of Object.keys(pairs)) {
  assert.equal(await run(token(alg)), 401);
  const saved = `\ufeff${pem(alg).replaceAll("\n", "\r\n")}`;
  assert.equal(await add(RED, { name: alg.toLowerCase(), public_key: saved }), 201);
  assert.equal(await run(token(alg)), "red");
}
for (const claims of [
  { team: "blue" },
  { database: null },
  { a: null },
  { exp: null },
  { exp: now - 1 },
  { nbf: now + 3000 },
  { nbf: `${now + 3000}` },
  { perm: [] },
]) {
  assert.equal(await run(token("EdDSA", claims), "/db/main"), 401, JSON.stringify(claims));
}
const withSecret = (secret) => (text) => createHmac("sha256", secret).update(text).digest();
assert.equal(await run(token("HS256", {}, withSecret(pem("RS256")))), 401);
assert.equal(await run(token("none", {}, () => Buffer.alloc(0))), 401);
assert.equal(await run(token("EdDSA"), "/db/other"), 404);
assert.equal(await run(token("EdDSA"), "/db/main.blue"), 404);
assert.equal(await run(token("EdDSA", { a: "ro" }), "", "DELETE FROM t"), 400);
assert.equal(await run(token("EdDSA"), "", "UPDATE t SET x = x"), 200);
assert.equal((await send("DELETE", "/api/v1/databases/main", token("EdDSA"))).status, 403);

for (const [type, options, status] of [
  ["ec", { namedCurve: "P-521" }, 400],
  ["ec", { namedCurve: "secp256k1" }, 400],
  ["rsa", { modulusLength: 1024 }, 400],
  ["ec", { namedCurve: "P-384" }, 201],
]) {
  pairs.ES384 = generateKeyPairSync(type, options);
  assert.equal(await add(RED, { name: "other", public_key: pem("ES384") }), status, JSON.stringify(options));
}
const withP384 = (text) =>
  sign("sha384", Buffer.from(text), { key: pairs.ES384.privateKey, dsaEncoding: "ieee-p1363" });
assert.equal(await run(token("ES384", {}, withP384)), "red");

const secret = pairs.EdDSA.privateKey.export({ type: "pkcs8", format: "pem" });
assert.equal(await add(RED, { name: "mistake", public_key: secret }), 400);
assert.doesNotMatch(await (await send("GET", "/api/v1/audit", RED)).text(), /PRIVATE/);
assert.equal((await send("DELETE", "/api/v1/keys/eddsa", RED)).status, 204);
assert.deepEqual([await run(token("EdDSA")), await run(token("ES256"))], [401, "red"]);

const [keys, asked] = [[jwk("RS256"), { kty: "oct", kid: "HS256", k: "c2VjcmV0" }], new Set()];
createServer(({ url }, response) => {
  asked.add(url);
  response.writeHead(url === "/keys/moved" ? 302 : 200, { location: "/private" }).end(JSON.stringify({ keys }));
}).listen({ fd: 0 });
const addSet = (path) => add(BLUE, { name: "set", jwks_url: PROVIDER + path, issuer: "id", audience: "db" });
assert.deepEqual([await addSet("/private"), await addSet("/keys/moved"), await addSet("/keys/set")], [403, 400, 201]);
const blue = { team: "blue", iss: "id", aud: ["db"] };
assert.equal(await run(token("RS256", blue)), "blue");
assert.equal(await run(token("HS256", blue, withSecret("secret"))), 401);
for (const claims of [{ iss: "other" }, { iss: undefined }, { aud: "other" }, { aud: undefined }]) {
  assert.equal(await run(token("RS256", { ...blue, ...claims })), 401);
}
keys.splice(0, 1, jwk("EdDSA"));
for (let tries = 0; (await run(token("EdDSA", blue))) !== "blue"; tries++) assert.ok(tries < 200);
assert.equal(await run(token("RS256", blue)), 401);
assert.ok(!asked.has("/private"));
process.exit(0);
