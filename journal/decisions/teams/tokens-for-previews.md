# A token for previews

The manual's own token for previews, with the prefix `pr-`, could not make one, since the parent lay outside the prefix. A token that reached the parent could also erase it.

`branch_from` does not widen the token's reach. Three calls ask for the parent by a second, narrower grant, which is read-only and for that one name: a branch or copy of the present state, a reset, and a comparison of schemas. Every other call still finds no such database, so a new call is safe by default. The other option was a list of calls that are forbidden on the parent, which each new call would have had to join.

`databases_max` is checked by the catalog as the creation applies, since gateways that count beforehand would race. The command's guard already names the token's serial, so the catalog reads the limit from the keyring, and no command changed. It counts names with the prefix, whoever made them, and so needs no counter that a restore, an erasure or a rebuild could put wrong.

| event | effect |
| --- | --- |
| a restore of a preview | reaches back only to where it was branched |
| a reset | takes the parent's present state, and adds no database |
| a renaming of the parent | the token follows the name, and no longer branches the renamed database |
| a revocation | ends it like any named token |
| a budget | previews count against their team's |
