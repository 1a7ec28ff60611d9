-- Queries that sql_in_batches.py does not draw, one a line: groups and limits inside subqueries, windows and sets.
SELECT _id, (SELECT sum(p.amount) FROM claim_payments l JOIN payment p ON p._id = l.value WHERE l._id = c._id) FROM claim c ORDER BY 1
SELECT _id, (SELECT count(*) FROM claim_tags g WHERE g._id = c._id HAVING count(*) > c.rate) FROM claim c ORDER BY 1
SELECT _id, (SELECT max(g.value || c.status) FROM claim_tags g WHERE g._id = c._id) FROM claim c ORDER BY 1
SELECT _id, (SELECT count(*) + c.rate FROM claim_tags g WHERE g._id = c._id GROUP BY c.status) FROM claim c ORDER BY 1
SELECT _id, (SELECT value FROM claim_tags g WHERE g._id = c._id ORDER BY value DESC LIMIT 1 OFFSET 1) FROM claim c ORDER BY 1
SELECT _id, (SELECT DISTINCT length(value) FROM claim_tags g WHERE g._id = c._id) FROM claim c ORDER BY 1
SELECT count(*) FROM claim c WHERE EXISTS (SELECT count(*) FROM claim_tags g WHERE g._id = c._id)
SELECT count(*) FROM claim c WHERE EXISTS (SELECT 1 FROM claim_tags g WHERE g._id = c._id OFFSET 1)
SELECT count(*) FROM claim c WHERE EXISTS (SELECT DISTINCT length(value) FROM claim_tags g WHERE g._id = c._id OFFSET 1)
SELECT count(*) FROM claim c WHERE NOT EXISTS (SELECT 1 FROM claim_tags g WHERE g._id = c._id HAVING count(*) = 0)
SELECT count(*) FROM claim c WHERE 2 IN (SELECT count(*) FROM claim_tags g WHERE g._id = c._id GROUP BY g._id)
SELECT count(*) FROM claim WHERE reserve NOT IN (SELECT max(amount) FROM payment GROUP BY kind)
SELECT count(*) FROM claim WHERE reserve > ALL (SELECT amount FROM payment WHERE amount < 5000 ORDER BY 1 DESC LIMIT 5 OFFSET 4000)
SELECT count(*) FROM claim WHERE score > (SELECT avg(score) FROM claim WHERE score BETWEEN 0 AND 999)
SELECT status, (SELECT count(*) FROM claim d WHERE d.status = c.status) - count(*) FROM claim c GROUP BY status ORDER BY 1
SELECT status, count(*) FROM claim c GROUP BY status HAVING count(*) >= (SELECT max(n) FROM (SELECT count(*) n FROM claim WHERE status IS NOT NULL GROUP BY status) q) ORDER BY 1
SELECT status, region, sum(reserve), sum(sum(reserve)) OVER (PARTITION BY status ORDER BY region), rank() OVER (ORDER BY count(*) DESC) FROM claim GROUP BY 1, 2 ORDER BY 1, 2
SELECT _id, sum(reserve) OVER (ORDER BY _id), count(*) OVER () FROM claim ORDER BY 1 DESC LIMIT 3
SELECT count(*) OVER () FROM claim LIMIT 1
SELECT DISTINCT count(*) OVER (PARTITION BY status) FROM claim ORDER BY 1
SELECT DISTINCT ON (status) status, _id, reserve FROM claim ORDER BY status DESC, reserve DESC NULLS LAST, _id LIMIT 4 OFFSET 1
SELECT DISTINCT ON (region) region, status, count(*) FROM claim GROUP BY 1, 2 ORDER BY region, count(*) DESC, status
SELECT number FROM claim ORDER BY md5('audit' || number), _id LIMIT 25
SELECT _id FROM claim ORDER BY reserve DESC NULLS LAST, opened NULLS FIRST, -_id OFFSET 2000 FETCH FIRST 9 ROWS ONLY
SELECT _id FROM claim ORDER BY seen - timestamptz '2024-03-04 00:00:00+00', _id LIMIT 5 OFFSET 1500
SELECT count(*) FROM (SELECT 1 FROM claim ORDER BY reserve LIMIT 9223372036854775807 OFFSET 7) q
SELECT count(*) FROM (SELECT 1 FROM claim LIMIT NULL OFFSET 9223372036854775807) q
SELECT count(*), sum(1), sum(1.0), sum(1.00), avg(1), count(NULL), count(DISTINCT 1), max('a') FROM claim
SELECT count(*), sum(reserve), avg(score), bool_and(urgent), string_agg(status, ',' ORDER BY status) FROM claim WHERE false
SELECT 1, count(*) FROM claim WHERE score = -77 GROUP BY 1
SELECT 1 FROM claim HAVING 1 = 1
SELECT 1 FROM claim WHERE false HAVING 1 = 1
SELECT 1 FROM claim ORDER BY count(*)
SELECT count(*) FROM claim HAVING false
SELECT count(*) FROM claim GROUP BY status, status, (status) ORDER BY 1
SELECT status, count(*) FROM claim GROUP BY 1 HAVING status IN ('open', 'é') OR status IS NULL ORDER BY 1
SELECT count(*) FROM claim GROUP BY reserve HAVING reserve = 1.500
SELECT count(*) FROM claim GROUP BY rate * 0 ORDER BY 1
SELECT count(DISTINCT rate * 0), count(DISTINCT reserve), count(DISTINCT reserve::text), count(DISTINCT rate::real) FROM claim
SELECT sum(score), avg(score), sum(score::numeric * reserve), stddev(reserve), var_pop(score), avg(rate), sum(rate::real) FROM claim
SELECT region, md5(string_agg(number, '' ORDER BY reserve DESC, _id)), string_agg(DISTINCT status, '|' ORDER BY status DESC) FROM claim GROUP BY 1 ORDER BY 1
SELECT sum(CASE WHEN urgent THEN 1.0 END), sum(CASE WHEN urgent THEN 1.00 END), sum(reserve) FILTER (WHERE urgent), sum(reserve) FILTER (WHERE NOT urgent) FROM claim
SELECT sum(1 / rate) FILTER (WHERE rate IN (0.5, 2)), count(100 / score) FILTER (WHERE score <> 0) FROM claim
WITH s AS (SELECT status, count(*) n FROM claim GROUP BY 1) SELECT a.status, b.status, a.n - b.n FROM s a JOIN s b ON a.n < b.n ORDER BY 1, 2
WITH s AS (SELECT _id, reserve FROM claim ORDER BY reserve DESC NULLS LAST, _id LIMIT 50) SELECT a._id, (SELECT count(*) FROM s b WHERE b._id < a._id) FROM s a ORDER BY 1
SELECT c.region, sum(n) FROM claim c LEFT JOIN (SELECT _id, count(*) n FROM claim_tags GROUP BY 1) g USING (_id) GROUP BY 1 ORDER BY 1
SELECT c.region, count(*), count(c._id) FROM claim c RIGHT JOIN (SELECT DISTINCT _id FROM claim_payments ORDER BY 1 LIMIT 3000) g ON g._id = c._id AND urgent GROUP BY 1 ORDER BY 1
SELECT count(*) FROM (SELECT _id, status FROM claim ORDER BY _id LIMIT 2000) q WHERE status = 'open'
SELECT count(*) FROM (SELECT status, count(*) n FROM claim GROUP BY 1) q WHERE status = 'open' AND n > 1
(SELECT _id FROM claim ORDER BY 1 LIMIT 3) UNION ALL (SELECT _id FROM payment ORDER BY 1 DESC LIMIT 3) ORDER BY 1 DESC LIMIT 4 OFFSET 1
SELECT count(*) FROM (SELECT reserve FROM claim UNION SELECT amount FROM payment UNION SELECT score FROM claim) q
SELECT count(*) FROM (SELECT reserve FROM claim EXCEPT SELECT amount FROM payment INTERSECT SELECT score FROM claim) q
SELECT count(*) FROM (SELECT DISTINCT score FROM claim UNION ALL SELECT rate FROM claim) q
SELECT count(*) FROM (SELECT DISTINCT reserve * 1e-20 + 1 FROM claim UNION ALL SELECT 1::real) q
SELECT count(*) FROM (SELECT DISTINCT score - 1 FROM claim WHERE score > 999 OR score < 0 UNION ALL SELECT DISTINCT _id + 9007199254740992000 FROM claim UNION ALL SELECT 1::real) q
SELECT count(*) FROM (SELECT DISTINCT _id + 9007199254740992000 FROM claim UNION ALL SELECT 1::real) q
SELECT x FROM ((SELECT _id + 9007199254740992000 x FROM payment ORDER BY 1 DESC LIMIT 1) UNION ALL SELECT 1::real) q ORDER BY 1
SELECT count(*) FROM claim WHERE 1::real IN (SELECT DISTINCT 1 + _id * 1e-30 FROM payment ORDER BY 1 LIMIT 1 OFFSET 1)
SELECT count(*) FROM claim c JOIN claim d ON d.secret = c.secret AND d._id <> c._id WHERE c.score = 7
SELECT count(*), count(secret), count(DISTINCT secret), min(secret) FROM claim WHERE number IN ('C-1', 'C-2', 'C-300', 'C-1004', 'C-2005') OR status = ''
SELECT status, count(*) FROM claim WHERE status IN ('open', 'Open', '😀') GROUP BY 1 ORDER BY 1
SELECT n, count(c._id) FROM generate_series(-5, 5) n LEFT JOIN claim c ON c.score = n GROUP BY n ORDER BY n DESC
