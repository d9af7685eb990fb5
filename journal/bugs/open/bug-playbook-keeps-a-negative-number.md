# A playbook keeps a small negative number

An independent tester found it. `UPDATE t SET o = -73` left `-73` in the stored playbook, which should keep only whole numbers from −1 to 100. Queries did so already, and writes do since they are guessed.

**Cause.** `literal`, in `lookahead/src/follow/shape.rs`, sees `73` without its sign.

**Fix to try.** Take a sign that follows no operand as part of its literal. Making a parameter of the digits alone isn't enough, since a playbook keeps a small parameter that never changes.

**Test.** `a_shape_keeps_no_negative_number` is expected to fail.
