# A hung store keeps four large transactions for 100 s (open)

An independent tester found it. They had taken 133 s before uploads under way were bounded, and one alone takes 44 s.

**Cause.** By reading: `until_stalled` starts its clock again when another upload fails or is admitted.

No fix has been tried. Each transaction could keep one clock, which only progress restarts.

**Test.** None in CI.
