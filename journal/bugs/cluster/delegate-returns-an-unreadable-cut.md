# A shared execution gave a session a cut that its node could not read

**Found by:** an independent test of the changes for speed (by a model).

**Symptom.** At a node that reached only its own region, over a slow link, a repeated join failed with `58R01`, or succeeded and made the session's later queries fail.

**Cause.** The delegate reached all regions, and read a newer cut. The coordinator accepted any cut that included its own.

**Fix.** A coordinator that reaches only one replica of some partition accepts the cut only once it is readable there, and otherwise runs the query itself.

**Cost.** In a cut-off region, a shared query also waits for gossip, for up to half a second.

**Tests.** `cluster/test_delegate_faults.py`.
