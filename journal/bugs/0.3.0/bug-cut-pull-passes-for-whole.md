# A cut pull passed for a whole one

An independent tester cut an answer to `pyturso` between two pages. The copy kept half a transaction for good.

**Cause.** Only `Content-Length` showed the cut, and Python doesn't check that.

**Fix.** The answer is in chunks, except in HTTP/1.0. Sending a spoiled page 1 first and the true one last was tried, and a cut then aborts the client's process.

**Cost.** A proxy must ask in HTTP/1.1.

**Test.** `only_the_answers_whose_clients_check_it_have_a_length`.
