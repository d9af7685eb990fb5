# An undelete by id named the wrong database

Found by an independent test of the command line and outside reports. `db undelete shop --id ID`, with blog's id, brought back blog and said that shop was back.

**Cause.** The id was never compared with the name.

**Fix.** It must be among those deleted under that name.

**Cost.** None.

**Test.** `an_undelete_refuses_the_id_of_another_name`.
