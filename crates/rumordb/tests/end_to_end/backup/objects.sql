-- Every type, distribution and kind of object that a backup holds.
CREATE TABLE every_type (
    id INTEGER PRIMARY KEY, flag BOOLEAN, small SMALLINT, big BIGINT, single REAL, wide DOUBLE PRECISION,
    price NUMERIC(10, 2), huge NUMERIC(38, 0), free NUMERIC, note TEXT, label VARCHAR(5), code CHAR(3),
    data BYTEA, token UUID, day DATE, clock TIME, stamp TIMESTAMP, instant TIMESTAMPTZ, span INTERVAL
);
INSERT INTO every_type VALUES
    (1, true, -32768, 9223372036854775807, 1.5, 'NaN', -12.34, 99999999999999999999999999999999999999,
     0.0000000000000001, 'it''s "ä"', ' a ', 'b', '\x00ff', '6f1c2a34-0000-4000-8000-000000000001',
     '2026-01-05', '04:05:06.000001', '0001-01-01 00:00:00', '2026-01-05 12:00:00+02',
     '-1 year -2 mons 3 days -04:05:06.000007'),
    (2, false, 0, 0, '-Infinity', '-0', 0, 0, 5, '', '', '', '', '00000000-0000-0000-0000-000000000000',
     DATE '0001-01-01' - 400, '24:00:00', '9999-12-31 23:59:59.999999', '1900-01-01 00:00:00+00',
     '1 mon -1 day 2000000 hours 0.000001 seconds');
INSERT INTO every_type (id) VALUES (3);

CREATE TABLE stores (id INTEGER PRIMARY KEY, name TEXT NOT NULL DEFAULT 'new') DISTRIBUTED REPLICATED;
INSERT INTO stores VALUES (1, 'lost'), (2, 'south');
CREATE TABLE stock (
    store INTEGER, item INTEGER, quantity INTEGER DEFAULT 2 * 3 CHECK (quantity >= 0),
    PRIMARY KEY (item, store), CONSTRAINT distinct_ids CHECK (store <> item)
) DISTRIBUTED BY (store);
INSERT INTO stock SELECT n % 7, n, n FROM generate_series(10, 300) AS n;
CREATE TABLE "../Odd 'name'" (store INTEGER NOT NULL, "A b" TEXT, "a_b" TEXT) DISTRIBUTED BY (store);
INSERT INTO "../Odd 'name'" VALUES (1, 'x', 'y'), (1, 'x', 'y'), (2, NULL, 'z');
CREATE TABLE emptied (id INTEGER);
INSERT INTO emptied VALUES (1);

CREATE VIEW z_stock AS SELECT * FROM stock;
CREATE VIEW a_totals (store, total) AS SELECT store, sum(quantity) FROM z_stock GROUP BY 1;
ALTER TABLE stock ADD COLUMN counted_at TIMESTAMPTZ NOT NULL DEFAULT now(), ADD COLUMN remark TEXT;
ALTER TABLE "../Odd 'name'" ADD COLUMN added INTEGER DEFAULT 4;
CREATE INDEX stock_by_time ON stock (counted_at, store);
ALTER TABLE stock SET (retention_column = counted_at, retention_period = '1 year 2 days 3 hours');
INSERT INTO stores VALUES (1, 'north');
UPDATE stock SET quantity = quantity + 1, remark = 'even' WHERE item % 2 = 0;
DELETE FROM stock WHERE item % 5 = 0;
TRUNCATE emptied;
CREATE TABLE overwritten (id INTEGER PRIMARY KEY, version INTEGER);
INSERT INTO overwritten SELECT n, 1 FROM generate_series(1, 3000) AS n;
INSERT INTO overwritten SELECT n, 2 FROM generate_series(1, 3000) AS n;

CREATE USER till PASSWORD 'till-secret';
CREATE ROLE keeper SUPERUSER;
GRANT INSERT, DELETE ON stock TO till;
REVOKE DELETE ON stock FROM till;
GRANT SELECT ON stores, a_totals TO PUBLIC;

CREATE SCHEMA marts AUTHORIZATION till;
CREATE SCHEMA unused;
CREATE TABLE draft (gone INTEGER CHECK (gone > 0), id INTEGER PRIMARY KEY, name VARCHAR(3) CHECK (name <> ''));
INSERT INTO draft VALUES (1, 2, 'tea');
CREATE VIEW marts.names AS SELECT c FROM draft AS d (a, b, c);
ALTER TABLE draft DROP gone, ALTER name TYPE VARCHAR(9), ALTER name SET DEFAULT 'green tea';
ALTER TABLE draft RENAME name TO label;
ALTER TABLE draft SET SCHEMA marts;
ALTER TABLE marts.draft RENAME TO stores;
ALTER TABLE marts.stores OWNER TO till;
INSERT INTO marts.stores VALUES (3);
COMMENT ON COLUMN marts.stores.label IS 'On the shelf';
GRANT USAGE ON SCHEMA marts TO PUBLIC;
REVOKE TEMPORARY ON DATABASE rumordb FROM PUBLIC;
