# The console opened another team's database

**Found by** an independent tester. After a branch or an undeletion, the admin's SQL ran on a namesake.

**Cause.** The console linked to the name that was typed. Its SQL sent no id, and each refresh replaced the id that its other calls sent.

**Fix.** Links go by the answer's name and team. A page shows its team, and sends the first id that it saw with every request.

**Cost.** One more call when a page opens. A page must be reloaded after a reset.

**Test.** `the_console_opens_no_namesake`, in Chromium.
