-- The columns are PostgreSQL 15's, without some that no client reads. In a row that gives a column no
-- value and where it has no default, a boolean is false, a "char" is empty, a number in pg_catalog is
-- 0, and any other value is NULL.

CREATE TABLE pg_am (oid oid, amname name, amhandler regproc, amtype "char");
CREATE TABLE pg_attrdef (oid oid, adrelid oid, adnum int2, adbin pg_node_tree);
CREATE TABLE pg_attribute (attrelid oid, attname name, atttypid oid, attstattarget int4 DEFAULT '-1', attlen int2,
    attnum int2, attndims int4, attcacheoff int4 DEFAULT '-1', atttypmod int4, attbyval bool, attalign "char",
    attstorage "char", attcompression "char", attnotnull bool, atthasdef bool, atthasmissing bool,
    attidentity "char", attgenerated "char", attisdropped bool, attislocal bool DEFAULT 't', attinhcount int4,
    attcollation oid, attacl aclitem[], attoptions text[], attfdwoptions text[], attmissingval anyarray);
CREATE TABLE pg_class (oid oid, relname name, relnamespace oid, reltype oid, reloftype oid,
    relowner oid DEFAULT '10', relam oid, relfilenode oid, reltablespace oid, relpages int4,
    reltuples float4 DEFAULT '-1', relallvisible int4, reltoastrelid oid, relhasindex bool, relisshared bool,
    relpersistence "char" DEFAULT 'p', relkind "char", relnatts int2, relchecks int2, relhasrules bool,
    relhastriggers bool, relhassubclass bool, relrowsecurity bool, relforcerowsecurity bool,
    relispopulated bool DEFAULT 't', relreplident "char" DEFAULT 'd', relispartition bool, relrewrite oid,
    relfrozenxid xid, relminmxid xid,
    relacl aclitem[], reloptions text[], relpartbound pg_node_tree);
CREATE TABLE pg_collation (oid oid DEFAULT '100', collname name DEFAULT 'default',
    collnamespace oid DEFAULT '11', collowner oid DEFAULT '10', collprovider "char" DEFAULT 'd',
    collisdeterministic bool DEFAULT 't', collencoding int4 DEFAULT '-1', collcollate text, collctype text);
CREATE TABLE pg_constraint (oid oid, conname name, connamespace oid DEFAULT '2200', contype "char",
    condeferrable bool, condeferred bool, convalidated bool DEFAULT 't', conrelid oid, contypid oid, conindid oid,
    conparentid oid, confrelid oid, confupdtype "char" DEFAULT ' ', confdeltype "char" DEFAULT ' ',
    confmatchtype "char" DEFAULT ' ', conislocal bool DEFAULT 't', coninhcount int4, connoinherit bool,
    conkey int2[], confkey int2[], conbin pg_node_tree);
CREATE TABLE pg_database (oid oid DEFAULT '5', datname name DEFAULT 'rumordb', datdba oid DEFAULT '10',
    encoding int4 DEFAULT '6', datlocprovider "char" DEFAULT 'c', datistemplate bool,
    datallowconn bool DEFAULT 't', datconnlimit int4 DEFAULT '-1', dattablespace oid DEFAULT '1663',
    datcollate text DEFAULT 'C.UTF-8', datctype text DEFAULT 'C.UTF-8', daticulocale text, datacl aclitem[]);
CREATE TABLE pg_depend (classid oid, objid oid, objsubid int4, refclassid oid, refobjid oid, refobjsubid int4,
    deptype "char");
CREATE TABLE pg_description (objoid oid, classoid oid, objsubid int4, description text);
CREATE TABLE pg_get_keywords (word text, catcode "char");
CREATE TABLE pg_index (indexrelid oid, indrelid oid, indnatts int2, indnkeyatts int2, indisunique bool,
    indnullsnotdistinct bool, indisprimary bool, indisexclusion bool, indimmediate bool DEFAULT 't',
    indisclustered bool, indisvalid bool DEFAULT 't', indcheckxmin bool, indisready bool DEFAULT 't',
    indislive bool DEFAULT 't', indisreplident bool, indkey int2vector, indcollation oidvector,
    indclass oidvector, indoption int2vector, indexprs pg_node_tree, indpred pg_node_tree);
