# A check called a sound database damaged

Found by an independent test of storage. A slow check of a database with a short history said that an object was missing.

**Cause.** A newer head had let the object go, and the check kept to the old head.

**Fix.** On a missing object it reads the row again, and starts that part over on the newer head. An object is lost only if a head still needs it afterwards. A pin was considered, but the command has only the outer interface, and a pin holds neither old heads nor other history. An outage is no longer worded as a failed check.

**Cost.** After 20 restarts it gives up, and says that it could not check.

**Test.** `objects_that_are_collected_during_a_check_are_no_damage`.
