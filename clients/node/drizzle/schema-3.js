// Swaps UNIQUE for a CHECK, for which drizzle-kit rebuilds the table that notes refer to.

import { sql } from "drizzle-orm";
import { check, integer, sqliteTable, text } from "drizzle-orm/sqlite-core";

export const authors = sqliteTable("authors", {
  id: integer().primaryKey(),
  name: text().notNull(),
}, () => [check("is_named", sql`name <> ''`)]);

export const notes = sqliteTable("notes", {
  id: integer().primaryKey(),
  author: integer().references(() => authors.id, { onDelete: "cascade" }),
  stars: integer().default(3),
});
