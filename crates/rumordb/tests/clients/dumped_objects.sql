-- The objects that pg_dump copies, and that postgres_fdw imports, besides those of schema.sql.
INSERT INTO samples (id) VALUES (1);
CREATE ROLE reader;
CREATE SCHEMA shop;
CREATE TABLE shop.items (note text, id int PRIMARY KEY, name varchar(9) DEFAULT 'tea', price numeric(6, 2) CHECK (price > 0));
CREATE TABLE sales (item_id int NOT NULL, sold_at timestamptz);
CREATE INDEX ON sales (sold_at);
CREATE VIEW sold AS SELECT name, price FROM sales JOIN shop.items ON id = item_id;
CREATE VIEW revenue AS SELECT sum(price) FROM sold;
ALTER TABLE shop.items DROP note;
ALTER TABLE shop.items RENAME name TO label;
INSERT INTO shop.items VALUES (1, E'Mä\tki', 2.5), (2, NULL, 4);
INSERT INTO sales SELECT n % 2 + 1, '2026-01-05 12:00+02' FROM generate_series(1, 250) n;
COMMENT ON COLUMN shop.items.label IS 'On the shelf';
GRANT USAGE ON SCHEMA shop TO reader;
GRANT SELECT ON revenue TO reader;
ALTER TABLE sales OWNER TO reader;
