"""Django's backend. `ENGINE` is "tidewell.django", `NAME` is the database's URL, and `PASSWORD` is its token."""
