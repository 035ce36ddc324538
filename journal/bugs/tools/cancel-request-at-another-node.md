# Behind a load balancer, most cancel requests were ignored

**Found by:** an independent test of outside services (by a model).

**Symptom.** A query ran until its timeout if the cancel request reached another node, as two of three do behind the packaged Kubernetes Service.

**Cause.** A node searched only its own connections.

**Fix.** The process id names its node, so the request is forwarded there, and that node checks the secret key. It needs peer protocol 9.

**Test.** `tools/test_load_balancers.py`.
