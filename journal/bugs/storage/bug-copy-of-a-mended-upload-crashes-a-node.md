# A copy of a mended upload crashed a node

An independent tester lost a large transaction's upload, restored past it, put it back, and asked for a branch at its position. The page server ended, and then the gateway, which tries the same work. It took a manifest in parts.

**Cause.** A view opens its snapshot lazily, and `copy_view` stored that snapshot again. Only a comment said that every part must be loaded first.

**Fix.** `Whole` is a pointer to a manifest with all its parts. It alone has `pieces`, `reowned` and `superseded_by`, and a draft takes nothing else. `Reader::load_parts` gives one.

**Left.** A table's `rows` and `stack` still panic on a section that isn't loaded. Each caller loads it just before, as a reading of all of them showed.

**Cost.** None.

**Test.** `so_do_they_from_an_upload_that_was_put_back_though_their_manifest_has_parts`. A scene with the tester's steps passed without the fix, so it wasn't kept.
