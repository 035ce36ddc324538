//! `PREPARE` and `EXECUTE`. They share the prepared statements of the extended protocol.

use rumordb_sql::TextColumn;
use rumordb_statement::{Outcome, PreparedCommand};
use rumordb_types::{SqlError, SqlState};

use super::connection::{Connection, ProtocolResult};
use crate::values::{ArgumentDecoder, Format};

impl Connection {
    pub(super) async fn run_prepared_command(
        &mut self,
        command: PreparedCommand,
    ) -> ProtocolResult<Outcome> {
        self.session.check_transaction_is_usable()?;
        match command {
            PreparedCommand::Prepare { name, type_oids, text } => {
                self.add_statement(name, text, &type_oids).await?;
                Ok(Outcome::Completed("PREPARE".to_owned()))
            }
            PreparedCommand::Execute { name, arguments } => {
                self.execute_by_name(&name, &arguments).await
            }
        }
    }

    /// Executes the prepared statement `name` with the values of `expressions`.
    async fn execute_by_name(
        &mut self,
        name: &str,
        expressions: &[String],
    ) -> ProtocolResult<Outcome> {
        let prepared = self.namespace.get_statement(name)?.clone();
        let parameters = &prepared.description.parameters;
        if prepared.statement.get_prepared_command().is_some() {
            return Err(SqlError::unsupported("EXECUTE of a PREPARE or of an EXECUTE").into());
        }
        if expressions.len() != parameters.len() {
            let message = format!(
                "wrong number of parameters for prepared statement \"{name}\": expected {}, got {}",
                parameters.len(),
                expressions.len()
            );
            return Err(SqlError::new(SqlState::SYNTAX_ERROR, message).into());
        }
        let evaluation = self.session.evaluate_arguments(expressions, parameters);
        let values = self.interruptions.run_step(&mut self.transport, evaluation).await?;
        let zone = self.session.get_settings().get_time_zone();
        let mut arguments = prepared.statement.literals.clone();
        for (index, (array, column_type)) in values.iter().enumerate() {
            let (column, mut text) = (TextColumn::new(array, *column_type, zone)?, String::new());
            let bytes = (!column.is_null(0)).then(|| {
                column.write_text(0, &mut text);
                text.as_bytes()
            });
            arguments.push(ArgumentDecoder(&parameters[index]).decode_argument(
                index,
                Format::Text,
                bytes,
                zone,
            )?);
        }
        Box::pin(self.execute_statement(&prepared.statement, arguments)).await
    }
}
