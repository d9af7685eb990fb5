// Eight copies of an application run transactions at once, each on rows of its own. None may fail.
import assert from "node:assert/strict";
import { PrismaLibSql } from "@prisma/adapter-libsql";
import { PrismaClient } from "@prisma/client";
import { eq } from "drizzle-orm";
import { drizzle } from "drizzle-orm/libsql";
import { integer, sqliteTable, text } from "drizzle-orm/sqlite-core";
import { authToken, url } from "./script.js";

const ROUNDS = 25;
const authors = sqliteTable("Author", { id: integer().primaryKey(), name: text() });
const notes = sqliteTable("notes", { id: integer().primaryKey(), written: text(), isPublic: integer(), authorId: integer() });

// Each gives a function that adds a letter to an author's name and a note to their notes, and gives the note's id.
const orms = {
  prisma() {
    // One Prisma client runs one transaction at a time.
    const db = new PrismaClient({ adapter: new PrismaLibSql({ url, authToken }) });
    const change = (id) => async (transaction) => {
      const { name } = await transaction.author.findUnique({ where: { id } });
      await transaction.author.update({ where: { id }, data: { name: `${name}+` } });
      return (await transaction.note.create({ data: { written: new Date(), isPublic: true, authorId: id } })).id;
    };
    return (id) => db.$transaction(change(id), { maxWait: 120_000, timeout: 120_000 });
  },
  drizzle() {
    const db = drizzle({ connection: { url, authToken } });
    const change = (id) => async (transaction) => {
      const [{ name }] = await transaction.select().from(authors).where(eq(authors.id, id));
      await transaction.update(authors).set({ name: `${name}+` }).where(eq(authors.id, id));
      const [note] = await transaction.insert(notes).values({ written: "now", isPublic: 1, authorId: id }).returning();
      return note.id;
    };
    return (id) => db.transaction(change(id));
  },
};

const db = drizzle({ connection: { url, authToken } });
const application = async (id) => {
  const [write, told] = [orms[process.argv[2]](), []];
  await db.insert(authors).values({ id, name: `${id}` });
  while (told.length < ROUNDS) told.push({ id: await write(id) });
  assert.deepEqual(await db.select({ id: notes.id }).from(notes).where(eq(notes.authorId, id)).orderBy(notes.id), told);
  assert.deepEqual(await db.select().from(authors).where(eq(authors.id, id)), [{ id, name: `${id}${"+".repeat(ROUNDS)}` }]);
};
await Promise.all([1, 2, 3, 4, 5, 6, 7, 8].map(application));

// One that keeps another writer of its row waiting is passed. It must then fail, and say why.
if (process.argv[2] === "prisma") {
  const prisma = new PrismaClient({ adapter: new PrismaLibSql({ url, authToken }) });
  const overtaken = async (transaction) => {
    const { name } = await transaction.author.findUnique({ where: { id: 1 } });
    await db.update(authors).set({ name: "changed" }).where(eq(authors.id, 1));
    await transaction.author.update({ where: { id: 1 }, data: { name: `${name}+` } });
  };
  await assert.rejects(prisma.$transaction(overtaken, { timeout: 120_000 }), /SQLITE_BUSY.*conflicts/);
  assert.equal((await prisma.author.findUnique({ where: { id: 1 } })).name, "changed");
}
process.exit(0);
