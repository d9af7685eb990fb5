# Probes, orderly stops and rotated secrets

## Problem

A rolling restart needed an operator, or a script with the admin's token, to drain each node and watch the list. Kubernetes knows only SIGTERM and a probe. And the only way to replace a leaked secret was to stop every node and void every token.

## Readiness

| option | verdict |
| --- | --- |
| the node's own `ready` | Too early. A restarted log node is ready while its lost copies are still being made, so the next restart could take a second copy away |
| the leader's `healthy`, at every probe | A catalog outage would mark every pod unready, and each probe of a large fleet would call the leader |
| the leader's `healthy`, once for each process | Chosen. It is asked for one node, so the leader doesn't dial the whole fleet as it does for the list |

A gateway is the exception, since its readiness steers clients, and it serves awake databases with no catalog.

## Draining at SIGTERM

It is an option, and not the default. When a whole cluster stops, work has nowhere to go, and every node would wait out its limit. A `preStop` hook that calls the API was the other choice. It needs the admin's token in every pod, and a working gateway.

## Rotation

Two steps would do for links if the dialer offered a proof for each of its secrets. But the TLS key comes from the secret too, so the acceptor would have to learn which one the dialer has before it shows a certificate. Three steps need no such exchange: trust both, show the new one, drop the old.

Reading the file again without a restart was also weighed. Links that the old secret opened would then outlive its removal, which is the very case of a leak. A restart closes them.

Tokens carry no key id, so a gateway tries each secret, newest first. That costs one more HMAC for each rotation that a token has lived through. A retired secret could also have signed a claim to be the admin, though no such token is ever issued, so that claim is now refused.

## What testing on real processes changed

| case | before | now |
| --- | --- | --- |
| SIGTERM to one of three log nodes, with `--drain-ms 20000` | Its drain could never end, and wakes waited 19.8 s. The chart's limit is 120 s | A node drains only while its role has enough others |
| A log node's limit runs out | It stopped as "drained", so a restarted catalog didn't wait for it, although it held commits | It lifts its drain first |
| A gateway with a dropped secret, or an old release on a new folder | `/ready` gave 200, so a rolling update would have replaced every gateway with one that serves nothing | It is ready once a compute has answered it. Asking the catalog would make it unready in the catalog's outages |
| A wrong secret between machines | TLS failed before the greeting, and neither end logged anything | Both log it |
