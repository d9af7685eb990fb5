# A D1 script was committed at its first trigger

Found by an independent test of the command line and outside reports. A script that failed later left half its schema, and a sound one failed its foreign keys.

**Cause.** The load, which runs with foreign keys off, ended at anything that might lead to a cascade.

**Fix.** It ends only at a change that could really set one off, and a later error says what was committed. A first attempt took the tables in a trigger's body for the trigger's own.

**Cost.** None.

**Test.** `a_d1_script_stays_in_one_transaction_until_a_cascade_could_run`.
