-- The operations, conflict rules and catalog entries that releases after 0.1 have added.
CREATE SCHEMA shop;
CREATE TABLE shop.orders (id INTEGER PRIMARY KEY, note TEXT, cents INTEGER, obsolete TEXT);
INSERT INTO shop.orders SELECT n, 'new', n, 'obsolete' FROM generate_series(1, 5) AS n;
SELECT * FROM shop.orders;
UPDATE shop.orders SET cents = cents + 1 WHERE id = 1;
UPDATE shop.orders SET cents = cents + 1 WHERE id = 1;
INSERT INTO shop.orders VALUES (2, 'inserted', 0) ON CONFLICT (id) DO UPDATE SET note = 'upserted';
UPDATE shop.orders SET id = 40 WHERE id = 4;
INSERT INTO shop.orders VALUES (3, 'erased with its conflict', 0);
DELETE FROM shop.orders WHERE id = 3;
VACUUM;
DELETE FROM shop.orders WHERE id = 5;
ALTER TABLE shop.orders DROP obsolete;
ALTER TABLE shop.orders RENAME note TO remark;
ALTER TABLE shop.orders RENAME TO purchases;
COMMENT ON TABLE shop.purchases IS 'renamed';
CREATE VIEW shop.revenue AS SELECT sum(cents) FROM shop.purchases;

CREATE TABLE shop.staging (id INTEGER PRIMARY KEY, note TEXT);
INSERT INTO shop.staging VALUES (1, 'archived'), (1, 'truncated');
CALL rumordb.wait_until_visible();
TRUNCATE shop.staging;
INSERT INTO shop.staging VALUES (2, 'kept');
