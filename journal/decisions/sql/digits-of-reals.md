# The digits of a real's text

`@libsql/client` binds every number as a real, and a `TEXT` column stores its text. libSQL wrote `1.79940000012345e+15` where SQLite since 3.52 writes `1799400000123450.0`. After an import the
look-up missed, and an upsert added a second row.

## Where a database keeps its digits

| option | why not |
| --- | --- |
| 15 for all | databases that are stored already have text of 17, and 15 loses precision |
| a field of the catalog's row | branches, copies, replicas, `check` and a rebuild without a backup would each have to carry it, and an export would still need a way |
| the header's version of the last writer | SQLite overwrites it. And an import that is stored already still has an old version there, so it would have changed to 15 |
| **a mark in page 1's reserved bytes** | built. It goes wherever pages go, and spare connections are matched on page 1 already |

`VACUUM` builds page 1 afresh, so the file puts the mark back on each write of that page. An export removes it, and says the same by the writer's version, which is how any other file says it.
The command's consistent copy of an open file is written by our SQLite, so it has the original's digits put back.

A dump names no version. Its texts vote instead: each that only one of the two ways could have written. Generated columns and indexes were computed while it loaded, so a dump that votes for 15 is run again.

## How a connection gets 15

`SQLITE_DBCONFIG_FP_DIGITS` does nothing in 3.55. A test control sets the same field, and we assert that it took. SQLite withdrew the option because changing it under a database makes indexes stale, which is the fault that it prevents here.

That covers conversions, and `json_set`. `quote()`, `json_quote`, `json_array`, `json_object` and the two aggregates have 17 in their source.

- Rounding the argument first doesn't work: the exponent form starts at another size.
- Writing those functions again means JSON's escapes, JSONB in both directions and window frames.
- Patching SQLite means keeping a copy of its source.

So at first each was wrapped, and SQLite's own was handed the real as text with the JSON subtype. The patch below has replaced that.

## Against libSQL

20,000 random reals were stored by libSQL's local engine, imported, and converted on both sides. Text and JSON agreed for all 16,000 of 16-digit integers, amounts, times and sizes from 1e-10 to 1e20.
Of 4,000 with any exponent, 3 differed in the last digit. `quote()` differed in its 18th digit for 258 of the first kind and 1,750 of the second: old SQLite's arithmetic isn't exact there, and depends on the machine, so at first it wasn't copied.

No rule can give libSQL's last digit, since libSQL has two. It computes in `long double` where the machine has a wider one, and in pairs of doubles elsewhere, and a file's header doesn't say which.
libsql-ffi 0.9.30 (SQLite 3.45.1) was run both ways, by `SQLITE_TESTCTRL_USELONGDOUBLE`, on a million reals with exponents from -300 to 300, and 10,644 had two texts.
9.8772884414512442e+212 is `9.87728844145124e+212` one way and `9.87728844145125e+212` the other, so the same look-up needs either.
SQLite 3.45.1, run both ways, stored both texts as keys and wrote the same file byte for byte. A look-up of that real then found the first row one way, and the second the other.

## Copying the arithmetic

A column's conversion lies inside SQLite, with no hook, so this took [a patch](patched-sqlite.md). It hands the scaling of a real to a function of ours, in conversions, `quote()`, JSON and `printf()`.

I had blamed libSQL's rounding for the one real in 2,000 that differed. Against exact decimal arithmetic, of 50,000 reals in each row:

| exponents | wrong in `long double` | wrong in pairs of doubles |
| --- | --- | --- |
| -300 to -100 | 2 | 488 |
| -100 to -20 | 2 | 64 |
| -20 to 20 | 3 | 1 |
| 20 to 100 | 6 | 7 |
| 100 to 300 | 3 | 1,118 |

So libSQL on x86-64 is wrong once in 15,000, and most of the difference must be today's SQLite, which rounds to 18 digits and then again to 15.

Both ways are built. x86-64's 80-bit products are computed in integers, since C's `long double` would give a database other text on a compute with another processor.
The header's version chooses: SQLite dropped `long double` in 3.47 (from memory of its release notes; only 3.45.1's source was at hand). An earlier file is taken to come from x86-64, and `--real-digits` can say otherwise.
For 100,000 reals of every size, the text, the JSON and all 19 digits of `%!.20e` are libsql-ffi's, both ways.

Not copied:

- 128-bit `long double` (ARM under Linux) and the arithmetic before 3.43, for want of anything here to check them against.

## Against SQLite's own releases

SQLite 3.46.1, 3.47.0 and 3.51.2 on x86-64 each stored ten expressions of 60,000 reals, and a cluster imported the files and computed them again. Text, JSON, `concat_ws()`, `round(x, 2)` and three formats of `printf()` agreed for all, which confirms 3.47 as the border.

| differences in 20,000 | 3.46.1 | 3.47.0 and 3.51.2 |
| --- | --- | --- |
| `quote()`, exponents from -300 to 300 | 2 | 514 |
| `quote()`, from -5 to 18 | 1 | 0 |
| `round(x, 6)`, from -5 to 18 | 9 | 3 |

Both functions read their own text back. `round()` also prints without its connection, so it doesn't get the older arithmetic.

## `quote()` and `round()`: a fix that was left out

Both read their own text back with today's conversion. A patch that gave them the older one matched SQLite 3.46.1, 3.47.0 and 3.51.2 on 100,000 reals.
But literals were still read today's way, so `round(x, 6) = 958.447699` became false for a rare value, which is as wrong. The patch needs numbers in SQL and in text to be read the older way too.

## Reading numbers the older way

So a database with 15 digits now reads literals, text and JSON with its source's arithmetic too. That also closes a gap that nobody had reported: SQLite 3.46.1 stored the literal `958.447699` as 958.4476990000001, and the same literal missed that row here.

Against 3.46.1 and 3.51.2 on x86-64, `quote()` and `round()` agree bit for bit on 100,000 reals, and four ways of reading agree on 40,000 texts. The first misreads 17 of those texts, and the second 2,634.

The fear was that a dump's values would change as it loads. A literal is read when its statement is prepared, and `round()` and casts when it runs. So at first the loader prepared each `INSERT` with exact reading.
That also read the literals of generated columns and checks exactly, which gave other stored values than the source's. The loader now binds the few literals that would be misread, and does all else the older way.

One case has no right answer. `quote()` in libSQL writes `958.447699` for 958.4476990000001, and a dump in shortest digits writes the same bytes for the real just below. Two tests load that dump and want opposite values.
The loader serves the second kind, which is what any correct printer gives.

The price: a source whose arithmetic we guess wrongly, such as libSQL on ARM, can now differ in reading as well as in writing. libSQL quotes infinity as `Inf`, and 3.46.1 as `9.0e+999`. The two share a mark, so the second stays.
