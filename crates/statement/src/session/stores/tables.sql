CREATE SCHEMA rumordb_stores;
GRANT USAGE ON SCHEMA rumordb_stores TO PUBLIC;

-- `tables` is a JSON array of the names, ids and filters.
CREATE TABLE rumordb_stores.publications (
    name   text PRIMARY KEY,
    tables text NOT NULL
) DISTRIBUTED REPLICATED;

CREATE TABLE rumordb_stores.subscriptions (
    store_id    integer PRIMARY KEY,
    publication text NOT NULL
) DISTRIBUTED REPLICATED;

-- Each connection of a store updates its own row, so two never conflict.
CREATE TABLE rumordb_stores.receipts (
    store_id             integer,
    boot_id              bigint,
    connection_id        bigint,
    applied_sequence     bigint NOT NULL,
    replicated_sequence  bigint NOT NULL,
    unreplicated_commits bytea NOT NULL,
    complete_until       timestamptz,
    PRIMARY KEY (store_id, boot_id, connection_id)
) DISTRIBUTED BY (store_id);

CREATE TABLE rumordb_stores.store_rejections (
    store_id    integer,
    boot_id     bigint,
    sequence    bigint,
    rejected_at timestamptz NOT NULL,
    error_code  text NOT NULL,
    reason      text NOT NULL,
    is_applied  boolean NOT NULL,
    statements  text NOT NULL,
    PRIMARY KEY (store_id, boot_id, sequence)
);

CREATE VIEW rumordb_stores.stores AS
SELECT store_id, max(complete_until) AS complete_until, publication
FROM rumordb_stores.subscriptions LEFT JOIN rumordb_stores.receipts USING (store_id)
GROUP BY store_id, publication;
GRANT SELECT ON rumordb_stores.stores TO PUBLIC
