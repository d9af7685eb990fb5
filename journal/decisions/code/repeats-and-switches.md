# Repeated code, dead code, and switches that are off

**Problem.** Much code had come since 3674eee, written side by side, and nobody had read it for repeats or leftovers.

## Repeats

A search for six shared lines gave 134 pairs. Of those, 118 were alike only in shape, such as two structs' fields. Most real repeats here are one to three long lines, which only a search for 24 shared tokens found.

| now written once | copies before |
| --- | --- |
| `Token::nesting`, the depth of parentheses | 7. An eighth is still in `vector/definition.rs` |
| `column_names`, from `table_xinfo` | 4 |
| the steps of a forgotten rewind, in the simulator's scenes | 4 |
| `Batch::chain` | 3 |
| `BatchResult::whole`, `PlainTable`, `free_trunk`, `DatabaseDetail::after_change`, and a token's terms on the command line | 2 each |

The engine still matches parameters to arguments in three of its predictors (`clues.rs`, `bytecode.rs` and `shape.rs`). Their rules differ a little, so one function would change what a wake fetches, and needs measuring.

## Dead code

A count of each public name's uses found none without one. Two dependencies were unused, and so was `--disk-limit-mb`, a second name for a log node's option that no page gave.
The code that a search found for earlier releases reads stored data or what clients hold, or keeps a documented host name working, so it stays.

## Switches

| off by default | verdict |
| --- | --- |
| `--plaintext`, `--plain-http`, `--store-plain-http`, `--jwks-allow` | Each lowers a guard, so off is the safe side. |
| `--give-up-after-ms`, `--rebuild`, `--rebuild-without`, `--take-over-store` | Each is a step of recovery that an operator must choose. |
| `--tls-cert` | Without it, a gateway refuses to listen beyond loopback unless told that it may. |
| `--store-encryption`, `--store-virtual-hosted`, `--zone`, `--metrics-listen`, `--drain-ms` | They describe the site. |
| `--no-hedge`, `--no-detours` | Losing designs: see [the store's client](../wakes/store-client.md) and [detours](../operations/detours.md). |
| `concurrent_transactions` | [Applications must then retry](../commits/overlap-by-default.md). |
| `delete_protection`, `block_reads`, `block_writes`, `size_limit_bytes` | They are the owner's to choose. |
| `--newest-version`, which is hidden | [It is for tests](../operations/cluster-version.md). |
| `--public-url` | Without it, the serverless drivers' transactions are refused where they couldn't be kept whole. [Version 1.1 in an unknown runtime](../clients/half-transactions.md) is the exception, and is now among the known issues. |
