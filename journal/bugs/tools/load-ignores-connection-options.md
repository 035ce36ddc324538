# The loader ignored the options of its connection string

**Found by:** an independent, model-run review of error handling, as a lead; the time zone during the fix.

**Symptom.** With `search_path=staging`, the load changed `public.prices`. With `TimeZone=Europe/Helsinki`, local times were stored as UTC,
unlike in `COPY`.

**Cause.** The loader resolved the name and parsed the times itself, and dropped `options` for the other nodes.

**Fix.** It asks the session for its visible tables and its zone. Without a `search_path` in the connection string, a name means `public` as
documented, so that no existing job changes its target.

The first version also read Spark's `INT96` instants as local times. An independent, model-run test of the fix found that:
`test_int96_instant_does_not_depend_on_the_time_zone_of_the_load`.

**Tests.** `test_load_follows_the_search_path_of_its_connection_string`,
`test_load_reads_a_local_time_in_the_zone_of_its_connection_string`.
