import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.postgresql.util.PGInterval;

/** pgjdbc: batches, both formats, cursors, and the metadata of the database and of results. */
public class CheckJdbc {
    /** The driver changes to the binary format at the sixth execution of a statement. */
    static final int EXECUTION_COUNT = 8;

    public static void main(String[] arguments) throws Exception {
        var environment = System.getenv();
        String url = "jdbc:postgresql://%s:%s/%s".formatted(
                environment.get("PGHOST"), environment.get("PGPORT"), environment.get("PGDATABASE"));
        try (Connection connection = DriverManager.getConnection(
                url, environment.get("PGUSER"), environment.get("PGPASSWORD"))) {
            connection.createStatement().execute(Files.readString(Path.of("schema.sql")));
            checkTypes(connection);
            checkFailure(connection);
            printResultMetadata(connection.prepareStatement("SELECT * FROM samples").getMetaData());
            printDatabaseMetadata(connection.getMetaData());
            checkCachedStatement(connection);
        }
    }

    static void checkCachedStatement(Connection connection) throws Exception {
        connection.setAutoCommit(true);
        var insert = connection.prepareStatement("INSERT INTO migrated (id) VALUES (?) RETURNING *");
        var select = connection.prepareStatement("SELECT * FROM migrated WHERE id = ?");
        int key = 0;
        for (String migration : Files.readAllLines(Path.of("migrations.sql"))) {
            connection.createStatement().execute(migration);
            for (int count = 0; count < EXECUTION_COUNT; count++, key++) {
                for (var statement : List.of(insert, select)) {
                    statement.setInt(1, key);
                    ResultSet rows = statement.executeQuery();
                    printRows(rows.getMetaData().getColumnLabel(rows.getMetaData().getColumnCount()), rows);
                }
            }
        }
    }

    static void checkTypes(Connection connection) throws SQLException {
        Object[] values = {
            true, (short) -32768, 9007199254740993L, 1.5f, -2.25e100,
            new BigDecimal("123456789.120"), new BigDecimal("-0.000125"),
            "it's \\ \"\u00e9\"\t", "varchar", "ab  ", new byte[] {0, -1, 92},
            UUID.fromString("6f1c2a34-0000-4000-8000-000000000001"),
            LocalDate.parse("1999-12-31"), LocalTime.parse("23:59:59.999999"),
            LocalDateTime.parse("2026-03-04T05:06:07.89"),
            OffsetDateTime.parse("1969-07-20T20:17:40.000001Z"), new PGInterval(1, 2, -3, 4, 5, 6.5),
        };
        PreparedStatement insert = connection.prepareStatement(
                "INSERT INTO samples VALUES (?" + ", ?".repeat(values.length) + ")");
        PreparedStatement select = connection.prepareStatement("SELECT * FROM samples WHERE id = ?");
        for (int id = 0; id < EXECUTION_COUNT; id++) {
            insert.setInt(1, id);
            for (int index = 0; index < values.length; index++) {
                insert.setObject(index + 2, id % 2 == 0 ? values[index] : null);
            }
            insert.addBatch();
        }
        System.out.println(Arrays.toString(insert.executeBatch()));
        for (int id = 0; id < EXECUTION_COUNT; id++) {
            select.setInt(1, id);
            ResultSet row = select.executeQuery();
            row.next();
            for (int index = 0; index < values.length; index++) {
                Object actual = values[index] instanceof byte[] || id % 2 == 1
                        ? row.getObject(index + 2)
                        : row.getObject(index + 2, values[index].getClass());
                if (!Objects.deepEquals(actual, id % 2 == 0 ? values[index] : null)) {
                    throw new AssertionError("row %d, value %d: %s".formatted(id, index, actual));
                }
            }
        }
    }

    static void checkFailure(Connection connection) throws SQLException {
        connection.setAutoCommit(false);
        System.out.println(connection.createStatement().executeUpdate("DELETE FROM samples WHERE id < 2"));
        var savepoint = connection.setSavepoint();
        try {
            connection.createStatement().execute("UPDATE samples SET bigint_value = -1");
        } catch (SQLException error) {
            System.out.println(error.getSQLState());
        }
        connection.rollback(savepoint);
        PreparedStatement select =
                connection.prepareStatement("SELECT id FROM samples WHERE id = ANY(?) ORDER BY id");
        select.setArray(1, connection.createArrayOf("integer", new Integer[] {1, 2, 3, 5}));
        select.setFetchSize(2);
        printRows("cursor", select.executeQuery());
        connection.setAutoCommit(true);
        System.out.println(connection.isValid(60) + " " + connection.getSchema());
    }

    static void printResultMetadata(ResultSetMetaData metadata) throws SQLException {
        for (int column = 1; column <= metadata.getColumnCount(); column++) {
            System.out.println(List.of(
                    metadata.getColumnLabel(column), metadata.getColumnTypeName(column),
                    metadata.getColumnClassName(column), metadata.getPrecision(column),
                    metadata.getScale(column)));
        }
    }

    static void printDatabaseMetadata(DatabaseMetaData metadata) throws SQLException {
        System.out.println(List.of(
                metadata.getDatabaseProductName(), metadata.getUserName(),
                metadata.getMaxTableNameLength(), metadata.getSQLKeywords().contains("ilike"),
                metadata.supportsTransactionIsolationLevel(metadata.getDefaultTransactionIsolation())));
        printRows("schemas", metadata.getSchemas());
        printRows("tables", metadata.getTables(null, "public", "%", null));
        printRows("user tables", metadata.getTables(null, null, "%", new String[] {"TABLE", "VIEW"}));
        printRows("columns", metadata.getColumns(null, "public", "%", "%"));
        for (String table : List.of("samples", "Order Lines", "events")) {
            printRows("primary key", metadata.getPrimaryKeys(null, "public", table));
            printRows("row identifier", metadata.getBestRowIdentifier(null, "public", table, 0, true));
            printRows("indexes", metadata.getIndexInfo(null, "public", table, false, true), "PAGES", "CARDINALITY");
            printRows("imported keys", metadata.getImportedKeys(null, "public", table));
            printRows("exported keys", metadata.getExportedKeys(null, "public", table));
        }
        printRows("table privileges", metadata.getTablePrivileges(null, "public", "events"));
        printRows("column privileges", metadata.getColumnPrivileges(null, "public", "events", "%"));
        printRows("functions", metadata.getFunctions(null, "public", "%"));
        printRows("procedures", metadata.getProcedures(null, "public", "%"));
        printRows("procedure columns", metadata.getProcedureColumns(null, "public", "%", "%"));
        printRows("user types", metadata.getUDTs(null, "public", "%", new int[] {java.sql.Types.DISTINCT}));
        checkContains(metadata.getCatalogs(), "rumordb");
        checkContains(metadata.getTypeInfo(), "timestamptz");
    }

    static void checkContains(ResultSet rows, String expected) throws SQLException {
        while (rows.next()) {
            if (rows.getString(1).equals(expected)) {
                return;
            }
        }
        throw new AssertionError("no row starts with " + expected);
    }

    static void printRows(String title, ResultSet rows, String... omittedColumns) throws SQLException {
        System.out.println(title);
        while (rows.next()) {
            for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
                String label = rows.getMetaData().getColumnLabel(column).toUpperCase();
                if (!List.of(omittedColumns).contains(label)) {
                    System.out.print("|" + rows.getString(column));
                }
            }
            System.out.println();
        }
    }
}
