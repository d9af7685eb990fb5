# An import could not read its standard input

Found by an independent test of the command line and outside reports. A socket gave "No such device or address", and a partly read file started again.

**Cause.** It opened `/dev/stdin` afresh.

**Fix.** It uses the descriptor that it was given.

**Cost.** None.

**Test.** `standard_input_is_read_from_where_it_stands`.
