# A key was trusted for an hour after it had left its JWKS

**Found by** the project's own review, which put it in the manual. A quiet team's next request passed, and so did all while the provider was down.

**Cause.** A fetched JWKS served for an hour, and was fetched again only behind a request.

**Fix.** It serves for a minute, and is fetched again after 20 s of use. That fetch no longer needs the catalog, so tokens ride out an outage of the catalog of any length.

**Cost.** Three times the fetches. A quiet team's first request waits for one. Tokens get 503 once their provider has been down for 40 to 60 s.

**Test.** `signing_keys::a_key_ends_within_a_minute_of_leaving_its_jwks`.
