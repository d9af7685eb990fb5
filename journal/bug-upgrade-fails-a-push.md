# A rolling upgrade fails a push (open)

`deploy/test_upgrade.py` found it, from 7bae59b3 to d32bbf74. One push of about 4,100 was refused with "it may repeat changes that have been stored: push again". So that run failed.

**Cause,** by inference. A primary that hasn't seen the client read its mark [refuses the push](pushes.md), and a database can move between the two requests.

No fix has been tried. A primary that hands its database over could pass on which clients have read their marks.

**Test.** Only that script, and only by chance.
