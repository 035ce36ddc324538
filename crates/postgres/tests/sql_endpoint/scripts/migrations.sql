CREATE TABLE items (note text NOT NULL DEFAULT 'none', id int PRIMARY KEY, name varchar(5), low int CHECK (items.low >= 0), high int, CHECK (low <= high))
--> 0
INSERT INTO items VALUES ('first', 1, 'tea', 1, 2), ('second', 2, 'milk', 3, 4)
--> 2
CREATE INDEX by_note ON items (note, name)
--> 0
CREATE VIEW names AS SELECT id, name FROM items WHERE low > 0
--> 0
CREATE VIEW notes AS SELECT * FROM items
--> 0
CREATE VIEW note_count AS SELECT count(*) FROM notes
--> 0
ALTER TABLE items RENAME TO names
--> error 42P07
ALTER TABLE items RENAME TO products
--> 0
TABLE items
--> error 42P01
CREATE TABLE items (id int, name text)
--> 0
SELECT * FROM names ORDER BY id
--> [1|tea; 2|milk]
ALTER TABLE products RENAME name TO id
--> error 42701
ALTER TABLE products RENAME missing TO other
--> error 42703
ALTER TABLE products RENAME COLUMN name TO label
--> 0
SELECT name FROM products
--> error 42703
SELECT label FROM products WHERE id = 1
--> [tea]
ALTER TABLE products RENAME low TO swapped; ALTER TABLE products RENAME high TO low; ALTER TABLE products RENAME swapped TO high
--> 0
SELECT p.low, n.low FROM products p JOIN notes n USING (id) WHERE p.low > 1 AND n.low > 1
--> [4|3]
INSERT INTO products (id, high, low) VALUES (3, -1, 5)
--> error 23514
INSERT INTO products (id, high, low) VALUES (3, 6, 5)
--> error 23514
INSERT INTO products (id, label) VALUES (3, 'green tea')
--> error 22001
ALTER TABLE products DROP COLUMN note
--> error 2BP01
ALTER TABLE products DROP COLUMN note CASCADE
--> 0
TABLE note_count
--> error 42P01
SELECT indexname FROM pg_indexes WHERE indexname = 'by_note'
--> []
ALTER TABLE products DROP COLUMN note
--> error 42703
ALTER TABLE products DROP COLUMN IF EXISTS note, DROP low
--> 0
INSERT INTO products VALUES (3, 'rye', 6) RETURNING *
--> [3|rye|6]
INSERT INTO products VALUES (4, 'rye', -1)
--> error 23514
UPDATE products SET id = 5, high = high + 1 WHERE id = 2 RETURNING *
--> [5|milk|4]
INSERT INTO products VALUES (1, 'oat', 1) ON CONFLICT (id) DO UPDATE SET label = products.label || excluded.high
--> 1
ALTER TABLE products ADD note text NOT NULL DEFAULT 'none', ADD low int
--> 0
SELECT * FROM products ORDER BY id
--> [1|tea1|1|none|NULL; 3|rye|6|none|NULL; 5|milk|4|none|NULL]
SELECT * FROM products WHERE id = 1
--> [1|tea1|1|none|NULL]
SELECT * FROM names ORDER BY id
--> [1|tea1; 3|rye; 5|milk]
SELECT string_agg(column_name, ' ' ORDER BY ordinal_position) FROM information_schema.columns WHERE table_name = 'products'
--> [id label high note low]
UPDATE products SET low = 7; ALTER TABLE products DROP low; ALTER TABLE products ADD low int; SELECT count(low) FROM products
--> [0]
ALTER VIEW products RENAME TO other
--> error 42809
CREATE VIEW name_count AS SELECT count(name) FROM names; ALTER VIEW names RENAME TO labels
--> 0
CREATE OR REPLACE VIEW labels AS SELECT id, label AS name, high FROM products WHERE id > 1
--> 0
TABLE name_count
--> [2]
DROP VIEW labels
--> error 2BP01
DROP VIEW labels CASCADE
--> 0
ALTER TABLE products ALTER label TYPE varchar(9), ALTER COLUMN label SET DEFAULT 'green' || ' tea'
--> 0
INSERT INTO products (id) VALUES (6) RETURNING label
--> [green tea]
INSERT INTO products (id, label) VALUES (7, 'peppermint')
--> error 22001
ALTER TABLE products ALTER high SET DEFAULT 'text'
--> error 22P02
ALTER TABLE products ALTER label DROP DEFAULT, ALTER label SET DATA TYPE text
--> 0
INSERT INTO products (id) VALUES (7) RETURNING label
--> [NULL]
INSERT INTO products (id, label, high) SELECT n, repeat('x', 20), n % 3 FROM generate_series(10, 20009) n
--> 20000
SELECT count(*), max(length(label)), sum(high) FROM products
--> [20005|20|20012]
BEGIN; ALTER TABLE products ADD wide bigint; UPDATE products SET wide = high, low = 1 WHERE id < 10; ALTER TABLE products DROP high, DROP low; ALTER TABLE products RENAME wide TO high
--> 0
SELECT * FROM products WHERE id < 4 ORDER BY id
--> [1|tea1|none|1; 3|rye|none|6]
COMMIT
--> 0
SELECT * FROM products WHERE id < 4 ORDER BY id
--> [1|tea1|none|1; 3|rye|none|6]
BEGIN; ALTER TABLE products RENAME TO goods; ALTER TABLE goods DROP label; ROLLBACK
--> 0
SELECT label FROM products WHERE id = 3
--> [rye]
INSERT INTO items VALUES (1, 'a'), (1, 'b'); ALTER TABLE items DROP id; INSERT INTO items VALUES ('c'); UPDATE items SET name = upper(name); SELECT * FROM items ORDER BY 1
--> [A; B; C]
ALTER TABLE items RENAME TO old; CREATE TABLE items (n int); DROP TABLE items; ALTER TABLE old RENAME TO items; ALTER TABLE items RENAME TO old; CREATE TABLE items (n int)
--> 0
SELECT (SELECT count(*) FROM old), (SELECT count(*) FROM items)
--> [3|0]
ALTER TABLE IF EXISTS missing RENAME TO other
--> 0
COMMENT ON TABLE products IS $$What we sell$$; COMMENT ON COLUMN products.label IS 'Its name'; COMMENT ON COLUMN public.products.id IS 'x'; COMMENT ON COLUMN products.id IS NULL
--> 0
SELECT obj_description(attrelid, 'pg_class'), col_description(attrelid, attnum) FROM pg_attribute WHERE attrelid = 'products'::regclass AND attname IN ('id', 'label') ORDER BY attname
--> [What we sell|NULL; What we sell|Its name]
COMMENT ON VIEW products IS 'x'
--> error 42809
