# A start right after SIGKILL found its ports in use

**Found by.** An independent, model-run test of layout changes and lost disks.

**Symptom.** `cluster start` failed with "Address already in use" in 2 of 13 attempts on a contended core.

**Cause.** Linux releases the lock of the data directory before the sockets.

**Fix.** A starting node waits up to 5 s for its ports.

**Cost.** A port that another program uses is reported 5 s later.

**Test.** `test_start_waits_for_a_port_that_is_about_to_be_released`.
