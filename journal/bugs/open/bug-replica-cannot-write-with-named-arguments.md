# JavaScript's replica couldn't write with named arguments

An independent tester's write got "the statement has 2 parameters, but 0 arguments were given".

**Cause.** The client leaves named arguments out, and the message blamed the caller.

**Fix.** The values never arrive, so the write still fails. If a statement with named parameters gets no argument, the message now names this cause, and says to use positional ones. That costs nothing.

**Test.** `a_statement_whose_named_arguments_are_missing_is_told_the_cure`.

**Still open.** A proxy recorded the write as `"args":[],"named_args":[]`. `javascripts_write_keeps_its_named_arguments` is an expected failure.
