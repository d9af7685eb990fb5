# The shell dropped tabs, and the ends of long lines, from what was pasted

Found by an independent test of the operator's tools. `'a<TAB>b'`, pasted while a statement ran, was stored as `ab`. A line
of 9,000 bytes lost all after its first 4,095.

**Cause.** Between prompts the terminal marks no paste, so the editor took the tab for the key that completes words. The
terminal also edited lines itself then, in a buffer of fixed size.

**Fix.** A tab inserts itself, and the terminal's own editing is off for as long as the shell runs.

**Cost.** A backspace that is typed ahead takes effect only at the next prompt.

**Tests.** `prompt::a_tab_that_is_typed_ahead_is_kept` and `prompt::a_long_line_that_is_typed_ahead_is_kept_whole`.
