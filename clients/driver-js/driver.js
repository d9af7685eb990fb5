// The driver's own promises, on a real database. Faults come from a `fetch` that stands before it.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { createRequire } from "node:module";
import { createServer } from "node:net";
import { beforeEach, test } from "node:test";
import { createServer as createTlsServer } from "node:tls";
import { changes, createClient, LibsqlError, transaction } from "@tidewell/client";
import { createClient as createWebClient } from "@tidewell/client/web";
import { authToken, url } from "./script.js";

const db = createClient({ url, authToken });
const DEBIT = "UPDATE accounts SET n = n - 10 WHERE id = 1";
const CREDIT = "UPDATE accounts SET n = n + 10 WHERE id = 2";
const BROKEN = "UPDATE accounts SET n = 1";
const balances = async () => (await db.execute("SELECT group_concat(n) FROM accounts")).rows[0][0];
const lose = () => Promise.reject(new TypeError("fetch failed"));
const refusal = (headers) =>
  Response.json({ code: "OVERLOADED", message: "busy; retry after 5 ms" }, { status: 429, headers });

/** A client whose requests that contain `words` meet the faults, one each. A fault gets a function that sends. */
function faulty(words, faults, config) {
  async function before(request) {
    const fault = (await request.clone().text()).includes(words) && faults.shift();
    return fault ? fault(() => fetch(request)) : fetch(request);
  }
  return createClient({ url, authToken, fetch: before, ...config });
}

const transfer = (client) => transaction(client, async (tx) => [await tx.execute(DEBIT), await tx.execute(CREDIT)]);

beforeEach(() => db.execute("UPDATE accounts SET n = 0"));

test("values and SQL come back as they were sent", async () => {
  const exact = createClient({ url, authToken, intMode: "bigint" });
  const bytes = Uint8Array.from({ length: 100_000 }, (_, at) => at);
  const sent = [-(2n ** 63n), 2n ** 53n + 1n, 0.1, 1e300, 5, "", "a\0'\"✓😀", null];
  for (const value of sent) assert.equal((await exact.execute("SELECT ?", [value])).rows[0][0], value);
  assert.deepEqual(new Uint8Array((await db.execute("SELECT ?", [bytes.subarray(1)])).rows[0][0]), bytes.slice(1));
  const { rows } = await db.execute({
    sql: "SELECT :b AS b, @a AS a, 1e999 AS __proto__ LIMIT 0, 1",
    args: { a: 1, b: 2 },
  });
  assert.deepEqual(Object.entries(rows[0]), [
    ["b", 2],
    ["a", 1],
    ["__proto__", Infinity],
  ]);
  await assert.rejects(db.execute("SELECT 9007199254740993"), /intMode/);
  for (const args of [[undefined], [NaN], [2n ** 63n], [{}], new Array(1), "a", new Map()]) {
    await assert.rejects(db.execute("SELECT ?", args), (error) => !(error instanceof LibsqlError));
  }
});

test("a batch commits whole or not at all", async () => {
  const failure = { code: "SQLITE_CONSTRAINT", rawCode: 275, statementIndex: 1 };
  await assert.rejects(db.batch([DEBIT, BROKEN, CREDIT]), failure);
  await assert.rejects(db.batch([DEBIT, "INSERT INTO cards VALUES (404)"]), /FOREIGN KEY/);
  for (const end of ["COMMIT", "/* so */ end", "ROLLBACK"]) {
    await assert.rejects(db.batch([DEBIT, end, CREDIT]), { code: "TRANSACTION_CLOSED" });
  }
  await assert.rejects(db.batch([DEBIT, "ROLLBACK"]), { code: "TRANSACTION_CLOSED" });
  assert.equal(await balances(), "0,0");
});

test("no statement runs after its transaction has ended", async () => {
  for (const end of [
    (tx) => tx.execute("UPDATE OR ROLLBACK accounts SET n = 1"),
    (tx) => tx.execute("ROLLBACK"),
    (tx) => tx.execute("COMMIT"),
    (tx) => tx.executeMultiple(`ROLLBACK; ${CREDIT}`),
    (tx) => tx.executeMultiple(`UPDATE OR ROLLBACK accounts SET n = 1; ${CREDIT}`),
  ]) {
    const tx = await db.transaction();
    const calls = [tx.execute(DEBIT), end(tx), tx.execute(CREDIT), tx.executeMultiple(CREDIT), tx.commit()];
    for (const late of (await Promise.allSettled(calls)).slice(2)) {
      assert.match(String(late.reason), /TRANSACTION_(CLOSED|ABORTED)/, String(end));
    }
  }
  assert.equal(await balances(), "0,0");
});

test("a refusal is tried again, after its Retry-After", async () => {
  const began = Date.now();
  await faulty("UPDATE", [() => refusal({ "retry-after": "1" }), () => refusal()]).execute(DEBIT);
  assert.ok(Date.now() - began >= 990);
  await transfer(faulty("BEGIN", [() => refusal()]));
  await faulty("BEGIN", [() => refusal()]).batch([CREDIT]);
  assert.equal(await balances(), "-20,20");
  await assert.rejects(faulty("", [() => refusal()], { retryMs: 0 }).execute(DEBIT), {
    code: "OVERLOADED",
    retryAfterMs: 5,
  });
});

