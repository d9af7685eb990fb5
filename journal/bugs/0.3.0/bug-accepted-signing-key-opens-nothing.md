# An accepted signing key opened nothing

**Found by** an independent tester. Keys on P-521 and secp256k1, and RSA keys of 1,024 bits, were added, and their tokens got 401.

**Cause.** Only the PEM's wrapping was checked.

**Fix.** `can_verify` has the verifier's own library parse the key, and checks an RSA key's size. A JWKS counts only such keys.

**Cost.** None.

**Test.** `isolation::own_signed`. It tries no RSA key at the upper bound, which is the library's.
