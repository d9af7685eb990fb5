# `each query` held its columns' names unpaid

An independent tester found it, in the new bound on that call's memory. With 8 MB of names in each answer and a slow reader, a gateway passed 2.5 GiB.

**Cause.** Only rows were charged, and only they counted towards a line's limit.

**Fix.** The names are written out once, as one more charged piece, and count too. It costs nothing.

**A wrong turn.** Charging them before the test of size made a line that could never fit wait for room for ever.

**Test.** `the_names_of_its_columns_count_towards_a_lines_limit` shows the limit. Only the tester's script measured the memory.
