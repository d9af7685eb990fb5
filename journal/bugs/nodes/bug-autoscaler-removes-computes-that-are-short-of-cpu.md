# The autoscaler removed computes that were short of CPU

An independent tester found it. A saturated compute that got a quarter of its cores reported a demand of 252, where the chart aims for 600. By reading, turning the autoscaler on also left one compute.

**Cause.** Demand was the CPU time that the process got. The chart left out `replicas`, which Kubernetes then sets to 1.

**Fix.** Demand is the time that the executors' threads spend in tasks, by the wall clock, if that is more. That needs no file of the kernel's, which a confined process may not read. An upgrade of the chart keeps the present count, by Helm's `lookup`. No Kubernetes was run.

**Tests.** `cores_that_are_waited_for_count_as_demand`, and the autoscaler's test in `deploy/test_chart.py`.
