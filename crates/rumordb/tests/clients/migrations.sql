CREATE TABLE migrated (id int PRIMARY KEY, name varchar(3) DEFAULT 'tea', size int DEFAULT 1)
ALTER TABLE migrated ADD added int DEFAULT 2
ALTER TABLE migrated RENAME size TO weight
ALTER TABLE migrated DROP weight, ADD height int DEFAULT 3
ALTER TABLE migrated ALTER name TYPE varchar(9), ALTER name SET DEFAULT 'green tea'
ALTER TABLE migrated DROP added
ALTER TABLE migrated RENAME TO replaced; CREATE TABLE migrated (note text DEFAULT 'new', id int)
