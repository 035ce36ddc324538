-- Runs on PostgreSQL, and uses the tables of dumped_objects.sql on the server that the variables name.
CREATE EXTENSION postgres_fdw;
CREATE SERVER remote FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host :'host', port :'port', dbname 'rumordb');
CREATE USER MAPPING FOR CURRENT_USER SERVER remote OPTIONS (user 'rumordb', password :'password');
IMPORT FOREIGN SCHEMA public FROM SERVER remote INTO public;
IMPORT FOREIGN SCHEMA shop FROM SERVER remote INTO public;
INSERT INTO items VALUES (3, 'rye', 1), (4, 'oat', 1);
UPDATE items SET price = price + 1 WHERE id = 1;
DELETE FROM items WHERE label = 'oat';
SELECT id, count(item_id) FROM items LEFT JOIN sales ON id = item_id AND sold_at > '2026-01-01' GROUP BY 1 ORDER BY 1;
SELECT count(*) FROM sales WHERE random() < 2;
TABLE revenue;