CREATE TABLE pg_indexes (schemaname name DEFAULT 'public', tablename name, indexname name, tablespace name,
    indexdef text);
CREATE TABLE pg_namespace (oid oid, nspname name, nspowner oid DEFAULT '10', nspacl aclitem[]);
CREATE TABLE pg_proc (oid oid, proname name, pronamespace oid DEFAULT '11', proowner oid DEFAULT '10',
    prolang oid DEFAULT '12', prokind "char" DEFAULT 'f', proretset bool, provolatile "char" DEFAULT 'i',
    pronargs int2, prorettype oid, proargtypes oidvector, proallargtypes oid[], proargmodes "char"[],
    proargnames text[], proargdefaults pg_node_tree, prosrc text, proacl aclitem[]);
CREATE TABLE pg_rewrite (oid oid, rulename name DEFAULT '_RETURN', ev_class oid, ev_type "char" DEFAULT '1',
    ev_enabled "char" DEFAULT 'O', is_instead bool DEFAULT 't');
CREATE TABLE pg_roles (rolname name, rolsuper bool, rolinherit bool DEFAULT 't', rolcreaterole bool,
    rolcreatedb bool, rolcanlogin bool, rolreplication bool, rolconnlimit int4 DEFAULT '-1',
    rolpassword text DEFAULT '********', rolvaliduntil timestamptz, rolbypassrls bool, rolconfig text[], oid oid);
CREATE TABLE pg_settings (name text, setting text);
CREATE TABLE pg_stat_user_tables (relid oid, schemaname name, relname name, n_live_tup int8);
CREATE TABLE pg_tables (schemaname name, tablename name, tableowner name, tablespace name, hasindexes bool,
    hasrules bool, hastriggers bool, rowsecurity bool);
CREATE TABLE pg_type (oid oid, typname name, typnamespace oid DEFAULT '11', typowner oid DEFAULT '10',
    typlen int2 DEFAULT '-1', typbyval bool, typtype "char" DEFAULT 'b', typcategory "char" DEFAULT 'A',
    typispreferred bool, typisdefined bool DEFAULT 't', typdelim "char" DEFAULT ',', typrelid oid, typelem oid,
    typarray oid, typinput regproc, typoutput regproc, typreceive regproc, typsend regproc,
    typstorage "char" DEFAULT 'x', typnotnull bool,
    typbasetype oid, typtypmod int4 DEFAULT '-1', typndims int4, typcollation oid, typdefault text, typacl aclitem[]);
CREATE TABLE pg_user (usename name, usesysid oid, usecreatedb bool, usesuper bool, userepl bool,
    usebypassrls bool, passwd text DEFAULT '********', valuntil timestamptz, useconfig text[]);
CREATE TABLE pg_views (schemaname name, viewname name, viewowner name, definition text);

CREATE TABLE information_schema.columns (table_catalog name DEFAULT 'rumordb', table_schema name,
    table_name name, column_name name, ordinal_position int4, column_default varchar, is_nullable varchar,
    data_type varchar, character_maximum_length int4, numeric_precision int4, numeric_precision_radix int4,
    numeric_scale int4, datetime_precision int4, collation_name name, domain_name name,
    udt_catalog name DEFAULT 'rumordb', udt_schema name DEFAULT 'pg_catalog', udt_name name,
    is_identity varchar DEFAULT 'NO', identity_generation varchar, is_generated varchar DEFAULT 'NEVER',
    generation_expression varchar, is_updatable varchar);
