-- One query per line. Rows are compared in order if the line ends with an ORDER BY clause.
SELECT 1 + 1
SELECT * FROM (VALUES (1, 'a'), (2, 'b')) v (x, y)
SELECT * FROM sales
SELECT * FROM stores
SELECT * FROM empty
SELECT tag, amount FROM sales WHERE id = 17
SELECT tag FROM sales WHERE id IN (1, 2, 500) AND amount > 1
SELECT tag FROM sales WHERE id = 1 AND id = 2
SELECT count(*) FROM lines WHERE k = 3
SELECT count(*), sum(amount), min(tag), max(k), avg(quantity) FROM sales
SELECT count(*), sum(amount), min(tag) FROM empty
SELECT count(*), sum(amount) FROM stores
SELECT tag, count(*), sum(amount), avg(amount) FROM sales GROUP BY 1
SELECT tag, count(*) FROM empty GROUP BY 1
SELECT k, count(*), sum(quantity * amount), count(*) FILTER (WHERE quantity > 2) FROM sales GROUP BY 1
SELECT k % 5, tag, max(amount) FROM sales GROUP BY 1, 2 HAVING count(*) > 3
SELECT id, sum(amount) FROM sales GROUP BY 1
SELECT amount, count(*) FROM sales GROUP BY 1
SELECT k, tag, count(*) FROM lines GROUP BY 1, 2
SELECT row_count, count(*) FROM (SELECT k, count(*) AS row_count FROM sales GROUP BY 1) c GROUP BY 1
SELECT DISTINCT tag, quantity FROM sales
SELECT DISTINCT ON (k) k, id FROM sales ORDER BY k, amount, id
SELECT tag, count(DISTINCT k) FROM sales GROUP BY 1
SELECT count(DISTINCT k), count(DISTINCT tag), sum(DISTINCT quantity), sum(amount), count(*) FROM sales
SELECT count(DISTINCT k), count(DISTINCT tag), count(*), max(amount) FROM empty
SELECT tag, count(DISTINCT k), count(DISTINCT quantity) FILTER (WHERE amount > 50), count(k) FROM sales GROUP BY 1
SELECT k, count(DISTINCT k), count(DISTINCT tag), min(amount) FROM sales GROUP BY 1
SELECT tag, string_agg(id::text, ',' ORDER BY amount, id) FROM returns GROUP BY 1
SELECT string_agg(id::text, ',' ORDER BY id DESC) FROM items
SELECT tag, percentile_cont(0.5) WITHIN GROUP (ORDER BY quantity) FROM sales GROUP BY 1
SELECT tag, quantity, sum(amount), grouping(tag, quantity) FROM sales GROUP BY ROLLUP (tag, quantity)
SELECT tag, k, count(*) FROM sales GROUP BY CUBE (tag, k)
SELECT k, tag, count(*) FROM lines GROUP BY GROUPING SETS ((k), (tag), (k, tag))
SELECT tag, count(*) FROM empty GROUP BY ROLLUP (tag)
SELECT id, amount FROM sales ORDER BY amount DESC, id
SELECT id, k FROM sales ORDER BY k NULLS FIRST, id LIMIT 120 OFFSET 30
SELECT tag FROM stores ORDER BY amount, id LIMIT 3
SELECT k, sum(amount) FROM sales GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5
SELECT count(*) FROM (SELECT id FROM sales LIMIT 37 OFFSET 5) s
SELECT count(*) FROM (SELECT id FROM stores LIMIT 7) s, items
SELECT s.id, i.tag FROM (SELECT * FROM sales ORDER BY amount, id LIMIT 40) s JOIN items i ON i.id = s.k
SELECT id, row_number() OVER (PARTITION BY k ORDER BY id), sum(amount) OVER (PARTITION BY tag) FROM sales
SELECT id, rank() OVER (ORDER BY quantity), count(*) OVER () FROM returns
SELECT id, lag(amount) OVER (PARTITION BY k, tag ORDER BY id), max(id) OVER (PARTITION BY k ORDER BY tag, id) FROM lines
SELECT k, sum(sum(amount)) OVER (PARTITION BY k % 3 ORDER BY k) FROM sales GROUP BY 1
SELECT k FROM sales UNION ALL SELECT k FROM stores UNION ALL SELECT 5 UNION ALL SELECT count(*) FROM items
SELECT k, tag FROM sales UNION SELECT k, tag FROM returns
SELECT id FROM sales WHERE id = 3 UNION ALL SELECT id FROM items WHERE id = 90
SELECT k FROM stores UNION ALL SELECT id FROM stores
SELECT k FROM sales INTERSECT SELECT k FROM returns
SELECT k, tag FROM returns EXCEPT SELECT k, tag FROM sales
SELECT u.k, count(*) FROM (SELECT k FROM sales UNION ALL SELECT id FROM items) u JOIN items i ON i.id = u.k GROUP BY 1
SELECT n, count(s.id) FROM generate_series(1, 30) g (n) LEFT JOIN sales s ON s.k = n GROUP BY 1
SELECT s.id, v.y FROM sales s JOIN (VALUES (7, 'a'), (8, 'b')) v (x, y) ON s.k = v.x
SELECT id FROM sales WHERE amount > (SELECT avg(amount) FROM returns WHERE k > (SELECT min(k) FROM items))
SELECT id, (SELECT max(id) FROM empty), (SELECT tag FROM items WHERE id = 3) FROM stores
SELECT (SELECT id FROM sales) FROM stores
SELECT i.id, (SELECT count(*) FROM sales s WHERE s.k = i.id) FROM items i
SELECT id FROM sales s WHERE amount > (SELECT avg(amount) FROM returns r WHERE r.k = s.k)
SELECT id FROM items WHERE id NOT IN (SELECT k FROM sales)
SELECT id FROM sales WHERE k NOT IN (SELECT k FROM returns WHERE k > 20)
SELECT id FROM sales WHERE k NOT IN (SELECT k FROM empty)
SELECT id FROM stores WHERE k NOT IN (SELECT id FROM items WHERE amount > 50)
SELECT id FROM sales s WHERE quantity NOT IN (SELECT quantity FROM returns r WHERE r.k = s.k)
SELECT id FROM sales WHERE (k, tag) NOT IN (SELECT k, tag FROM returns WHERE quantity = 1 AND k > 0)
SELECT id FROM sales WHERE k NOT IN (SELECT k FROM returns WHERE k > 20) OR quantity = 1
SELECT id, k IN (SELECT k FROM returns WHERE quantity = 2) FROM items
SELECT id FROM sales s WHERE quantity = 1 OR EXISTS (SELECT 1 FROM returns r WHERE r.k = s.k AND r.amount > s.amount)
SELECT id FROM items i WHERE tag = 'tag-1' OR NOT EXISTS (SELECT 1 FROM sales s WHERE s.k = i.id)
SELECT count(*), sum(i.amount - t.amount) FROM items i CROSS JOIN stores t
SELECT count(*), sum(i.amount - r.amount) FROM items i CROSS JOIN returns r
SELECT s.id, r.id FROM sales s JOIN returns r ON s.k IS NOT DISTINCT FROM r.k AND s.quantity = 1
SELECT s.id, i.id FROM sales s JOIN items i ON s.k + 1 = i.id * 2
SELECT s.id, r.id FROM sales s JOIN returns r ON s.amount = r.k
SELECT s.id, i.id FROM sales s FULL JOIN items i ON s.k = i.id WHERE s.id IS NULL OR i.id IS NULL
SELECT i.id, count(*) FROM sales s LEFT JOIN items i ON s.k = i.id GROUP BY 1
SELECT s.k, count(*) FROM sales s JOIN returns r ON s.k = r.k GROUP BY 1
SELECT s.k, count(*) FROM items i LEFT JOIN sales s ON s.k = i.id GROUP BY 1
SELECT i.id, count(s.id), count(*), sum(s.amount), max(s.tag) FROM items i LEFT JOIN sales s ON s.k = i.id GROUP BY 1
SELECT s.k, i.tag, sum(s.quantity * i.amount) FROM sales s JOIN items i ON i.id = s.k GROUP BY 1, 2 ORDER BY 3 DESC, 1 LIMIT 10
SELECT i.tag, sum(s.amount * i.amount - s.amount), sum(s.quantity * i.amount - s.amount), count(i.quantity), sum(i.quantity) FROM sales s JOIN items i ON i.id = s.k GROUP BY 1
SELECT count(*), count(s.quantity), min(r.tag), sum(s.quantity * r.quantity), avg(s.amount) FROM sales s JOIN returns r ON r.k = s.k
SELECT count(*), sum(s.amount) FROM sales s JOIN items i ON i.id = s.k AND i.amount < 0
SELECT t.tag, i.tag, sum(s.quantity * i.amount) FROM sales s JOIN items i ON i.id = s.k JOIN stores t ON t.id = s.quantity GROUP BY 1, 2
SELECT l.id, s.id, r.id FROM stores t, returns r, sales s, items i, lines l WHERE s.k = i.id AND l.k = i.id AND r.id = l.id AND t.id = r.quantity AND t.amount < i.amount AND s.quantity = 2
SELECT a.id, b.id, i.tag FROM lines a JOIN lines b ON a.k = b.k AND a.id < b.id JOIN items i ON i.id = b.k
SELECT s.id, i.tag FROM sales s JOIN items i ON i.id = s.k WHERE i.id = 7
SELECT s.id, i.tag FROM sales s LEFT JOIN items i ON i.id = s.id + 1 WHERE s.id = 7
SELECT s.id FROM sales s JOIN items i ON i.id = s.k WHERE i.id IN (SELECT k FROM returns GROUP BY 1 HAVING count(*) > 3)
SELECT t.tag, count(*), count(r.id) FROM sales s JOIN stores t ON t.id = s.quantity LEFT JOIN sales r ON r.k = s.k AND r.tag = s.tag AND r.amount > s.amount GROUP BY 1
WITH c AS MATERIALIZED (SELECT k, count(*) AS n FROM sales GROUP BY 1) SELECT a.k, b.n FROM c a JOIN c b ON a.k = b.k + 1 WHERE a.n < (SELECT max(n) FROM c)
SELECT count(DISTINCT n) FROM (SELECT now() AS n, id FROM sales) s
SELECT count(DISTINCT n) FROM (SELECT random() AS n, id FROM stores) t JOIN sales s ON s.quantity = t.id
SELECT 1 / (k - 7) FROM sales
SELECT id FROM sales ORDER BY id LIMIT 0
SELECT id FROM returns ORDER BY id LIMIT 9000000000000000000 OFFSET 290
SELECT count(*) FROM (SELECT id FROM returns OFFSET 290) r
SELECT k, quantity FROM sales EXCEPT ALL SELECT k, quantity FROM returns
SELECT k FROM sales INTERSECT ALL SELECT k FROM lines
SELECT id, (SELECT r.id FROM returns r WHERE r.k = i.id ORDER BY amount, id LIMIT 1) FROM items i
SELECT id FROM items i WHERE amount > ALL (SELECT amount FROM returns r WHERE r.k < i.k AND r.quantity = 1 AND r.tag = 'tag-1')
SELECT id FROM stores t WHERE EXISTS (SELECT 1 FROM sales WHERE amount > 99) AND NOT EXISTS (SELECT 1 FROM empty)
SELECT tag, bool_or(k > 140), round(stddev(quantity)::numeric, 6), round(sum(amount::float8)::numeric, 2) FROM sales GROUP BY 1
SELECT amount::float8 * 0 * (quantity - 3), k > 5, count(*) FROM sales GROUP BY 1, 2
SELECT DATE '2026-01-01' + quantity, count(*), sum(amount) / count(k) FROM sales GROUP BY 1
SELECT s.id, c.n FROM sales s JOIN (SELECT amount / 3 AS third, count(*) AS n FROM returns GROUP BY 1) c ON s.amount / 3 = c.third
SELECT s.k, i.id, r.k FROM sales s FULL JOIN items i ON s.k = i.id FULL JOIN lines r ON r.k = i.id
SELECT i.id, c.n FROM items i LEFT JOIN (SELECT k, count(*) AS n FROM lines WHERE k IN (3, 4) GROUP BY 1) c ON c.k = i.id
SELECT c.n, i.id FROM (SELECT count(*) AS n FROM lines WHERE k = 3) c LEFT JOIN items i ON i.id = c.n
/* DataFusion */ SELECT id, unnest(ARRAY[k, id]) FROM items
/* DataFusion */ SELECT tag, array_agg(id ORDER BY amount DESC, id), first_value(id ORDER BY amount, id), count(DISTINCT k), median(k) FROM returns GROUP BY 1
WITH c AS MATERIALIZED (SELECT k, count(*) AS n FROM sales GROUP BY 1) SELECT a.k, b.n FROM c a JOIN c b ON a.k = b.k WHERE a.n < (SELECT max(n) FROM c)
/* DataFusion */ WITH RECURSIVE r (id, depth) AS (SELECT k, 0 FROM items WHERE id < 5 UNION ALL SELECT i.k, depth + 1 FROM r JOIN items i ON i.id = r.id WHERE depth < 4) SELECT r.*, s.tag FROM r LEFT JOIN sales s ON s.id = r.id
SELECT s.id, i.id, l.id FROM sales s, items i, lines l WHERE s.k = i.id AND l.k = i.id AND EXISTS (SELECT 1 FROM stores t WHERE t.k = i.id AND t.amount < i.amount)
SELECT s.id, i.tag FROM sales s JOIN items i ON s.k = i.id WHERE s.k IN (SELECT k FROM stores WHERE quantity < 3)
SELECT id, (SELECT count(*) FROM sales s WHERE s.k = i.k) FROM items i WHERE id < 9
SELECT s.id FROM sales s JOIN items i ON i.id = s.k WHERE i.tag = 'tag-2' AND s.amount < (SELECT avg(amount) FROM sales t WHERE t.k = i.id)
SELECT i.id, c.n FROM (SELECT id FROM items WHERE id < 9) i FULL JOIN (SELECT k, count(*) AS n FROM sales GROUP BY 1) c ON c.k = i.id
SELECT r.id, c.n FROM sales r LEFT JOIN items i ON i.id = r.k AND i.id < 9 JOIN (SELECT k, count(*) AS n FROM sales GROUP BY 1) c ON c.k = r.k
SELECT tag, quantity, count(DISTINCT id), sum(amount), count(DISTINCT k) FROM sales GROUP BY 1, 2 HAVING tag IS NULL OR quantity IS NULL
SELECT t.tag, count(DISTINCT s.k), count(*) FROM sales s JOIN stores t ON t.id = s.quantity GROUP BY 1
SELECT a.tag, a.n, b.m FROM (SELECT tag, count(DISTINCT id) AS n, count(*) FROM sales GROUP BY 1) a JOIN (SELECT tag, count(DISTINCT id), max(k) AS m FROM returns GROUP BY 1) b ON a.tag = b.tag
SELECT t.tag, count(*), count(s.k), sum(t.amount), sum(s.amount * t.amount), count(t.k) FROM stores t LEFT JOIN sales s ON s.quantity = t.id GROUP BY 1
SELECT s.tag, count(*), sum(i.amount - s.amount), sum(s.amount), min(i.k) FROM sales s LEFT JOIN items i ON s.quantity = i.k GROUP BY 1
SELECT i.tag, count(*), sum(i.amount - s.amount * i.quantity), sum(i.amount - s.amount) FROM sales s JOIN items i ON s.quantity = i.k GROUP BY 1
SELECT s.k, count(*) FROM sales s FULL JOIN lines l ON s.amount::int = l.k AND s.k = l.k GROUP BY 1
SELECT s.quantity, i.tag, sum(s.amount * i.amount), count(*), count(s.k), max(i.k) FROM sales s JOIN items i ON i.id = s.quantity GROUP BY 1, 2
SELECT i.id, i.tag, sum(s.amount - i.amount), count(*), count(s.tag) FROM items i LEFT JOIN (SELECT k % 5 AS k, amount, tag FROM sales) s ON i.id = s.k GROUP BY 1, 2
SELECT s.k, sum(s.amount * i.amount), count(*) FROM items i LEFT JOIN (SELECT k % 5 AS k, amount FROM sales) s ON i.id = s.k GROUP BY 1
SELECT i.id, sum(s.amount), count(*) FROM (SELECT k % 5 - 3 AS k, amount FROM sales) s LEFT JOIN items i ON i.id = s.k GROUP BY 1
SELECT s.k, i.tag, sum(s.amount * i.amount), count(i.id) FROM (SELECT k % 5 - 3 AS k, amount FROM sales) s LEFT JOIN items i ON i.id = s.k GROUP BY 1, 2
SELECT i.tag, s.quantity % 2, grouping(i.tag), count(*), min(s.amount) FROM sales s JOIN items i ON i.id = s.k GROUP BY CUBE (i.tag, s.quantity % 2)
SELECT tag, count(*), sum(amount) FROM sales WHERE quantity > 99 GROUP BY GROUPING SETS ((tag), (), ())
-- Groups that a scalar subquery summarizes
WITH g AS (SELECT k, sum(amount) AS total FROM sales GROUP BY k) SELECT i.id, total FROM items i JOIN g ON g.k = i.id WHERE total > (SELECT avg(total) FROM g)
WITH g AS (SELECT tag, k, count(*) AS n FROM sales GROUP BY ROLLUP (tag, k)) SELECT a.tag, b.k, a.n - (SELECT min(n) FROM g) FROM g a JOIN g b ON a.n = b.n AND a.k = b.k WHERE a.n < (SELECT max(n) FROM g)
WITH g AS (SELECT k, count(*) AS n FROM empty GROUP BY k) SELECT k FROM g WHERE n = (SELECT max(n) FROM g)
-- A small join below a left join of large tables
SELECT t.tag, count(*), count(r.id) FROM sales s JOIN stores t ON t.id = s.id % 20 LEFT JOIN sales r ON r.id = s.k AND r.amount > s.amount GROUP BY 1
SELECT s.id, t.tag, r.id FROM stores t JOIN sales s ON t.id = s.quantity LEFT JOIN sales r ON r.id = s.k AND r.amount > s.amount
SELECT s.id, t.tag, r.id FROM stores t JOIN sales s ON t.id = s.quantity LEFT JOIN sales r ON r.id = s.k AND r.amount > t.amount
-- Self-joins that share one exchange
SELECT a.id, count(b.id), sum(b.amount) FROM sales a LEFT JOIN sales b ON a.k = b.k AND b.id > a.id GROUP BY 1
SELECT a.k, a.quantity, count(*), count(b.id) FROM sales b RIGHT JOIN sales a ON a.k = b.k AND a.quantity = b.quantity GROUP BY 1, 2
SELECT a.amount, count(*), max(b.id) FROM sales a LEFT JOIN sales b ON a.amount = b.amount GROUP BY 1
SELECT a.k, count(*), sum(b.id) FROM sales a JOIN sales b ON a.k = b.k WHERE a.id > 9 AND b.id > 9 GROUP BY 1
SELECT count(*), count(a.id), count(b.id) FROM sales a FULL JOIN sales b ON a.k = b.k AND a.id < b.id
SELECT id FROM sales a WHERE EXISTS (SELECT 1 FROM sales b WHERE a.k = b.k AND b.amount > a.amount)
SELECT id FROM sales a WHERE NOT EXISTS (SELECT 1 FROM sales b WHERE a.k = b.k AND b.amount > a.amount)
SELECT x.id, x.n FROM (SELECT a.id, count(b.id) AS n FROM sales a LEFT JOIN sales b ON a.k = b.k AND b.id > a.id GROUP BY 1) x JOIN returns r ON r.k = x.id WHERE r.id < 9
-- Windows without PARTITION BY, which are split into ranges
SELECT id, count(*) OVER (ORDER BY id RANGE BETWEEN 3 PRECEDING AND 2 FOLLOWING) FROM sales
SELECT id, sum(id) OVER (ORDER BY k DESC RANGE 9223372036854775807 PRECEDING) FROM sales
SELECT id, sum(id) OVER (ORDER BY amount RANGE BETWEEN 0.5 PRECEDING AND 0.25 FOLLOWING) FROM sales
SELECT id, lag(k, 2, id) OVER (ORDER BY id), max(k) OVER (ORDER BY id GROUPS BETWEEN 2 FOLLOWING AND 3 FOLLOWING) FROM sales
SELECT id, sum(amount) OVER (ORDER BY id ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING EXCLUDE CURRENT ROW) FROM sales
SELECT id, max(ARRAY[quantity, k]) OVER (ORDER BY id) FROM sales
SELECT tag, percentile_cont(0.3) WITHIN GROUP (ORDER BY amount), percentile_disc(0.9) WITHIN GROUP (ORDER BY amount DESC), count(k), max(id) FROM sales GROUP BY 1
SELECT percentile_cont(ARRAY[0, 0.5, NULL, 1]) WITHIN GROUP (ORDER BY k - 70), mode() WITHIN GROUP (ORDER BY quantity), count(DISTINCT tag) FROM sales
SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY amount), count(*) FROM sales WHERE id + k < -5
SELECT quantity, percentile_cont(0.5) WITHIN GROUP (ORDER BY amount::float8 - 3) FILTER (WHERE quantity > 2), bool_or(k = 7) FROM sales GROUP BY 1 HAVING mode() WITHIN GROUP (ORDER BY tag) > ''
SELECT percentile_disc(0.25) WITHIN GROUP (ORDER BY total), percentile_disc(0.5) WITHIN GROUP (ORDER BY n) FROM (SELECT sum(amount) AS total, count(*) AS n FROM sales GROUP BY k) g
WITH g AS (SELECT k, tag, sum(amount) AS total, count(*) AS n FROM sales GROUP BY 1, 2) SELECT a.k, a.tag, a.total, a.n, b.n FROM g a JOIN g b ON a.k = b.k AND a.tag < b.tag
WITH g AS (SELECT k, count(*) AS n FROM sales GROUP BY 1) SELECT k, n FROM g WHERE NOT EXISTS (SELECT FROM g h WHERE h.k = g.n) UNION ALL SELECT n, k FROM g
SELECT k, sum(amount) FROM sales GROUP BY k HAVING sum(amount) > (SELECT avg(total) FROM (SELECT sum(amount) AS total FROM sales GROUP BY k) g)
SELECT a.n, b.n FROM (SELECT k, count(tag) AS n FROM sales GROUP BY k) a JOIN (SELECT k, count(quantity) AS n FROM sales GROUP BY k) b USING (k)
SELECT k, tag, ntile(4) OVER (ORDER BY sum(amount), k, tag), sum(count(*)) OVER (ORDER BY count(*) DESC, k NULLS FIRST, tag) FROM sales GROUP BY 1, 2
SELECT i.tag, count(s.id), count(DISTINCT s.tag), sum(s.quantity * i.amount - s.amount) FROM items i LEFT JOIN sales s ON s.k = i.id AND i.quantity > 4 GROUP BY 1
SELECT i.tag, count(*), sum(s.amount * i.quantity - s.amount), sum(s.amount - s.quantity * i.amount) FROM items i LEFT JOIN sales s ON s.k = i.id GROUP BY 1
SELECT s.id, r.id, i.tag FROM sales s LEFT JOIN returns r ON r.id = s.id JOIN items i ON i.id = s.k AND i.quantity = 1
SELECT s.id, r.id, i.tag FROM sales s LEFT JOIN returns r ON r.id = s.id JOIN items i ON i.id = r.k
SELECT s.id, i.tag FROM sales s LEFT JOIN returns r ON r.k = s.k JOIN items i ON i.id = s.k WHERE r.k IS NULL
SELECT * FROM (SELECT id, row_number() OVER (PARTITION BY k ORDER BY amount DESC, id) AS n FROM sales) r WHERE n = 2
SELECT * FROM (SELECT id, rank() OVER w AS n, dense_rank() OVER w AS m FROM sales WINDOW w AS (PARTITION BY tag ORDER BY k DESC)) r WHERE m < 4
SELECT * FROM (SELECT id, rank() OVER (ORDER BY repeat('x', 40) || k) AS n FROM sales) r WHERE n <= 5
SELECT id, rank() OVER (ORDER BY k) FROM sales ORDER BY 2, 1 LIMIT 7
SELECT id, k, dense_rank() OVER (ORDER BY k DESC NULLS LAST) FROM sales ORDER BY k DESC NULLS LAST, id LIMIT 20
SELECT k, count(DISTINCT tag), count(DISTINCT quantity) FILTER (WHERE id > 9), sum(amount), bool_and(id > 50) FROM sales GROUP BY 1
SELECT k, count(*), max(tag) FROM sales GROUP BY k ORDER BY 2 DESC, 1 LIMIT 2
SELECT k, sum(amount - 20), count(*) FROM sales GROUP BY k HAVING k <> 7 OR count(*) < 9 ORDER BY 2 DESC, 1 LIMIT 1
SELECT k, sum(quantity) FROM sales GROUP BY k ORDER BY 2 DESC NULLS LAST, 1 LIMIT 8
SELECT k, sum(quantity) FROM sales GROUP BY k ORDER BY 2 DESC, 1 LIMIT 2
SELECT s.k, i.tag, sum(s.amount * i.amount) FROM sales s JOIN items i ON i.id = s.k GROUP BY 1, 2 ORDER BY 3 DESC, 1 LIMIT 1
SELECT id FROM returns WHERE id < 9 AND k IN (SELECT a.k FROM sales a JOIN sales b ON a.k = b.k AND a.tag <> b.tag)
-- Windows over no rows, and the highest counts of an outer join.
SELECT DISTINCT count(*) OVER (), sum(amount) OVER () FROM sales WHERE quantity + id < -5
SELECT i.id / 3, count(s.id) FROM items i LEFT JOIN sales s ON s.k = i.id GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 2
-- Distinct counts by a key with a heavy hitter, and the highest of them.
SELECT k, count(DISTINCT id / 2), count(DISTINCT quantity), sum(amount) FROM sales GROUP BY 1
SELECT k, count(DISTINCT id / 2), count(DISTINCT quantity), sum(amount) FROM sales GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 2
-- Large grouping sets, large subqueries of NOT IN, and windows with large partitions.
SELECT tag, k, id / 2, grouping(tag, k), count(*), sum(amount), min(tag) FROM sales GROUP BY ROLLUP (1, 2, 3)
SELECT tag, quantity, count(DISTINCT id / 2), sum(amount) FROM sales GROUP BY CUBE (1, 2)
SELECT id FROM returns WHERE k NOT IN (SELECT k FROM sales)
SELECT id FROM returns WHERE k NOT IN (SELECT id * 2 FROM sales)
SELECT id FROM returns WHERE k NOT IN (SELECT k FROM sales WHERE id + quantity < -5)
SELECT id, rank() OVER w, sum(amount) OVER w, cume_dist() OVER w FROM sales WINDOW w AS (PARTITION BY k ORDER BY quantity)
SELECT id, lag(amount, 2) OVER w, ntile(3) OVER w FROM sales WINDOW w AS (PARTITION BY k IS NULL ORDER BY amount, id)
SELECT id, sum(amount) OVER (PARTITION BY k), count(*) OVER (PARTITION BY k IS NULL) FROM sales
