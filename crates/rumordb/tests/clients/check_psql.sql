-- psql: the commands that list and describe relations, and \copy in both directions.
\i schema.sql
\copy samples FROM stdin WITH (FORMAT csv)
1,t,-32768,9007199254740993,1.5,-2.25e100,123456789.12,-0.000125,"it's \ ""é""",varchar,ab,\x00ff5c,6f1c2a34-0000-4000-8000-000000000001,1999-12-31,23:59:59.999999,2026-03-04 05:06:07.89,1969-07-20 22:17:40.000001+02,1 year -3 days 01:02:03.5
2,,,,,,,,,,,,,,,,,
\.
\set ON_ERROR_STOP off
UPDATE samples SET bigint_value = -1;
\echo :SQLSTATE
\set ON_ERROR_STOP on
SELECT * FROM samples ORDER BY id \gx
\copy (SELECT * FROM samples ORDER BY id) TO stdout
\copy (SELECT * FROM samples ORDER BY id) TO stdout CSV HEADER
\set ON_ERROR_STOP off
\copy "Order Lines" FROM PROGRAM 'printf ''line,order,note\r1,1,\r2,1,"a\rb"\r''' (FORMAT csv, HEADER MATCH, FORCE_NOT_NULL (note))
\copy "Order Lines" FROM PROGRAM 'printf ''order,line,note\n3,1,a\n''' (FORMAT csv, HEADER MATCH)
\echo :SQLSTATE
\copy events FROM PROGRAM 'printf ''a\rb\nc\r''' CSV
\echo :SQLSTATE
\copy events FROM PROGRAM 'printf ''""\r\na"b,"c\r\n''' CSV FORCE NULL message
\set ON_ERROR_STOP on
\copy (SELECT * FROM "Order Lines", events ORDER BY 1, 4) TO stdout CSV HEADER FORCE QUOTE *
CREATE INDEX ON events (message);
\d
\dt
\dt public.s*
\dv
\di
\dn
\df
\ds
\d samples
\d "Order Lines"
\d events
\d sample_texts
\d samples_pkey
\d+ samples
\d+ "Order Lines"
SELECT table_name, table_type FROM information_schema.tables WHERE table_schema = 'public' ORDER BY 1;
SELECT table_name, column_name, ordinal_position, column_default, is_nullable, data_type, udt_name,
    character_maximum_length, numeric_precision, numeric_scale, datetime_precision
FROM information_schema.columns WHERE table_schema = 'public' ORDER BY 1, 3;
SELECT table_name, constraint_name, constraint_type, column_name, ordinal_position
FROM information_schema.table_constraints NATURAL JOIN information_schema.key_column_usage
WHERE table_schema = 'public' ORDER BY 1, 5;
-- These print sizes, role attributes and a view's text, which differ between the two servers.
\o /dev/null
\d+
\dt+
\di+
\d+ sample_texts
\du
\dp
\l
\dT
\dx
-- This sends the protocol message FunctionCall, which fails without closing the connection.
\set ON_ERROR_STOP off
\lo_unlink 1
SELECT 'still connected' AS state;
