# Decisions

Each file has one design decision: the problem, the options that were tried with their numbers, the wrong guesses, and the choice.

- [The catalog](catalog/README.md)
- [Clients](clients/README.md)
- [The shape of the code](code/README.md)
- [Commits](commits/README.md)
- [Running a cluster](operations/README.md)
- [SQL, imports and vectors](sql/README.md)
- [Pages and history](storage/README.md)
- [Teams](teams/README.md)
- [Wakes](wakes/README.md)
