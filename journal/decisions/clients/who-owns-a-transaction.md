# When the Python driver begins a transaction, and who owns it

**Problem.** [The first design](python-driver.md) began transactions earlier than `sqlite3`, and counted its open blocks. Testers lost writes both ways in plain use: 14 of 120 of Celery's tasks, and 19 of 160 rows under FastAPI.

## When one begins

Outside a block or a retried function, the driver sends `BEGIN` only where `sqlite3` does. The dialect and Django's backend add one before a savepoint, whose release would otherwise commit. Without that, `rollback()` didn't undo an `atomic()` block under `set_autocommit(False)`.

| option | why not |
| --- | --- |
| keep the early `BEGIN`, and add an exception for each program | Celery had one already, and Alembic and Optuna needed others |
| make `with db:` only commit, as in `sqlite3` | it needs no records at all, but programs that follow the manual would lose updates in silence |
| end a block's transaction of queries before a PRAGMA | the block would lose its snapshot in silence |

## Who owns a block

`__exit__` gets nothing from `__enter__`, so the driver notes two frames: the one that entered, and the one whose `with` statement holds the block past any wrapping context managers. A new block is inside an open one only if that holder is on the caller's stack, and has moved on from the instruction that entered. Otherwise the new block raises.

| what could tell | why not |
| --- | --- |
| the thread | a pool or an event loop runs many requests on one |
| a context variable | a plain executor has one context for all, and a generator shares its consumer's |
| the entering frame alone | a block inside `@contextmanager` could have no inner block |

A frame is kept as its id and code, since a reference would keep a dropped generator from being closed.
The refused block could have waited instead. But in an event loop, or a pool of one thread, it would wait for itself.

**Left as in `sqlite3`.** A statement outside any block of its own joins the block that its thread has open. Checking each statement's stack would refuse FastAPI's endpoints, which run apart from their dependency's block. A tester later [closed that for coroutines](../../bugs/clients/bug-another-task-writes-in-a-python-block.md), and [widened a block to its task](../../bugs/clients/bug-python-refuses-a-block-inside-its-own.md).

## `PRAGMA foreign_keys`

Inside a transaction it raises if it would change the setting. Frameworks' migrations send `ON` before their commit, so under SQLAlchemy and Django that is put off until the transaction's end.

A tester's generator accepts that refusal for a statement, but not for a script. It expects `with db:` around a write and a script that turns keys off to succeed and cascade, which is the loss that is fixed here. So 12 of its 1,200 programs fail. With a script's refusal allowed, and without its excuses for the early `BEGIN`, none of 1,200 differs on Python 3.11, and none of 2,000 on 3.13. `test_twins.py` and `test_a_pragma_holds_or_raises` demand the refusal.

The JavaScript driver leaves that PRAGMA to SQLite, as its original does. There the program has begun the transaction itself, and Drizzle's generated migrations send both `OFF` and `ON` inside one.
