# A Parquet timestamp lost its zone if the writer had converted its unit

**Found by:** an independent, model-run test of backups and loads.

**Symptom.** 02:00 in Helsinki was stored as 00:00 in a `TIMESTAMP` column.

**Cause.** The decoder applies the embedded Arrow schema only if the units are equal, and otherwise reports UTC.

**Fix.** The loader reads the zones from that schema itself.

**Tests.** `test_zoned_timestamp_with_converted_unit_is_not_shifted`.
