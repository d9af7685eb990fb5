# Defaults where a note stood in for a fix

A review listed the defaults that the manual only warned about. The test for each was whether it gives a wrong result, a loss or a leak with no error.

| default | verdict |
| --- | --- |
| Any host's first label named a database | **Changed.** A write to `api.example.com` went into the database `api`. The domain is now `localhost` unless one is given. Guessing only where the token is a database's would add nothing, since that token names its database anyway |
| `PUT teams/NAME/quota` lifted the limits that it didn't name | **Changed.** They stay. Refusing a partial body was the other way, but the command line and `PATCH databases` already merge |
| A branch or a copy got the default settings | **Changed.** It takes its source's, except `delete_protection`: that guards one database's data, and a test run that branches from production must be able to delete its branch |
| An `http://` store beyond loopback | **Changed.** It is refused without `--store-plain-http` or `--plaintext`, as a gateway refuses plain HTTP |
| A versioned bucket kept erased data | **Changed.** See below |
| No `--zone` | **Kept,** since a node can't learn its zone without a cloud's metadata service, and copies are on three machines anyway. But one log node without the option, in a fleet with zones, counted as a zone of its own, so two copies could share a real one. **Changed:** it is now only a spare |
| `--take-over-store` on a live bucket | **Kept.** It is off by default, and without it the rebuild is refused. With the cluster's credentials it is refused even so, while the old catalog answers. With new credentials nothing tells an idle cluster's bucket from a copy. A lease object would, but an idle cluster would write to the store for ever, and each recovery would wait a lease out. That was not built |
| A copied disk started beside its original | **Kept.** No default leads to it, and the copy has every byte of the original's identity |
| Tokens never expire | **Kept.** An application's token that ran out by default would be an outage on a date that nobody chose. A revocation ends them before it returns |
| Teams have no quota | **Kept.** Any figure would refuse some team's writes, and shares of memory, connections and turns hold without one |
| No `--public-url`; Python's `executescript` and large integers | These belong with the work on clients' transactions |
| `PRAGMA foreign_keys = OFF` through `execute`; ignored PRAGMAs; deleted rows; text that isn't UTF-8 | These belong with the work on SQL |

## Versioned buckets

| option | verdict |
| --- | --- |
| Refuse such a bucket at the first start | It misses versioning that is turned on later, and a suspended bucket, whose old versions stay. Refusing at every start would stop a running cluster. Some stores always keep versions |
| Ask `GetBucketVersioning` | Every key would need a new permission, and not every store has the call |
| Learn it from `x-amz-version-id` on a write | A store may send that header and have no listing of versions |
| Delete as before, then remove the versions if the answer shows a marker | A crash between the two leaves bytes that no listing shows |
| **The same, but first delete a key that never existed** | Chosen. It costs a process that deletes one request a minute, and a bucket without versions needs no permission |

At first each process tried only once, which left versioning that is turned on later to the marker of a real deletion. That is now so only in the minute after the change.
If a process dies in the middle of such a deletion, that batch's versions stay until their database is erased.

At first a deletion failed if the store kept its versions. A cluster of 0.2.0 on a versioned MinIO bucket, whose key lacked the two permissions, then refused every import of 30 MB
after its upgrade, and never uploaded a transaction of that size: each multipart upload ends by deleting its marker. By the code, the next whole backup of the catalog would have failed too.

| option | verdict |
| --- | --- |
| Let those two callers ignore a failed deletion | Every tidying would still fail, which marks its database as stuck and keeps its history from expiring |
| Always fall back to hiding | An erased database would stay for good, with only a line in a log |
| **Hide, but end each erasure with a listing of its markers** | Chosen. Only erasures wait for the permission. They also find what a dead node or an earlier release has hidden. On a bucket without versions it costs each pass of an erasure one request |

MinIO leaves no marker for a key that never existed. So a page server that restarted while an erasure waited saw neither objects nor markers, and ended the erasure with every version still there.
An erasure now always asks for the listing. If MinIO refused that listing too, a new process still couldn't tell that the bucket has versions.

| option | verdict |
| --- | --- |
| Fail every erasure whose listing is refused | It stops the erasures of a bucket without versions, whose key has rightly never had the permission |
| Keep "has versions" in the catalog or the bucket | A process can die between hiding an object and saying so, and earlier releases said nothing |
| **After a refusal, store an empty object and delete it** | Chosen. MinIO answers that with a marker while versioning is enabled or suspended, and with none if it has never been on. A pass costs one request with the permission, and three without |

On MinIO, a database that is erased with versioning enabled, and then with it suspended, leaves no version. Amazon S3 itself was not tried.

## A store that refuses

The look for the cluster's marker came before the check of calls, and took a 403 for an outage. A new cluster now first lists once, and ends with the store's answer.
A cluster that has data must outwait a refusal, since keys get replaced, so there `tidewell up` only prints it.

An archived object is named, but stays an outage and doesn't count as damage. A rebuild passes over a damaged head, which would lose commits that a restore of the object brings back.
