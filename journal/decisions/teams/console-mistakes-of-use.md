# The console under a new user's hands

An independent tester tried the console in Chromium, and found twenty faults. Four gave wrong results: a double click ran a write twice, and a restore twice; the figure beside the quota wasn't the one that it enforces; and a filter ignored case only in ASCII. Most had one plain fix. These had a choice.

**Double clicks.** A button was disabled only until its answer came, which can take less than a double click. The click's count (`detail`) alone misses Enter and Ctrl+Enter. A pause alone misses a user whose double clicks are slow. So a button stays disabled for at least 500 ms, and ignores a click's second half and a held key. The cost is that a deliberate second press within 500 ms does nothing.

**Temporary tables.** Copying a table into a temporary one, emptying it and copying back, in three runs, lost the rows. The editor could keep its stream, as it does for PRAGMAs. But a baton carries PRAGMAs through a suspend, and can't carry a table, so the loss would only become rarer. The editor refuses a script that creates a temporary object and doesn't drop it.

**Drafts.** A drafted `UPDATE` replaced the script. Appending it and selecting it is worse: a click to change the value drops the selection, and Run then repeats the whole script. A draft has a box of its own.

**CSV.** A file was refused if a formula could start within a text, which is true of any list with dashes. Now such a place gets an apostrophe, as a text's start does, and an apostrophe that is there already is doubled, so the text can still be recovered. That alone would put apostrophes into every list, for all the readers who split at commas. So an item such as `- milk, eggs` stays as it is. It has no bracket, operator or quote, and ends in a word or a number, so it can't join the next field into a call. A spreadsheet that splits at semicolons may show `#NAME?` for it. Excel was not tried.

**Invalid text.** The server refuses to send text that isn't UTF-8. Reading all text in hexadecimal would double every download, so Browse does that only after the refusal.

**Tests.** `console-mistakes.js` and `console-rows.js`, in the cluster's tests.
