# A dump by `quote()` changed a real

The project's own tests had it as open. The literal 958.447699 then missed its row.

**Cause.** An older SQLite reads some literals inexactly. Its `quote()` writes for that reading and other printers write for an exact one, which the import always took.

**Fix.** Only a literal of up to 15 digits is in doubt, and `quote()` writes more only with an exponent. So a longer one without an exponent shows an exact printer. A dump with a doubtful literal and no such sign is refused, until `--real-literals` names its printer.

**Cost.** A few dumps need that argument.

**Test.** `dumps::a_dump_that_quote_wrote_keeps_its_values`.
