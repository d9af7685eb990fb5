# A table with the name of a PRAGMA's function broke a dump

It was a lead from reading the code. A database with a table `pragma_index_list` couldn't be dumped.

**Cause.** The table hid the function that the dump's query of the schema calls. The loader of dumps and an export's merge of full-text indexes called such functions too.

**Fix.** They name the functions in `temp`, where a stored table can't be.

**Test.** `dumps::own::a_table_may_have_the_name_of_a_pragmas_function`.
