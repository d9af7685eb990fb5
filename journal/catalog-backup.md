# Backing up the catalog

**Problem.** The backup must ask nothing of the store while nothing changes, survive changes of leader, and be recent: a log node trims as soon as
a head is recorded, so an old row can name records that exist nowhere.

**Options,** by argument, none measured. A dump on a timer is about 100 MB each time. Changed keys would need each new leader to know what the last
had saved. Raft's own entries need neither: every member has them, and the state machine is deterministic. So the backup is a base and the entries
since, and how far it reaches is itself a command.

**The last second.** Making trims wait for the backup would have added a store request to every suspend. Instead the rebuild lists the store and
adopts the newest whole head of each database, which is safe since a head holds only committed records. Rows leap 2²⁴ terms and generations, past
anything that the lost catalog gave out.

**Two more things that the last second can hold.** Each left a database unreadable, and each now has a test.

- A large transaction's pin. The commit was in the open segment, but the page server swept its uploads as strays before it had applied the record. The rebuild now pins every upload that it lists for
  an awake row. Holding the sweep back until the take-over ends wouldn't do: the new segment repeats the old one's tail, so the row's position doesn't say how far the commits go.
- A head at the same position as the backup's, from settling, a survey or expiry. Only heads at later positions were adopted, though the backup's might have been deleted. Now one at the same
  position is adopted if the row's is gone. Otherwise the row's is preferred, since the catalog may have refused the other.

**Pins and the last second.**

- A restore's pin can be lost while its record is in the log. Its target then expired before the record was applied, and the database couldn't be read. Finding the targets would mean reading
  the whole log, so the rebuild holds all of an awake row's history until the log's end is uploaded.
- A head that the catalog refused is in the store too. Adopting one that didn't know of a branch would have deleted the branch's packs. The rebuild passes over it, which is safe because a branch's
  pin outlasts its objects: such a head was never recorded, and nothing was trimmed for it. A restore's pin or a longer window proves less, since either may have ended in the lost second, and passing over
  a recorded head loses commits. So a head that was refused for one of those can still be adopted, if no later one was uploaded.

**Not recovered.** A segment opened after the backup may hold acknowledged commits. The log nodes could give them back, but they also hold segments
that lost a race and were never in any row, and without the row the two look alike. The rebuild names the database and the position instead.

**A wrong report on another store.** The rebuild had only been run on the stand-in. On SeaweedFS it said of every database that its head was gone, though all of them could be read. Its listing of `db/`
began "after `db`", which the stand-in takes as the start, and to which SeaweedFS answers with nothing. It would also have adopted no newer head. The listing now names a key only when it resumes,
which SeaweedFS does correctly, and a rebuild of 1,103 databases there had no findings.
