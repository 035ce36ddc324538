//! The functions of regular expressions.

use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::logical_expr::expr::Unnest;
use datafusion::logical_expr::{Expr, Operator, binary_expr, lit};
use rumordb_types::{ColumnType, SqlError};

use super::Binder;
use super::literal::evaluate_constant;
use super::typed::{BOOLEAN, INTEGER, SqlType, TEXT, Typed};
use crate::functions::internal::InternalFunction;
use crate::functions::regex::exceeds_default_size_limit;
use crate::wrap_error;

impl Binder<'_> {
    /// Binds a call if `name` is a function of regular expressions whose `arguments` are all texts.
    pub(super) fn call_regex_function(
        &self,
        name: &str,
        arguments: &[Typed],
    ) -> Result<Option<Typed>> {
        if !arguments.iter().all(|argument| argument.sql_type.is_character()) {
            return Ok(None);
        }
        let (result_type, flags_index) = match (name, arguments.len()) {
            ("substring", 2) => {
                let groups = self.call_function("regexp_match", arguments.to_vec())?.expression;
                return Ok(Some(Typed::new(
                    self.call_datafusion("array_element", vec![groups, lit(1i64)])?,
                    TEXT,
                )));
            }
            ("substring", 3) => {
                let hint = "As in PostgreSQL, arguments without a type are texts. Cast a position to integer.";
                let error = SqlError::unsupported("substring with a SIMILAR pattern");
                return Err(wrap_error(error.with_hint(hint)));
            }
            ("regexp_count", 2) => (INTEGER, 2),
            ("regexp_like", 2 | 3) => (BOOLEAN, 2),
            ("regexp_match" | "regexp_matches" | "regexp_split_to_array", 2 | 3) => {
                (SqlType::Array(ColumnType::Text), 2)
            }
            ("regexp_replace", 3 | 4) => (TEXT, 3),
            ("regexp_substr", 2) => (TEXT, 2),
            _ => return Ok(None),
        };
        let mut texts = self.convert_values(arguments.to_vec(), TEXT)?;
        let flags = texts.drain(flags_index..).next().unwrap_or_else(|| lit(""));
        let allows_global = matches!(name, "regexp_matches" | "regexp_replace");
        let operands = vec![
            Typed::new(texts[1].clone(), TEXT),
            Typed::new(flags.clone(), TEXT),
            Typed::from_scalar(allows_global),
        ];
        let is_large = matches!(
         [&texts[1], &flags].map(evaluate_constant).each_ref().map(|constant| constant.as_ref()?.try_as_str()?),
         [Some(pattern), Some(flags)] if exceeds_default_size_limit(pattern, flags)
        );
        texts[1] = self.call_builtin("translate_regex", operands)?.expression;
        texts.extend(allows_global.then(|| flags.like(lit("%g%"))));
        let call = match name {
            "regexp_like" if !is_large => {
                binary_expr(texts.remove(0), Operator::RegexMatch, texts.remove(0))
            }
            "regexp_matches" => {
                let list_type = DataType::new_list(result_type.to_arrow(), true);
                Expr::Unnest(Unnest::new(
                    InternalFunction::RegexFunction
                        .build_call([vec![lit(name)], texts].concat(), &list_type)?,
                ))
            }
            _ => InternalFunction::RegexFunction
                .build_call([vec![lit(name)], texts].concat(), &result_type.to_arrow())?,
        };
        Ok(Some(Typed::new(call, result_type)))
    }
}
