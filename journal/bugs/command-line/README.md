# The command line and the console

- [The console didn't say that it had rolled a transaction back](bug-console-hides-a-rollback.md)
- [Starting a copy of a local cluster's folder lost the original's commits](bug-copied-folder-loses-the-originals-commits.md)
- [Starting a copy of a local cluster's folder stopped the original](bug-copied-folder-stops-its-original.md)
- [Two copies of a local cluster that started together mixed](bug-copies-started-together-mix.md)
- [A D1 script was committed at its first trigger](bug-d1-script-commits-at-its-first-trigger.md)
- [The manual's token for previews couldn't run `db branch`](bug-preview-token-cannot-branch.md)
- [A quota command undid another change](bug-quota-command-undoes-another-change.md)
- [A script's AUTOINCREMENT counter was dropped with status 0](bug-script-drops-a-counter-with-status-0.md)
- [A script was refused after part of it had committed](bug-script-is-refused-after-part-committed.md)
- [A script succeeded on a commit that was lost](bug-script-succeeds-on-a-commit-that-is-lost.md)
- [The shell dropped lines that were typed ahead](bug-shell-drops-lines-typed-ahead.md)
- [The shell dropped tabs, and the ends of long lines, from what was pasted](bug-shell-drops-tabs-from-a-paste.md)
- [The shell failed after its idle connection closed](bug-shell-fails-after-its-idle-connection-closes.md)
- [The shell forgot its PRAGMAs](bug-shell-forgets-its-pragmas.md)
- [On a dumb terminal the shell stored Backspace in the data](bug-shell-loses-the-terminals-keys.md)
- [The shell ran what followed `.quit`](bug-shell-runs-what-follows-quit.md)
- [The shell saved a Ctrl-C for the next statement](bug-shell-saves-a-ctrl-c-for-the-next-statement.md)
- [The shell called a commit rolled back](bug-shell-says-a-commit-was-rolled-back.md)
- [The shell's BEGIN took its snapshot early](bug-shells-begin-takes-its-snapshot-early.md)
- [Two local clusters could share a port](bug-two-local-clusters-share-a-port.md)
- [An unclosed comment swallowed the rest of a script](bug-unclosed-comment-swallows-a-script.md)
