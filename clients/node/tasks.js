// Runs a transfer's debit and credit as two tasks of one transaction, and prints its error. The debit breaks a CHECK.
// The argument names the client. With a second, the connection has run a query before.

import { connect } from "./connect.js";

const db = await connect[process.argv[2]]();
if (process.argv[3]) await db.run("SELECT 1");
let tasks;
const transfer = db.transaction((run) => {
  const debit = () => run("UPDATE accounts SET n = 1 WHERE id = 1");
  const credit = async () => {
    await run("SELECT n FROM accounts WHERE id = 2");
    await run("UPDATE accounts SET n = n + 10 WHERE id = 2");
  };
  tasks = [debit(), credit()];
  return Promise.all(tasks);
});
await transfer.catch((error) => console.log(String(error)));
await Promise.allSettled(tasks);
