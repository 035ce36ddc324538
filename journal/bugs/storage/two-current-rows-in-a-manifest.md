# A wrong manifest gives a key two current rows

**Found by** the fuzzer, once its sample held `Operation::Upsert`.

**Symptom.** Mutated manifests with a valid checksum failed a debug assertion in `find_current_rows`. A release build used one of the two rows.

**Cause.** The flags that mask the outdated rows of a key are stored in the manifest, and cannot be validated without reading the keys.

**Fix.** A lookup or a resolution that meets two current rows of a key fails with `XX001`.

**Cost.** None.

**Test.** `fuzz_manifests`.