test("a write with no answer is in doubt, and is not sent again", async () => {
  const proxy = async (send) => (await send()) && new Response("<html>Bad Gateway</html>", { status: 502 });
  for (const fault of [(send) => send().then(lose), proxy]) {
    await assert.rejects(faulty("UPDATE", [fault]).execute(DEBIT), { code: "OUTCOME_UNKNOWN" });
  }
  assert.equal(await balances(), "-20,0");
});

test("a lost statement ends its transaction, though the program catches that", async () => {
  // After a fail-over, the server can't tell whether this client has sent a COMMIT.
  const error = { code: "OUTCOME_UNKNOWN", message: "this request did not run, since its transaction has ended" };
  const forgotten = async (send) =>
    Response.json({ ...(await (await send()).json()), results: Array(2).fill({ type: "error", error }) });
  for (const fault of [forgotten, lose, (send) => send().then(lose)]) {
    const tx = await faulty("n + 10", [fault]).transaction();
    await tx.execute(DEBIT);
    await assert.rejects(tx.execute(CREDIT), { code: "TRANSACTION_ABORTED" });
    await assert.rejects(tx.commit(), { code: "TRANSACTION_CLOSED", message: /lost a request/ });
  }
  assert.equal(await balances(), "0,0");
});

test("a lost COMMIT is repeated, and commits once", async () => {
  await transfer(faulty("COMMIT", [lose, lose]));
  assert.equal(await balances(), "-10,10");
  const unheard = (send) => send().then(lose);
  await transfer(faulty("COMMIT", [unheard]));
  await transfer(faulty("COMMIT", [lose, unheard, () => refusal()]));
  assert.equal(await balances(), "-30,30");
  await assert.rejects(transfer(faulty("COMMIT", [unheard, lose, lose, () => refusal()])), { code: "OUTCOME_UNKNOWN" });
  assert.equal(await balances(), "-40,40");
});

test("a setting holds for later calls, side by side, and past the end of its baton", async () => {
  const expired = () => Response.json({ code: "STREAM_EXPIRED", message: "it is old" }, { status: 400 });
  const own = faulty("AS renewed", [expired]);
  const isCareful = async (client) => (await client.execute("SELECT 'a' NOT LIKE 'A' AS renewed")).rows[0][0];
  void own.execute("-- first\n pragma main.case_sensitive_like(true)");
  assert.deepEqual([await isCareful(own), await isCareful(db)], [1, 0]);
  const careful = (tx) => tx.execute("UPDATE accounts SET n = n + 10 WHERE id = 2 AND 'a' NOT LIKE 'A'");
  await Promise.all(Array.from({ length: 50 }, () => transaction(own, careful)));
  assert.equal(await balances(), "0,500");
  await own.execute("PRAGMA case_sensitive_like = 0");
  assert.equal(await isCareful(own), 0);
});

test("a lone BEGIN or temporary table is refused, since no later call could use it", async () => {
  await assert.rejects(db.execute("BEGIN"), /transaction\(\) or batch\(\)/);
  await assert.rejects(db.execute("CREATE TEMP TABLE accounts (id, n)"), { code: "SQL_INPUT_ERROR" });
});

test("an address works as it is typed, or the error names the cause", async () => {
  for (const typed of [
    url.slice(0, -1),
    ` ${url}\n`,
    url.replace("http", "ws"),
    `${url.replace("http", "libsql")}?tls=0`,
  ]) {
    await createClient({ url: typed, authToken: `${authToken}\r\n` }).execute("SELECT 1");
  }
  await createClient({ url: `${url}?authToken=${authToken}` }).execute("SELECT 1");
  await assert.rejects(createClient({ url }).execute("SELECT 1"), { code: "AUTH_JWT_MISSING" });
  assert.throws(() => createClient({ url: undefined }), /must be a string/);
  assert.throws(() => createClient({ url, authToken: `Bearer ${authToken}` }), /has a space/);
  assert.throws(() => createClient({ url, remoteEncryptionKey: "key" }), /remoteEncryptionKey/);
});

test("Node's own HTTP client and fetch report each kind of failure alike", async () => {
  const head = (status, length, more = "") => `HTTP/1.1 ${status} X\r\ncontent-length: ${length}\r\n${more}\r\n`;
  const busy = JSON.stringify({ code: "OVERLOADED", message: "busy" });
  const outcomes = [
    ["", { code: "OUTCOME_UNKNOWN" }],
    [`${head(200, 100)}{`, { code: "OUTCOME_UNKNOWN" }],
    [head(502, 0), { code: "OUTCOME_UNKNOWN" }],
    [head(307, 0, "location: /elsewhere\r\n"), { code: "SERVER_ERROR" }],
    [head(429, busy.length, "retry-after: 7\r\n") + busy, { code: "OVERLOADED", retryAfterMs: 7000 }],
  ];
  for (const create of [createClient, createWebClient]) {
    assert.equal(
      (await create({ url, authToken }).execute("SELECT printf('%.*c', 99999, '✓')")).rows[0][0],
      "✓".repeat(99999),
    );
    for (const [reply, outcome] of outcomes) {
      let requests = 0;
      const server = createServer((socket) => socket.once("data", () => socket.end(reply, () => requests++)));
      await once(server.listen(0, "127.0.0.1"), "listening");
      const client = create({ url: `http://127.0.0.1:${server.address().port}`, retryMs: 0 });
      await assert.rejects(client.execute(DEBIT), outcome);
      await once(server.close(), "close");
      assert.equal(requests, 1);
    }
    const nowhere = create({ url: "http://127.0.0.1:2", retryMs: 0 });
    await assert.rejects(nowhere.execute(DEBIT), { code: "UNAVAILABLE", message: /nothing was sent.*ECONNREFUSED/ });
  }
});

