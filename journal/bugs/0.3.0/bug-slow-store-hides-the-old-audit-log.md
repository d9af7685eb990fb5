# A slow store hid the old audit log

An independent tester found it. With 2.7 s for each request to the store, a page that spanned two pieces always got "the catalog has no leader". So did any old page while the store was down.

**Cause.** The leader fetched the pieces in turn, inside one call. A caller gives an attempt up after 5 s, and each new one began again.

**Fix.** A fetch outlives its call, and the next attempt goes on with it. One that takes over 9 s fails, and names the store.

**Cost.** A member keeps up to 32 pieces of about half a megabyte. A piece that is lost just after it was read is missed for 30 s.

**Test.** The catalog's `a_later_attempt_goes_on_with_the_fetches_of_one_that_was_given_up`. It tests the new type alone, since a real piece takes 101,000 calls. The tester's run showed the bug before the fix.
