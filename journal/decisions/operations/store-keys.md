# Keys to the store from a provider

**Problem.** Keys came only from the credentials file. Many fleets forbid lasting keys, so each would have had to write a job that rewrites the file.

| library | verdict |
| --- | --- |
| `aws-config` | not tried: it brings the AWS SDK's runtime and its STS client, for four small requests |
| `object_store`, which already signs our requests | has no `credential_process`. Its providers are private, and its builder falls through to the metadata service when another's settings are missing. It renews inside a request, under a lock, so a wake would wait for STS, and one failed renewal fails requests whose keys are still good |
| Apache's `reqsign` (chosen) | has each provider as a type of its own, with no cache and no chain. It adds eight small crates, and changes no other's features |

`--store-keys` names one provider. The usual chain was left out on purpose: a typing mistake would end at the machine's own role, with other rights than were meant.

One task in each process renews the keys at half of their remaining time. EC2 offers new keys only some minutes before the old ones expire, and halving reaches that window with no rule for it.

Encryption's headers go on the three calls that make an object, since S3 refuses them on reads and parts. A virtual host under `localhost` is dialed as `localhost`, because plain HTTP is allowed only for a name that can't leave the machine.
