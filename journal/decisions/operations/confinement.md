# Each node confines itself

## Problem

[Credentials for each role](roles.md) are worth little if a captured compute can read the gateway's file on the same machine, or start a shell. A supervisor's sandbox would help only those who use that supervisor.

## Invariants

1. The limits are set before the second thread, so they bind every thread.
2. Nothing that a node reads again later becomes unreadable through a usual rotation.
3. A node can start again in place any number of times.
4. A kernel without Landlock or seccomp runs the node all the same, and a metric says so.

A restore, an erasure, a token and a budget touch only the node's folder and the network. A rebuild and a fail-over make nodes start again in place, which the third invariant covers. So does the run that reports a crash.

## Choices

| question | options | chosen |
| --- | --- | --- |
| a file that gets replaced | A rule names an inode, so a rule on the file ends at the first rotation | A rule on its folder, and on that of each link on its way. That covers a rename, Kubernetes' `..data`, certbot's `archive`, and a folder that is itself a link |
| the resolver's files | Rules on `/etc/hosts` and `/etc/resolv.conf` would end when an editor or a network manager replaces them, and names would stop resolving hours later | All of `/etc`, to read. Groups keep roles apart there |
| `/proc` | A rule on `/proc/self` may not outlast the kernel's cache of that inode | All of `/proc`. Landlock hides other processes' memory and environment by itself |
| `credential_process` | As a child it inherits the limits, and nobody can list what such a program reads. An unconfined thread would share the node's memory | A helper process, started first. Its socket is the node's standard input, so it lasts across an `exec` |
| starting again in place | Landlock stacks 16 sets of rules, and then fails | A variable with the process's id says that the limits are inherited |
| system calls | A list of what is allowed is stronger, but a new C library can break a node with it, and only in production | A list of what is refused, with `ENOSYS`, which libraries take as a reason to fall back |
| `LD_PRELOAD` | Libraries that fake clocks or slow disks open files of their own, at any time | No limits then, with a warning. Only an operator can set it, and an `exec` from inside keeps the limits |

Landlock's first version forbids every rename between folders, so such kernels get no limits on files.

## What it doesn't do

Landlock can't tell addresses apart, so a node can connect anywhere. The loader must be runnable, and can run any readable library as a program, within the same limits. The rule on the loader ends when the C library is upgraded. A node that then starts again in place ends instead, and its supervisor starts it.

## Tested

On Linux 7.3, whose Landlock has version 11, and on x86-64 only. Under `strace`, five roles took an import, an export, a sort and a cold wake, and the only refused call was `clone3`. A page server with a `credential_process` started again in place, and read from the store through the same helper. A fault run with power cuts, full disks and a rebuild logged no refusal.

A file system that is unmounted under a running node leaves a folder that the node may not write. That is better than before, when it would have written to the disk beneath.

## Second reader

The second invariant holds for the four rotations in the table, [on running gateways too](../../measurements/roles-and-confinement-tested.md). It doesn't for a folder that is replaced by a rename, or for a link further up the path. A rule that covered those would open the folder above, which may hold other roles' files. The node warns and keeps what it has, and the manual now says so.
A folder that is a link opens everything beside its target. The manual didn't say that either.

## A folder that is replaced

A gateway whose folder of certificates was replaced served the old one until it expired. Keys to the store and a provider's token were stuck in the same way, and a compute had only memory for its sorts.

| option | outcome |
| --- | --- |
| a rule on the folder above | It opens other roles' files, and a link further up would still defeat it |
| end the process | It needs a supervisor, and would restart every gateway at once |
| a helper that opens every such file, always | Then no rule would need those folders. But keys are read each second on the threads that commit, which would wait for another process |
| a helper that is asked only when the node is refused | Chosen |

Every confined node now has the helper that ran the `credential_process`. It is told its paths at its start, and a request is one byte that picks among them. It answers with an open file, whose rights are the helper's.

**Invariants.** A node gets no file that its options don't name, and only for reading. In its own folder it gets only new files with no name. The helper runs the `credential_process` only for a role that was to have those keys. Each request has its own socket, so none waits for another, and no answer reaches a later program of the process.
A restore, an erasure, a token and a budget don't touch it. After a start in place, the node has the same helper. If the helper is killed, the node is as it was without one, until it is restarted.

**Cost.** One idle process for each node. The spill files in memory are deleted.

**Left.** Named files in a `--data-dir` that has been replaced stay closed until a restart.

**Tests.** `it_serves_tls_with_a_given_certificate_and_follows_its_renewal`, `a_node_follows_its_keys_and_its_token_into_a_folder_that_has_replaced_theirs` and `a_compute_whose_folder_is_emptied_still_sorts_on_disk` each failed before the change.

**Second reader.** The invariants hold, by reading. A request picks only among paths from the start, and the node can't bend one: it may make no link, and writes only in its own folder. Nothing limits how often it asks, so a captured node can keep its helper busy.
The table's reason against "always" also applied to the chosen option, once a folder was replaced: [a paused helper then stopped its node](../../measurements/old-clusters-and-helpers-tested.md#the-helper). A node now waits only once for each errand.
