# Python's serverless driver couldn't read a line separator

An independent tester found it. A row with U+2028 in pasted text couldn't be read, and the `commit()` that followed committed nothing.

**Cause.** The driver splits a cursor's answer with `splitlines`, which also breaks at U+0085, U+2028 and U+2029. JSON allows those unescaped.

**Fix.** Whatever ends a cursor's line escapes the three. An answer's budget counts the longer form.

**Cost.** A search for two bytes in each line and each text.

**Test.** The protocol's `a_cursors_line_has_no_break_but_its_last_byte`.
