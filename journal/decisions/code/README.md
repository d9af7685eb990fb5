# The shape of the code

- [The compute in layers](compute-layers.md)
- [The engine in ten crates](engine-split.md)
- [The fault run, and what it found](fault-run.md)
- [The last six crates lose their circles](last-circles.md)
- [A load generator that can be believed](load-generator.md)
- [The page server, and the other large crates, in layers](page-server-layers.md)
- [CI in under a quarter of an hour](quick-ci.md)
- [Repeated code, dead code, and switches that are off](repeats-and-switches.md)
- [What the simulators run, and what they found](simulator.md)
- [The stand-in store: an index of shared blobs, served by `sendfile`](stand-in-store.md)
- [Making the checks as strict as they were, and wider](stricter-checks.md)
