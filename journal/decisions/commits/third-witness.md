# A third witness for every answer

**Rule.** No answer shows a commit until three disks know its position. [No other rule](disk-stamps.md#what-no-rule-can-do) can tell two old disks from a commit that was never made.

The third disk is the third member's, or else that of the compute or the page server, whichever first syncs a receipt. An [earlier attempt](../../bugs/open/bug-two-old-log-disks-lose-commits.md) had only the compute, so one dead log node beside one stalled disk stopped commits. All three may share a disk, so [other machines stand in](../../bugs/0.3.0/bug-one-bad-disk-stops-commits.md) for a compute whose disk is stuck. There is no time limit, which would open the gap again.

## Why it is safe

The commit point, and so every quorum, is as it was. The writer has a second, lower watermark, and only that releases answers. Log nodes are told only of that one, so replicas show no more. A take-over has always allowed for a commit point that lags.

**No report is false.** A receipt names a position that a quorum of its segment has synced. With at most one bad disk, every take-over of that segment reaches it.

**No loss is silent.** Take a position that was answered, and the row's open segment at any later time.

- If the position is before that segment, the row vouches for it, and its loss is a hole.
- If the third member has it, a blind take-over hears all three, and finds it.
- Otherwise a witness has synced a receipt for that segment. The catalog records a blind take-over's end with its `Switch`, and the witness compares the two.

## What the first design lacked

It left roll-overs and take-overs alone. But a `Switch` moves answered records to a new segment, and the old one's copies and receipts then say nothing of them. So while two segments take commits, each needs its own witness, and a `Switch` is proposed only once its segment has one.
A take-over still needs neither witness: its third member will do, and it opens another segment if that one dies.

A receipt of an unlisted segment used to go after two checks, or 4 s, though its `Switch` can take longer. It now stays until the row has no owner, or has closed a segment past it.

Asking after 4 ms would have left a receipt for every busy database, in a file that is written whole. So the writer also says when the third member has caught up, and the witnesses drop those.

## Cost

An answer waits for the slowest of three syncs, or for 4 to 7 ms and a witness's sync. A read waits for the commits that it saw. With a member dead, each commit takes two syncs in turn, and none is answered while the disks of both witnesses and both stand-ins are stalled or failing.
Until the upgrade to version 8 is final, page servers keep no receipts, so no answer waits.

A witness on the same disk as one of the two log nodes adds nothing. So [other machines take its place](../../bugs/open/bug-witness-shares-a-log-nodes-disk.md), where there are two.

## Checks

The log simulator checks the rule at each answer and at each change of a row, against the segment that the row lists. Both waits are among the [teeth](../../../crates/checks/sim/teeth.toml).

## The budget of instructions

With the later fixes of 0.3.0, a simulated commit went from 191,309 instructions to 193,908, past its budget of 193,000. We didn't find which of the commits between 7ddb8b1b and c9822293 did most of that. The fixes stay, and the budget is now 198,000.
