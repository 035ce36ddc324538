# Concurrent large `CopyData` messages took a node past twice its memory limit

**Found by:** an independent test of the fixes to limits and access (by a model).

**Symptom.** 24 connections each sent one `CopyData` of 30 MB, and a node of 256 MiB reached 721 MiB.

**Cause.** `CopyData` needs no share of the message memory, because a `COPY` reserves its own. But it did so only after the whole message was buffered.

**Fix.** The transport reads a long `CopyData` as several messages of 256 KiB. Their boundaries have no meaning in the protocol, so the `COPY` slows its client as it does with small messages.

**Tests.** `limits/test_large_messages.py`.
