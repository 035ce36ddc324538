CREATE TABLE hits (
    hit_id        BIGINT PRIMARY KEY,
    event_time    TIMESTAMP NOT NULL,
    counter_id    INTEGER NOT NULL,
    user_id       BIGINT NOT NULL,
    client_ip     INTEGER NOT NULL,
    region_id     INTEGER NOT NULL,
    url           TEXT NOT NULL,
    title         TEXT NOT NULL,
    referer       TEXT NOT NULL,
    search_phrase TEXT NOT NULL,
    phone_model   TEXT NOT NULL,
    width         INTEGER NOT NULL,
    is_refresh    INTEGER NOT NULL,
    duration_ms   INTEGER NOT NULL
);
