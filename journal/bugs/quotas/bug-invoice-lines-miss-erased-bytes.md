# An invoice's lines didn't add up

An independent tester found it. A team stored 10.4 MB, and its lines by database came to 0.14.

**Cause.** The line `(erased)` got the remainder of every figure but `stored_bytes`. Each line's times were also rounded up by themselves.

**Fix.** That line gets the bytes too, and the times are rounded so that they keep their sum.

**Test.** `gateway::usage::the_lines_of_an_invoice_add_up_to_its_total`.
