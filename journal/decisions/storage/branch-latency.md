# Taking store requests out of a branch

## The problem

A branch should take under a second, and the store takes 50 to 300 ms for each request. Exports, copies, branches and restores share one
step at the gateway: ask the compute for the confirmed position, have the page server upload it, and pin it. That never wakes a database or
blocks a writer, but it puts an upload in front of the branch's own requests.

With the store fixed at 200 ms, a call's time counts its requests in series. A branch of an idle database took 2, one at an uploaded position
3, one just after a commit 5, and one at a timestamp 6.

## What changed

1. A timestamp always waited for an upload, and the head was then read twice. Now a time that the recorded head already covers waits for
   none, and one cache serves the whole call.
2. While the upload is awaited, the gateway reads the old head's snapshot, on which the new head almost always builds. For a timestamp, the
   upload starts before it is known to be needed.
3. The read-ahead of step 2 had missed the timestamp's path.

Median and worst of ten, in ms, at 50 GB, from `tidewell-load calls --sizes-mb 1,50000`. Each column is one run on a busy 32-core machine, so
small differences mean nothing: the last row moved by 225 ms with no change to its path.

| branch | after 1 | after 2 | after 3 |
| --- | --- | --- | --- |
| just after a commit | 958, 1,208 | 596, 856 | 599, 875 |
| at a time since the last upload | 1,112, 1,466 | 1,011, 1,269 | 726, 1,269 |
| at an uploaded position | 698, 812 | 473, 746 | 412, 600 |

## Forking on the page server

After the upload, the gateway still fetched a head that the page server had just written. Doing the work there had been set aside, since an idle
database has no page server and there would be two paths. But both paths are one call of the same function on the same recorded head, so the
page server needs no state for it, and the gateway does it itself whenever that call fails. Looking up a time moved in the same way, and the
read-ahead of steps 2 and 3 went. What is left in series is the upload and the branch's own head.

Median and worst of 20, in ms, at 2 GB, side by side on a busy machine (`calls --sizes-mb 1,2000 --rounds 20`):

| branch | at the gateway | on the page server |
| --- | --- | --- |
| just after a commit | 573, 786 | 468, 644 |
| at a time since the last upload | 800, 1,064 | 449, 626 |
| at an uploaded position | 475, 699 | 212, 328 |

## What we got wrong

- Under writes, the head that comes back with a pin is already past the pinned position, and only that exact position is protected. The first
  interface copied "the head"; a copy now names its position.
- A cache of heads on the gateway would outlive an eviction, and nothing can send a gateway a message. So each call has a cache of its own.