CREATE TABLE information_schema.key_column_usage (constraint_catalog name DEFAULT 'rumordb',
    constraint_schema name DEFAULT 'public', constraint_name name, table_catalog name DEFAULT 'rumordb',
    table_schema name DEFAULT 'public', table_name name, column_name name, ordinal_position int4,
    position_in_unique_constraint int4);
CREATE TABLE information_schema.role_table_grants (grantor name, grantee name,
    table_catalog name DEFAULT 'rumordb', table_schema name, table_name name, privilege_type varchar,
    is_grantable varchar DEFAULT 'NO');
CREATE TABLE information_schema.schemata (catalog_name name DEFAULT 'rumordb', schema_name name,
    schema_owner name);
CREATE TABLE information_schema.table_constraints (constraint_catalog name DEFAULT 'rumordb',
    constraint_schema name DEFAULT 'public', constraint_name name, table_catalog name DEFAULT 'rumordb',
    table_schema name DEFAULT 'public', table_name name, constraint_type varchar,
    is_deferrable varchar DEFAULT 'NO', initially_deferred varchar DEFAULT 'NO', enforced varchar DEFAULT 'YES');
CREATE TABLE information_schema.table_privileges (grantor name, grantee name,
    table_catalog name DEFAULT 'rumordb', table_schema name DEFAULT 'public', table_name name,
    privilege_type varchar, is_grantable varchar DEFAULT 'NO');
CREATE TABLE information_schema.tables (table_catalog name DEFAULT 'rumordb', table_schema name,
    table_name name, table_type varchar, is_insertable_into varchar, is_typed varchar DEFAULT 'NO');
CREATE TABLE information_schema.views (table_catalog name DEFAULT 'rumordb', table_schema name,
    table_name name, view_definition varchar, check_option varchar DEFAULT 'NONE',
    is_updatable varchar DEFAULT 'NO', is_insertable_into varchar);

-- The tables of features that rumordb lacks have no rows.
CREATE TABLE pg_amop (oid oid, amopfamily oid);
CREATE TABLE pg_amproc (oid oid, amprocfamily oid);
CREATE TABLE pg_cast (oid oid, castsource oid, casttarget oid, castfunc oid, castcontext "char", castmethod "char");
CREATE TABLE pg_conversion (oid oid, conname name, connamespace oid, conowner oid);
CREATE TABLE pg_default_acl (oid oid, defaclrole oid, defaclnamespace oid, defaclobjtype "char", defaclacl aclitem[]);
CREATE TABLE pg_event_trigger (oid oid, evtname name, evtevent name, evtowner oid, evtfoid oid,
    evtenabled "char", evttags text[]);
CREATE TABLE pg_foreign_data_wrapper (oid oid, fdwname name, fdwowner oid, fdwhandler oid,
    fdwvalidator oid, fdwacl aclitem[], fdwoptions text[]);
CREATE TABLE pg_foreign_server (oid oid, srvname name, srvowner oid, srvfdw oid, srvtype text, srvversion text,
    srvacl aclitem[], srvoptions text[]);
CREATE TABLE pg_init_privs (objoid oid, classoid oid, objsubid int4, privtype "char", initprivs aclitem[]);
CREATE TABLE pg_language (oid oid, lanname name, lanowner oid, lanispl bool, lanpltrusted bool, lanplcallfoid oid,
    laninline oid, lanvalidator oid, lanacl aclitem[]);
CREATE TABLE pg_largeobject_metadata (oid oid, lomowner oid, lomacl aclitem[]);
CREATE TABLE pg_operator (oid oid, oprname name, oprnamespace oid, oprowner oid, oprkind "char", oprleft oid,
    oprright oid, oprcode regproc);
CREATE TABLE pg_opfamily (oid oid, opfmethod oid, opfname name, opfnamespace oid, opfowner oid);
CREATE TABLE pg_seclabels (objoid oid, classoid oid, objsubid int4, provider text, label text);
CREATE TABLE pg_subscription (oid oid, subdbid oid, subname name, subowner oid, subbinary bool, substream bool,
    subtwophasestate "char", subdisableonerr bool, subconninfo text, subslotname name, subsynccommit text,
    subpublications text[]);
