CREATE TABLE customers (
    customer_id BIGINT PRIMARY KEY,
    email       TEXT NOT NULL,
    city        TEXT NOT NULL,
    segment     TEXT NOT NULL,
    joined_on   DATE NOT NULL
);

CREATE TABLE products (
    product_id INTEGER PRIMARY KEY,
    maker      TEXT NOT NULL,
    family     TEXT NOT NULL,
    list_price NUMERIC(9, 2) NOT NULL
);

CREATE TABLE campaigns (
    campaign_id INTEGER PRIMARY KEY,
    medium      TEXT NOT NULL,
    budget      NUMERIC(11, 2) NOT NULL
);

CREATE TABLE orders (
    order_id    BIGINT PRIMARY KEY,
    customer_id BIGINT NOT NULL,
    product_id  INTEGER NOT NULL,
    campaign_id INTEGER,
    ordered_at  TIMESTAMP NOT NULL,
    units       INTEGER NOT NULL,
    amount      NUMERIC(11, 2) NOT NULL,
    weight_kg   DOUBLE PRECISION NOT NULL,
    channel     TEXT NOT NULL,
    coupon      TEXT
);
