# Some known damage stopped no commit

An independent tester found that commits went on after an export had met a missing object. They also went on over an object that was cut short, a block that had failed its seal, and a head that its page server couldn't load.

**Cause.** Only a page server's own `Missing` counted, and only once the database was loaded.

**Fix.** Each error of the layers names its *suspect*: the object, and the piece if a seal failed. Reads and checkpoints hand it to the page server's check. A gateway puts it in the row, so it holds for a sleeping database too, and each commit then asks the page server.
That reads the piece again, and clears the suspect only if it is sound or no longer in use. A piece that is confirmed bad stays in the row, since no listing would show it to the next server. Fetches and listings give each object's length, and a short one is no word.
A suspect only makes commits ask, so any node may add one. A catalog that forgets it is left with damage that hasn't been found yet.

**Cost.** A bad block now stops all of its database's commits. A failed export makes one more call to the catalog.

**Tests.** The scenes in `homes::known_damage`, and `so_is_an_object_that_is_cut_short`. Three tests of restores made commits after a checkpoint had met damage. They now make them before it has.

**`tidewell check`** reads the store by itself, and at first told no one. It now sends its suspect to a gateway, and warns if it can't. `damage_that_only_a_check_has_found_stops_commits_until_it_is_mended` shows that.

**Left.** A branch on another page server learns of a shared pack's loss only by its own checks.