CREATE TABLE pg_transform (oid oid, trftype oid, trflang oid, trffromsql regproc, trftosql regproc);
CREATE TABLE pg_ts_config (oid oid, cfgname name, cfgnamespace oid, cfgowner oid, cfgparser oid);
CREATE TABLE pg_ts_dict (oid oid, dictname name, dictnamespace oid, dictowner oid, dicttemplate oid,
    dictinitoption text);
CREATE TABLE pg_ts_parser (oid oid, prsname name, prsnamespace oid, prsstart regproc, prstoken regproc, prsend regproc,
    prsheadline regproc, prslextype regproc);
CREATE TABLE pg_ts_template (oid oid, tmplname name, tmplnamespace oid, tmplinit regproc, tmpllexize regproc);
CREATE TABLE pg_auth_members (roleid oid, member oid, grantor oid, admin_option bool);
CREATE TABLE pg_enum (oid oid, enumtypid oid, enumsortorder float4, enumlabel name);
CREATE TABLE pg_extension (oid oid, extname name, extowner oid, extnamespace oid, extversion text,
    extrelocatable bool, extconfig oid[], extcondition text[]);
CREATE TABLE pg_foreign_table (ftrelid oid, ftserver oid, ftoptions text[]);
CREATE TABLE pg_inherits (inhrelid oid, inhparent oid, inhseqno int4, inhdetachpending bool);
CREATE TABLE pg_matviews (schemaname name, matviewname name, matviewowner name, tablespace name,
    hasindexes bool, ispopulated bool DEFAULT 't', definition text);
CREATE TABLE pg_partitioned_table (partrelid oid, partstrat "char", partnatts int2, partattrs int2vector,
    partclass oidvector);
CREATE TABLE pg_policy (oid oid, polname name, polrelid oid, polcmd "char", polpermissive bool, polroles oid[],
    polqual pg_node_tree, polwithcheck pg_node_tree);
CREATE TABLE pg_publication (oid oid, pubname name, pubowner oid, puballtables bool, pubinsert bool,
    pubupdate bool, pubdelete bool, pubtruncate bool, pubviaroot bool);
CREATE TABLE pg_publication_namespace (oid oid, pnpubid oid, pnnspid oid);
CREATE TABLE pg_publication_rel (oid oid, prpubid oid, prrelid oid, prqual pg_node_tree, prattrs int2vector);
CREATE TABLE pg_range (rngtypid oid, rngsubtype oid, rngmultitypid oid, rngcollation oid);
CREATE TABLE pg_opclass (oid oid, opcmethod oid, opcname name, opcnamespace oid, opcintype oid, opcdefault bool,
    opcowner oid);
CREATE TABLE pg_sequence (seqrelid oid, seqtypid oid, seqstart int8, seqincrement int8, seqmax int8,
    seqmin int8, seqcache int8, seqcycle bool);
CREATE TABLE pg_shdescription (objoid oid, classoid oid, description text);
CREATE TABLE pg_statistic_ext (oid oid, stxrelid oid, stxname name, stxnamespace oid, stxstattarget int4,
    stxkeys int2vector, stxkind "char"[], stxowner oid);
CREATE TABLE pg_tablespace (oid oid, spcname name, spcowner oid, spcacl aclitem[], spcoptions text[]);
CREATE TABLE pg_trigger (oid oid, tgrelid oid, tgparentid oid, tgname name, tgfoid oid, tgtype int2,
    tgenabled "char", tgisinternal bool, tgconstraint oid);
CREATE TABLE information_schema.referential_constraints (constraint_catalog name, constraint_schema name,
    constraint_name name, unique_constraint_catalog name, unique_constraint_schema name,
    unique_constraint_name name, match_option varchar, update_rule varchar, delete_rule varchar);
