# Can one database make a page server panic?

A panic ends the process, by design: a broken invariant may have spoiled what all its databases share. So stored bytes and tenants' pages must give errors, and never panics. No way to cause one was found.

| tried | result |
| --- | --- |
| reading each `expect` and `assert` of the page server, the layers and their formats | each rests on the code's own invariants. Stored pieces are sealed and checked before they are parsed, and page numbers from a tenant's pages are bounded before use |
| the model with one object cut short, zeroed, swapped or flipped, through opens, reads and every kind of upload | on 64 seeds, only errors of damage, and no wrong page. Eight are kept as `no_damaged_object_causes_a_panic_or_a_wrong_page` |
| the model with half its pages hostile: cycles, children at 0 and past the end, 65,535 cells, chains of 2²⁵ pages | 48 seeds passed. It was a single run, and isn't kept |

Pieces that are wrong and yet have a right checksum, as a bug in a writer could make, were not tried.
