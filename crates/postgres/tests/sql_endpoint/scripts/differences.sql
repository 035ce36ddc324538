CREATE TABLE t (id int PRIMARY KEY, price numeric(4,2) NOT NULL)
--> 0
INSERT INTO t VALUES (1, 1), ('two', 2)
--> error 22P02 invalid input syntax for type integer: "two" in column "id" of relation "t" (row 2)
INSERT INTO t VALUES (1, 1), (2, NULL)
--> error 23502 null value in column "price" of relation "t" violates not-null constraint (row 2)
INSERT INTO t VALUES (1, 1); COMMIT; INSERT INTO t VALUES (1, 1); COMMIT; SELECT count(*) FROM system.conflicts
--> [0]
INSERT INTO t VALUES (1, 2); COMMIT; SELECT table_name, primary_key, lost_values, winning_values FROM system.conflicts
--> [t|{"id": 1}|{"id": 1, "price": 1.00}|{"id": 1, "price": 2.00}]
BEGIN; DELETE FROM system.conflicts WHERE table_name = 't'; SELECT count(*) FROM system.conflicts
--> [0]
ROLLBACK; DELETE FROM system.conflicts
--> 1
SELECT count(*) FROM system.conflicts
--> [0]
SELECT node, region, state FROM system.nodes ORDER BY 1
--> [n0|r0|up; n1|r1|up; n2|r2|up]
CALL rumordb.wait_until_visible(); SELECT count(*), sum(row_count) FROM system.replicas
--> [9|3]
SELECT sum(price) FROM t; SELECT count(*), sum(rows_scanned) > 0 FROM system.last_query
--> [3|t]
SELECT * FROM system.columns ORDER BY ordinal
--> [t|id|1|integer|f|f|t|public; t|price|2|numeric(4,2)|f|f|f|public]
DELETE FROM system.nodes
--> error 42501
SET rumordb.join_strategy = semi_join; SET rumordb.combiner TO false; SELECT current_setting('rumordb.join_strategy'), current_setting('rumordb.combiner')
--> [semi_join|off]
SET rumordb.join_strategy = merge
--> error 22023
SET rumordb.session_token = 'AQAA'
--> error 22023
SET TIME ZONE 'EET-2EEST,M3.5.0/3,M10.5.0/4'
--> error 0A000
BEGIN ISOLATION LEVEL SERIALIZABLE
--> error 0A000
SELECT current_user, current_database(), left(version(), 13)
--> [rumordb|rumordb|PostgreSQL 15]
CREATE TABLE u (a int PRIMARY KEY, b int UNIQUE)
--> error 0A000 a second UNIQUE constraint is not supported: replicas accept writes without coordination
CREATE TABLE u (a int REFERENCES t)
--> error 0A000 a foreign key is not supported: replicas accept writes without coordination
CREATE TABLE u (a real PRIMARY KEY)
--> error 0A000 key column "a" of type real is not supported: equal values
CREATE TABLE u (a serial)
--> error 0A000
CREATE TABLE u (a int) WITH (fillfactor = 50)
--> error 0A000
CREATE SEQUENCE numbers
--> error 0A000 CREATE SEQUENCE
COPY t FROM 'rows.csv'
--> error 42501
CREATE TABLE u (a int PRIMARY KEY, b int) DISTRIBUTED BY (b)
--> error 42P16
CREATE TABLE by_part (a int, b text, PRIMARY KEY (a, b)) DISTRIBUTED BY (a); CREATE TABLE by_column (a int NOT NULL) DISTRIBUTED BY (a); CREATE TABLE copied (a int NOT NULL UNIQUE, b int) DISTRIBUTED REPLICATED
--> 0
INSERT INTO by_part VALUES (1, 'x'), (2, 'y'); INSERT INTO by_column VALUES (1), (1), (3); INSERT INTO copied VALUES (1, 5), (2, 6)
--> 2
UPDATE copied SET b = b + 1 WHERE a = 1; DELETE FROM by_column WHERE a = 3
--> 1
SELECT * FROM by_part JOIN by_column USING (a) JOIN copied USING (a)
--> [1|x|6; 1|x|6]
CREATE TABLE keyed AS SELECT a, b FROM by_part DISTRIBUTED BY (a); CREATE TABLE everywhere AS SELECT 1 AS a DISTRIBUTED REPLICATED; SELECT * FROM keyed JOIN everywhere USING (a)
--> [1|x]
ALTER TABLE keyed ADD c date; SELECT column_name, ordinal, is_nullable FROM system.columns WHERE table_name = 'keyed' ORDER BY 2
--> [a|1|f; b|2|t; c|3|t]
CREATE UNIQUE INDEX ON t (id)
--> error 0A000 a UNIQUE index is not supported: replicas accept writes without coordination
ALTER TABLE t ADD COLUMN n int CHECK (n > 0)
--> error 0A000 ADD COLUMN with PRIMARY KEY, UNIQUE or CHECK
ALTER TABLE t ADD COLUMN n int REFERENCES t
--> error 0A000 a foreign key is not supported
ALTER TABLE t ADD COLUMN n text DEFAULT repeat('x', 2001)
--> error 54000
ALTER TABLE t ADD COLUMN n float8 DEFAULT 1 + random()
--> error 0A000 ADD COLUMN "n" with a volatile default
ALTER TABLE t ADD COLUMN n uuid DEFAULT gen_random_uuid()
--> error 0A000 ADD COLUMN "n" with a volatile default
ALTER TABLE t ADD COLUMN n int NOT NULL
--> error 0A000
ALTER TABLE t DROP COLUMN id
--> error 0A000 DROP COLUMN of the key column "id"
ALTER TABLE t ALTER price TYPE text
--> error 0A000 a change of column "price" from numeric(4,2) to text
ALTER TABLE by_part ALTER b TYPE varchar(5)
--> error 0A000
ALTER TABLE t ADD CHECK (price > 0)
--> error 0A000 ALTER TABLE of a constraint
CREATE SCHEMA s; CREATE TABLE s.t (id int); SELECT 1 FROM t WHERE EXISTS (SELECT FROM s.t WHERE s.t.id = public.t.id)
--> error 0A000 a column of one of several tables called "t"
LOCK TABLE t
--> error 0A000
CREATE TEMPORARY TABLE u (a int) ON COMMIT DELETE ROWS
--> error 0A000
ALTER SCHEMA public RENAME TO other
--> error 0A000
CREATE MATERIALIZED VIEW v AS SELECT 1 WITH NO DATA
--> error 0A000 WITH NO DATA for a materialized view
CREATE VIEW v AS SELECT * FROM t; DELETE FROM v
--> error 0A000 a write to view "v"
CREATE TABLE checked (a int CHECK (a > 0), b int CHECK (b <> 0)); INSERT INTO checked VALUES (1, 1); COMMIT; INSERT INTO checked VALUES (0, 1)
--> error 23514 new row for relation "checked" violates check constraint "checked_a_check" (a = 0)
UPDATE checked SET b = b + 1
--> error 0A000 an increment of column "b" is not supported: concurrent increments could break check constraint "checked_b_check"
ALTER TABLE checked ADD c int CHECK (c > 0)
--> error 0A000
BEGIN; DECLARE c SCROLL CURSOR FOR SELECT 1
--> error 0A000 a SCROLL or BINARY cursor
ROLLBACK; BEGIN; DECLARE c CURSOR FOR SELECT 1; FETCH PRIOR FROM c
--> error 0A000 FETCH or MOVE in a direction other than forward
ROLLBACK
--> 0
CREATE VIEW views AS SELECT relname FROM pg_class WHERE relkind = 'v'; SELECT * FROM views
--> [views]
SELECT * FROM pg_catalog.pg_locks
--> error 0A000 pg_catalog.pg_locks
WITH removed AS (DELETE FROM t) SELECT 1
--> error 0A000 a write inside WITH
CREATE TABLE lists AS SELECT ARRAY[1.5]
--> error 0A000 the column "array" with these arrays of numeric
SELECT pg_size_pretty(length(pg_size_pretty(length(pg_size_pretty(length(pg_size_pretty(length(pg_size_pretty(length(pg_size_pretty(length(pg_size_pretty(length(pg_size_pretty(length('x'))))))))))))))))
--> error 54001
CREATE TABLE pairs (id int PRIMARY KEY, first float8, second float8); INSERT INTO pairs VALUES (1)
--> 1
INSERT INTO pairs VALUES (generate_series(2, 4))
--> error 0A000 set-returning function generate_series is not allowed in VALUES
WITH sample AS (SELECT random() AS r) UPDATE pairs SET first = (SELECT r FROM sample), second = (SELECT r FROM sample)
--> error 0A000 a volatile function or a TABLESAMPLE without REPEATABLE that several parts of a write read
WITH sample AS (SELECT random() AS r) UPDATE pairs SET first = r, second = r FROM sample WHERE id IN (SELECT 1) RETURNING first = second
--> [t]
CREATE TABLE IF NOT EXISTS expiring (at timestamp PRIMARY KEY) WITH (retention_column = 'missing', retention_period = '1 day')
--> error 42703
SELECT * FROM expiring
--> error 42P01
SELECT round_time(now(), 0)
--> error 22023
SELECT DATE '2020-01-01' + 200000000
--> error 22008
CREATE TABLE marks (id int PRIMARY KEY, n int); INSERT INTO marks VALUES (1, 5)
--> 1
INSERT INTO marks VALUES (1, 1) ON CONFLICT (id) WHERE id > 0 DO NOTHING
--> error 0A000 an index predicate in ON CONFLICT
UPDATE marks SET n = 1 FROM (SELECT ARRAY[1, 2] AS list) AS s RETURNING s.list
--> error 0A000 RETURNING of an array column of a joined table
UPDATE marks SET n = 1 FROM (SELECT sqrt(n::numeric) / 11 AS share FROM marks) AS s RETURNING s.share
--> error 0A000 RETURNING of a joined table's NUMERIC
SELECT '300000-01-01'::date
--> error 0A000 the date value "300000-01-01"
SELECT '294276-01-01'::timestamp
--> error 0A000
