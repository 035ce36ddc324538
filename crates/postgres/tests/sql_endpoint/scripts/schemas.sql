SHOW search_path
--> ["$user", public]
CREATE TABLE analytics.items (id int)
--> error 3F000
CREATE SCHEMA analytics; CREATE SCHEMA "Odd, name"
--> 0
CREATE SCHEMA analytics
--> error 42P06
CREATE SCHEMA IF NOT EXISTS analytics
--> 0
CREATE SCHEMA pg_mine
--> error 42939
CREATE TABLE items (id int PRIMARY KEY, name text); CREATE TABLE analytics.items (id int PRIMARY KEY, name text CHECK (items.name <> ''))
--> 0
INSERT INTO items VALUES (1, 'public'), (2, 'public'); INSERT INTO analytics.items VALUES (1, 'analytics')
--> 1
INSERT INTO analytics.items VALUES (2, '')
--> error 23514
SELECT name FROM items WHERE id = 1
--> [public]
SET search_path TO missing, analytics, "Odd, name", public
--> 0
SELECT current_setting('search_path'), current_schema(), current_schemas(true)
--> [missing, analytics, "Odd, name", public|analytics|{pg_catalog,analytics,"Odd, name",public}]
SELECT name FROM items WHERE id = 1
--> [analytics]
SELECT a.name, p.name FROM items a JOIN public.items p USING (id)
--> [analytics|public]
SELECT count(*) FROM items UNION ALL SELECT count(*) FROM public.items ORDER BY 1
--> [1; 2]
UPDATE items SET name = analytics.items.name || '!' FROM public.items p WHERE p.id = items.id RETURNING items.name
--> [analytics!]
INSERT INTO items VALUES (1, 'other') ON CONFLICT ON CONSTRAINT items_pkey DO NOTHING
--> 0
CREATE TABLE sales AS SELECT n % 3 AS id, n FROM generate_series(1, 30000) n
--> 30000
SELECT name, sum(n) FROM sales JOIN items USING (id) GROUP BY 1
--> [analytics!|149995000]
CREATE VIEW public.both_names AS SELECT name FROM items UNION SELECT name FROM public.items
--> 0
SELECT 'items'::regclass::text, 'public.items'::regclass::text, pg_table_is_visible('public.items'::regclass)
--> [items|public.items|f]
SELECT set_config('search_path', '', false), 1
--> [|1]
SELECT name FROM items WHERE id = 1
--> error 42P01
CREATE TABLE nowhere (id int)
--> error 3F000
SELECT name, current_schema() FROM public.both_names ORDER BY 1
--> [analytics!|NULL; public|NULL]
SELECT set_config('search_path', name, false) FROM public.items WHERE id = 2
--> [public]
SELECT count(*) FROM items
--> [2]
RESET search_path
--> 0
CREATE INDEX by_name ON items (name); CREATE INDEX by_name ON analytics.items (name)
--> 0
ALTER TABLE analytics.items SET SCHEMA public
--> error 42P07
ALTER TABLE analytics.items SET SCHEMA "Odd, name"
--> 0
SELECT indexdef FROM pg_indexes WHERE indexname = 'by_name' ORDER BY 1
--> [CREATE INDEX by_name ON "Odd, name".items USING btree (name); CREATE INDEX by_name ON public.items USING btree (name)]
DROP INDEX "Odd, name".by_name
--> 0
SELECT table_schema FROM information_schema.tables WHERE table_name = 'items' ORDER BY 1
--> [Odd, name; public]
SELECT * FROM both_names ORDER BY 1
--> [analytics!; public]
DROP SCHEMA analytics
--> error 2BP01
DROP SCHEMA IF EXISTS missing, analytics, "Odd, name" CASCADE
--> 0
TABLE both_names
--> error 42P01
DROP SCHEMA analytics
--> error 3F000
CREATE SCHEMA analytics; TABLE analytics.sales
--> error 42P01
SELECT pg_my_temp_schema()
--> [0]
CREATE TEMPORARY TABLE items AS SELECT id * 10 AS id FROM items
--> 2
INSERT INTO items VALUES (30); DELETE FROM pg_temp.items WHERE id = 10; SELECT * FROM items ORDER BY id
--> [20; 30]
SELECT relpersistence, relnamespace = pg_my_temp_schema() FROM pg_class WHERE relname = 'items' ORDER BY 1
--> [p|f; t|t]
CREATE TEMP TABLE public.other (id int)
--> error 42P16
CREATE TABLE other (id int) ON COMMIT DROP
--> error 42P16
CREATE VIEW total AS SELECT sum(id) FROM items; CREATE TEMP VIEW one AS SELECT 1
--> 0
SELECT * FROM pg_temp.total, pg_temp.one
--> [50|1]
ALTER TABLE items SET SCHEMA public
--> error 0A000
ALTER TABLE items RENAME TO staging
--> 0
BEGIN; CREATE LOCAL TEMP TABLE batch ON COMMIT DROP AS SELECT * FROM staging; SELECT count(*) FROM batch
--> [2]
COMMIT
--> 0
TABLE batch
--> error 42P01
DISCARD TEMP
--> 0
TABLE total
--> error 42P01
SELECT count(*) FROM items
--> [2]
LOCK TABLE items IN ACCESS SHARE MODE
--> error 25P01
BEGIN; LOCK TABLE items IN ACCESS SHARE MODE; COMMIT
--> 0
SET search_path = public, information_schema; CREATE VIEW found AS SELECT table_schema FROM tables WHERE table_name = 'items'; RESET search_path; TABLE found
--> [public]
