# A cut pull passed for a whole one

An independent tester cut an answer to `pyturso` between two pages. The copy kept half a transaction for good.

**Cause.** Only `Content-Length` showed the cut, and Python doesn't check that.

**Fix.** The answer is in chunks, except in HTTP/1.0. Sending a spoiled page 1 first and the true one last was tried, and a cut then aborts the client's process.

That left nginx's default, which asks in HTTP/1.0 and passed the length on. Another tester cut such an answer. Since 0.5.0 it has no length either, so nginx sends chunks, and a break between the gateway and nginx ends inside a message.

**Cost.** A proxy that asks in HTTP/1.0 gets a new connection for each pull.

**Test.** `only_the_answers_whose_clients_check_it_have_a_length`.
