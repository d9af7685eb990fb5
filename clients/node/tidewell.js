import assert from "node:assert/strict";
import { authToken, url } from "./script.js";

// docs
import { transaction } from "@tidewell/client";
import { connect } from "@tursodatabase/serverless";

const db = connect({ url, authToken });
await transaction(db, async (tx) => {
  await tx.run("UPDATE accounts SET n = n - ? WHERE id = 1", 10);
  await tx.run("UPDATE accounts SET n = n + ? WHERE id = 2", 10);
});
// end

const debit = "UPDATE accounts SET n = n - 10 WHERE id = 1";
const broken = "UPDATE accounts SET n = 1";
const endless = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i FROM n) SELECT count(*) FROM n";
const hit = "INSERT INTO hits VALUES (1)";

// An error of SQL's may be caught, and the handle ends with its transaction.
let kept;
async function recovers(tx) {
  kept = tx;
  await assert.rejects(tx.run(broken), /CHECK/);
  await tx.batch([hit]);
  return (await tx.get("SELECT count(*) AS hits FROM hits")).hits;
}
assert.equal(await transaction(db, recovers, "immediate"), 1);
await assert.rejects(kept.run(debit), { code: "TRANSACTION_CLOSED" });

// A time-out may not be caught. The lost statement's stream holds no lock, so the next transactions don't wait for it.
async function ignoresTimeOut(tx) {
  await tx.get(endless, { queryTimeout: 100 }).catch(() => {});
  await assert.rejects(tx.run(debit), { code: "TIMEOUT" });
}
await assert.rejects(transaction(db, ignoresTimeOut), { code: "TIMEOUT" });

// Nothing is sent for the other tasks of a transaction that has failed.
let task;
function failsBesideATask(tx) {
  const failure = tx.run(broken);
  task = tx.get("SELECT 1").then(() => tx.run(debit));
  return Promise.all([failure, task]);
}
await assert.rejects(transaction(db, failsBesideATask), /CHECK/);
await assert.rejects(task, { code: "TRANSACTION_CLOSED" });

await assert.rejects(transaction(db, recovers, "write"), /mode must be one of deferred/);

// A statement that isn't awaited is part of the transaction, and so is its failure.
await transaction(db, (tx) => void tx.run(hit));
const forgetful = (tx) => void Promise.allSettled([tx.run(debit), tx.run(broken)]);
await assert.rejects(transaction(db, forgetful), /CHECK/);

// A failure that nothing catches ends the transaction, though the program lives on and the block awaits more.
for (const event of ["uncaughtException", "unhandledRejection"]) {
  const liveOn = (error) => assert.match(String(error.code), /SQLITE_CONSTRAINT/);
  process.on(event, liveOn);
  for (const start of [
    (tx) => tx.run(broken),
    (tx) => tx.run(broken).then(String),
    async (tx) => await tx.run(broken),
  ]) {
    const careless = (tx) => void start(tx) ?? tx.run(debit);
    await assert.rejects(transaction(db, careless), /CHECK/);
  }
  process.off(event, liveOn);
  assert.equal(process.listenerCount(event), 0);
}

// A task may pass the failure on as an error of its own.
for (const event of ["uncaughtException", "unhandledRejection"]) {
  const cause = new Error("the credit failed");
  process.once(event, (error) => assert.equal(error, cause));
  async function wraps(tx) {
    await tx.run(broken).catch(() => {});
    throw cause;
  }
  const careless = (tx) => void wraps(tx) ?? tx.run(debit);
  await assert.rejects(transaction(db, careless), { code: "TRANSACTION_CLOSED", cause });
}

// No statement commits a part of the transaction, or puts another in its place.
for (const split of [
  (tx) => tx.exec("ROLLBACK; BEGIN"),
  (tx) => tx.exec(`SELECT '--'; /* ' */ end; ${hit}`),
  (tx) => tx.exec("CREATE TRIGGER idle AFTER DELETE ON hits BEGIN SELECT 1; END; END"),
  (tx) => tx.batch(["ROLLBACK -- TO", { sql: "SAVEPOINT s" }]),
  (tx) => tx.run("COMMIT"),
]) {
  const work = async (tx) => [await tx.run(debit), await split(tx).catch(() => {}), await tx.run(hit)];
  await assert.rejects(transaction(db, work), { code: "TRANSACTION_CLOSED", message: /Leave out COMMIT/ });
}
await transaction(db, (tx) =>
  tx.exec(`SAVEPOINT s; ${debit}; ROLLBACK TO"s"; RELEASE s; SELECT '; COMMIT' AS [; END]; -- ; COMMIT
    CREATE TRIGGER"idle"AFTER DELETE ON hits BEGIN SELECT CASE 1 WHEN 1 THEN 2 END; END; SELECT 1`),
);

// A task that outlives the block ends the transaction.
const pause = () => new Promise((resolve) => setTimeout(resolve, 1));
function leavesATask(tx) {
  task = (async () => [await tx.run(debit), await pause(), await tx.run(hit)])().catch((error) => error.code);
}
await assert.rejects(transaction(db, leavesATask), /didn't await/);
assert.equal(await task, "TRANSACTION_CLOSED");

// The driver hides the loss of the request by which it follows an error, and would then read outside the transaction.
const send = globalThis.fetch;
globalThis.fetch = (to, options) =>
  options.body.includes('[{"type":"get_autocommit"}]') ? Promise.reject(new TypeError("lost")) : send(to, options);
let read;
async function readsOn(tx) {
  await tx.get("SELECT missing").catch(() => {});
  read = await tx.get("SELECT n FROM accounts");
}
await assert.rejects(transaction(db, readsOn), { code: "TRANSACTION_CLOSED", message: /by a network error/ });
assert.equal(read, undefined);

// An end that the server has reported is not blamed on the network.
globalThis.fetch = send;
const endsItself = (tx) => tx.run("ROLLBACK");
await assert.rejects(transaction(db, endsItself), { code: "TRANSACTION_CLOSED", message: /or by the server$/ });
console.log("ok");
