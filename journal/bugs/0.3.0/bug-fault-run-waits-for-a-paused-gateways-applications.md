# The fault run waited for a paused gateway's applications

The project's own long run found it, with `--clients` and the episode `zones` (seed 3787065098). It failed `Progress` for seven applications.

**Cause.** The check was wrong. While a zone is away, it requires commits through each other gateway. It also required them of every application, though those seven knew only the gateway that was paused.

**Fix.** During the outage, it requires them of the other gateways' applications. After the heal, it still requires them of all.

**Test.** The long runs in [the checks of 0.3.0](../../measurements/checks-of-0.3.0.md).
