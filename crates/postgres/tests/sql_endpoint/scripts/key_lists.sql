CREATE TABLE t (id int PRIMARY KEY, n int, s smallint NOT NULL, even int CHECK (even % 2 = 0)); INSERT INTO t VALUES (1, 10, -30000, 0), (2, NULL, 0, 0), (3, -10, 0, 0)
--> 3
UPDATE t SET n = n + 1 WHERE id IN (1, 1, 2, 99, NULL) RETURNING id, n
--> [1|11; 2|NULL]
UPDATE t SET n = n - 1 WHERE id IN (1.0, 2.5, 99999999999)
--> 1
UPDATE t SET n = n - x FROM (VALUES (1, 0.5), (2, 0.5), (3, 0.5)) v (k, x) WHERE id = k; SELECT n FROM t ORDER BY id
--> [10; NULL; -11]
UPDATE t SET n = n + 1 FROM (VALUES (1), (1), (NULL)) v (k) WHERE id = k RETURNING n, k
--> [11|1]
UPDATE t SET n = n + x FROM (VALUES (3, NULL::int)) v (k, x) WHERE id = k RETURNING n
--> [NULL]
UPDATE t SET s = s + x FROM (VALUES (1, 60000)) v (k, x) WHERE id = k RETURNING s
--> [30000]
UPDATE t SET s = s + x FROM (VALUES (1, 3000)) v (k, x) WHERE id = k
--> error 22003
UPDATE t SET s = s + x FROM (VALUES (1, NULL::int)) v (k, x) WHERE id = k
--> error 23502
UPDATE t SET s = NULL WHERE id IN (98, 99)
--> 0
UPDATE t SET even = even + x FROM (VALUES (1, 2)) v (k, x) WHERE id = k RETURNING even
--> [2]
UPDATE t SET even = even + x FROM (VALUES (1, 1)) v (k, x) WHERE id = k
--> error 23514
UPDATE t SET n = n + 1 FROM (VALUES (1, 1)) v (k, n) WHERE id = k
--> error 42702
UPDATE t SET n = s FROM (VALUES (1, 1)) v (k, s) WHERE id = k
--> error 42702
UPDATE t SET n = 0 FROM (VALUES (1)) v (id) WHERE t.id = id
--> error 42702
UPDATE t SET n = 0 FROM (VALUES ('1')) v (k) WHERE id = k
--> error 42883
UPDATE t SET n = 0 WHERE id IN (1, 'x')
--> error 22P02
UPDATE t SET s = 1 FROM (VALUES (0)) v (k) WHERE id = id + k
--> 3
UPDATE t SET s = 2 WHERE id IN (SELECT id)
--> 3
UPDATE t SET s = 3 WHERE id = 1 OR id > 2
--> 2
UPDATE t SET s = 4 WHERE id IN (1, 2) AND id IN (2, 3) OR id = 3 AND false
--> 1
UPDATE t SET s = 5 WHERE id IN (1, 2, 3) AND s = 3
--> 2
DELETE FROM t WHERE id = ANY ('{}') OR id = ANY (NULL::int[])
--> 0
DELETE FROM t USING (SELECT 1 WHERE false) v WHERE id = 1
--> 0
CREATE TABLE codes (code varchar(4) PRIMARY KEY); INSERT INTO codes VALUES ('a'), ('a '), ('b'), ('b ')
--> 4
DELETE FROM codes USING (VALUES ('a'::char(3))) v (k) WHERE code = k
--> 2
DELETE FROM codes WHERE code IN ('b', 'too long')
--> 1
