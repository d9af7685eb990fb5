# On a dumb terminal the shell stored Backspace in the data

Found by an independent test of [the fix for long lines](bug-shell-drops-tabs-from-a-paste.md), which brought it in. With `TERM=dumb`,
Backspace was committed as a character, and Ctrl-D and Ctrl-U did nothing.

**Cause.** That fix turned the terminal's own editing off, and on such a terminal the editor does none.

**Fix.** Those terminals keep their editing. Turning it off only while a statement runs would still have stored a Backspace that is typed ahead.

**Cost.** There, as for any program, the terminal limits the length of a line.

**Test.** `prompt::a_dumb_terminal_keeps_its_own_backspace`.
