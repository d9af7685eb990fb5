# One large answer ended the Node.js process

An independent tester found it. An answer of over 512 MiB of JSON threw past the program's `catch`.

**Cause.** The driver joined the text in an event's handler.

**Fix.** It joins buffers inside a `try`, and a query rejects with `RESPONSE_TOO_LARGE`.

**Test.** "an answer that no string can hold rejects its promise" in `clients/driver-js/driver.js`.
