# A second restore to one position skipped its rehearsal

An independent test of storage found it, as a case that [the rehearsal](bug-restore-to-damaged-history-stops-uploads.md) had missed.

**It showed** when a block of the history was damaged between two restores to the same position. The second was acknowledged, and nothing was uploaded from then on.

**Cause.** The page server remembered the last target as rehearsed, but the real checkpoint reads the store again.

**Fix.** That shortcut is gone. A rehearsal belongs to one restore, by its pin. Damage in the moments between a rehearsal and its checkpoint [was fixed later](../0.3.0/bug-damage-stops-the-upload-of-a-pointer.md).

**Cost.** A test suite that restores after each test waits for a rehearsal each time.

**Test.** `storage_faults::lost_objects::a_second_restore_to_one_position_is_refused_if_its_history_was_damaged_meanwhile`.