test("a server that accepts and stays silent has been sent nothing only if TLS was still shaking hands", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  for (const [scheme, code] of Object.entries({ https: "UNAVAILABLE", http: "OUTCOME_UNKNOWN" })) {
    const server = createServer((socket) =>
      socket.once("data", () => {
        t.mock.timers.tick(10_000);
        socket.destroy();
      }),
    );
    await once(server.listen(0, "127.0.0.1").unref(), "listening");
    const client = createClient({ url: `${scheme}://127.0.0.1:${server.address().port}`, retryMs: 0 });
    await assert.rejects(client.execute(DEBIT), { code });
    server.close();
  }
});

test("a migration that writes nothing leaves cascades working", async () => {
  await db.batch(["CREATE TABLE p (id INTEGER PRIMARY KEY)", "CREATE TABLE c (p REFERENCES p ON DELETE CASCADE)"]);
  for (const statements of [[], ["SELECT 1"], ["SELECT * FROM missing"]]) {
    await db.migrate(statements).catch((error) => assert.match(error.message, /missing/));
    await db.batch(["INSERT INTO p VALUES (1)", "INSERT INTO c VALUES (1)", "DELETE FROM p"]);
  }
});

test("writes that wait for the lock leave room for its holder's queries", async () => {
  const narrow = createClient({ url, authToken, concurrency: 1 });
  let waiting;
  await transaction(narrow, async (tx) => {
    await tx.execute(DEBIT);
    waiting = narrow.execute(CREDIT);
    await narrow.execute("SELECT 1");
    await narrow.batch(["/* also */ WITH it AS (SELECT 'update') SELECT * FROM it"]);
    await transaction(narrow, (tx) => tx.execute("SELECT 1"), "read");
  });
  await waiting;
  assert.equal(await balances(), "-10,10");
  assert.throws(() => createClient({ url, concurrency: -1 }), /concurrency/);
  assert.throws(() => createClient({ url, retryMs: "long" }), /retryMs/);
});

test("a query is repeated once if its connection closes, and a write never", async () => {
  const hangUp = () => Promise.reject(new TypeError("fetch failed", { cause: { code: "UND_ERR_SOCKET" } }));
  await faulty("", [hangUp]).execute("SELECT 1");
  await assert.rejects(faulty("", [hangUp, hangUp]).execute("SELECT 1"), { code: "OUTCOME_UNKNOWN" });
  for (const sql of [DEBIT, `WITH it AS (SELECT 1) ${DEBIT}`, `SELECT 1; ${DEBIT}`]) {
    await assert.rejects(faulty("", [hangUp]).executeMultiple(sql), { code: "OUTCOME_UNKNOWN" });
  }
});

test("a certificate that isn't trusted is an error, and leaves no write in doubt", async () => {
  const request = "req -x509 -newkey rsa:2048 -nodes -subj /CN=gateway -keyout - -out -".split(" ");
  const pem = execFileSync("openssl", request, { stdio: "pipe" });
  const server = createTlsServer({ key: pem, cert: pem });
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  const config = { url: `https://127.0.0.1:${server.address().port}`, signal: AbortSignal.timeout(60_000) };
  for (const call of [() => createClient(config).execute(DEBIT), () => changes(config).next()]) {
    await assert.rejects(call, { code: "BAD_CERTIFICATE" });
  }
});

test("an answer that no string can hold rejects its promise", async () => {
  const [part, parts] = [Buffer.alloc(1 << 20, " "), 513];
  const server = createServer((socket) =>
    socket.once("data", () => {
      socket.write(`HTTP/1.1 200 X\r\ncontent-length: ${parts * part.length}\r\n\r\n`);
      for (let sent = 0; sent < parts; sent++) socket.write(part);
      socket.end();
    }),
  );
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  const client = createClient({ url: `http://127.0.0.1:${server.address().port}` });
  await assert.rejects(client.execute("SELECT 1"), { code: "RESPONSE_TOO_LARGE" });
});

test("CommonJS gets the same driver, and a local database gets libSQL's", async () => {
  assert.equal(createRequire(import.meta.url)("@tidewell/client").createClient, createClient);
  await assert.rejects(createClient({ url: ":memory:" }).execute("SELECT * FROM accounts"), LibsqlError);
});
