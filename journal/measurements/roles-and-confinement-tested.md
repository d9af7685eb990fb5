# Roles' credentials and confinement, tested from outside

Nodes were started by hand, as the manual says, on loopback, as root, on Linux 7.3. The new release was a debug build, which panics on a call that its list lacks. No log had such a panic, or a refused message.

## An upgrade and a change-over

Thirteen nodes of 0.3.0 went through eight rolls under one writer: forward, back, forward, the roles' files after `finalize`, and the four steps of a rotation. All 2,260 writes were acknowledged and present.
Then every catalog disk was emptied. The rebuild held nothing back and lost no write. One write got `OUTCOME_UNKNOWN`.

| made before the change-over | worked until | afterwards |
| --- | --- | --- |
| the admin's token | `drop` | 401 |
| a database's token | `end-old-tokens` | 401, after the rebuild too |
| a `pyturso` copy | `end-old-tokens` | pushed and pulled with a new token, even if untouched since 0.3.0 |

A baton from before each roll worked after it, until its token ended. No old baton was tried with a new token.
Each role's file had exactly the fields that the manual lists. The manual's change-over didn't say that its fourth step ends applications' tokens, and now does.

## Set-ups

| tried | result |
| --- | --- |
| a data folder that is a link, is relative, has a space, or lies on another mount | works |
| a certificate renewed by a rename, Kubernetes' `..data`, certbot's links, or a link to its folder | is served |
| the same by replacing its folder, or by a link further up the path | is refused with a warning, and the old one serves. [The manual now says so](../decisions/operations/confinement.md#second-reader) |
| wrong and then right keys to the store, through `..data` | each takes effect |
| `credential_process` in a named profile, and a web identity whose file is swapped, against a mock | keys are renewed |
| the store at `localhost`; `TZ=Asia/Tokyo` | works; SQL stays in UTC |
| an import of 40 MB with an index on an expression, a sort, `VACUUM`, an export, a dump, a branch, an erasure | work |
| two rebuilds after the binary was replaced by a rename | page servers and the compute start again in place |
| drains, retirements, a new member, an emptied log disk, a power cut with `nodes go-on` | no acknowledged write is lost |
| a log node under a dead page server's name | gets no work until that is retired, and then joins. Its log blames the rosters, and not its name |

## The lists

A script listed each use of a message outside the roles in its list. I read those, the calls in shared libraries, and each role's commands and log requests. No list lacked a sender.
Reading the handshake found that [a dialer took any role](../bugs/nodes/bug-dialer-takes-any-role.md). With that fixed, the eight rolls and the rebuild gave the same results.

Not tried: systemd, Kubernetes, a user other than root, TLS between machines, real DNS, embedded replicas of libSQL, and older kernels.
