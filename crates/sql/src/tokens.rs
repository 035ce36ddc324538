//! Rewrites of the tokens of valid SQL that `sqlparser` would reject or misread.

use std::collections::HashSet;
use std::ops::Range;

use datafusion::sql::sqlparser::ast::Expr;
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::{Token, Whitespace};
use itertools::Itertools;
use rumordb_types::{SqlError, SqlResult};

use crate::PG_TYPES;
use crate::identifier::list_keywords;

/// The words that can follow a parenthesized query inside a larger one.
const QUERY_CONTINUATIONS: [&str; 7] =
    ["union", "intersect", "except", "order", "limit", "offset", "fetch"];

/// The words that begin a list of expressions after a list of tables.
const TABLE_LIST_ENDS: [&str; 5] = ["group", "order", "returning", "values", "window"];

/// The first words of valid clauses that `sqlparser` does not know.
#[rustfmt::skip]
const UNSUPPORTED_CLAUSES: &[&str] = &[
    "AND CHAIN", "AND NO CHAIN", "COLLATION FOR", "DROP OWNED", "INCLUDING ALL",
    "INCLUDING CONSTRAINTS", "INCLUDING DEFAULTS", "INCLUDING INDEXES", "NATIONAL CHARACTER",
    "NCHAR VARYING", "OVERRIDING SYSTEM", "ROWS FROM", "SEARCH BREADTH", "SEARCH DEPTH",
    "SET CONSTRAINTS", "UESCAPE", "VARIADIC", "WITH CASCADED CHECK OPTION", "WITH CHECK OPTION",
    "WITH LOCAL CHECK OPTION",
];

/// The first words of valid statements that `sqlparser` does not know.
const UNSUPPORTED_STATEMENTS: [&str; 6] =
    ["CHECKPOINT", "CLUSTER", "DO", "IMPORT", "REASSIGN", "SECURITY"];

/// The exclusions of a frame. Each is parsed as a quoted name that ends the window's `ORDER BY`.
pub const FRAME_EXCLUSIONS: [&str; 4] =
    ["EXCLUDE NO OTHERS", "EXCLUDE CURRENT ROW", "EXCLUDE GROUP", "EXCLUDE TIES"];

/// It is parsed as a quoted name that precedes the group keys.
pub const DISTINCT_GROUPING: &str = "GROUP BY DISTINCT";

/// The alias of `USING (...) AS alias` is parsed as two more column names: this one and the alias.
pub const JOIN_ALIAS: &str = "USING AS";

/// `substring(text FOR length FROM position)` is parsed as a call of this name, which the binder refuses.
pub(crate) const REVERSED_SUBSTRING: &str = "substring with FOR before FROM";

/// Returns whether `expression` is the quoted name that stands for `clause`.
pub(crate) fn is_marker(expression: &Expr, clause: &str) -> bool {
    matches!(expression, Expr::Identifier(name) if name.value == clause)
}

/// Returns the refusal of a valid clause near the token at which `parser` has failed.
pub fn find_unsupported_syntax(parser: &Parser) -> Option<SqlError> {
    if let Some(verb) =
        UNSUPPORTED_STATEMENTS.iter().find(|verb| is_word(&parser.token_at(0).token, verb))
    {
        return Some(SqlError::unsupported(verb));
    }
    if is_at_conflict_predicate(parser) {
        return Some(SqlError::unsupported("an index predicate in ON CONFLICT"));
    }
    if is_word(&parser.get_current_token().token, "collate") {
        return Some(SqlError::unsupported("COLLATE after an expression without parentheses"));
    }
    if is_at_enclosing_join_condition(parser) {
        return Some(SqlError::unsupported(
            "a CROSS or NATURAL join without parentheses inside another join",
        ));
    }
    if parser.peek_token_ref().token == Token::LBracket
        && matches!(parser.get_current_token().token, Token::Word(_))
        && (0..parser.index()).any(|index| is_word(&parser.token_at(index).token, "update"))
    {
        return Some(SqlError::unsupported("an assignment to an element of an array"));
    }
    if is_at_cycle_clause(parser) {
        return Some(SqlError::unsupported("the CYCLE clause of a recursive query"));
    }
    let starts = parser.index().saturating_sub(4)..=parser.index();
    let (_, clause) = starts.cartesian_product(UNSUPPORTED_CLAUSES).find(|&(start, clause)| {
        clause
            .split(' ')
            .zip(start..)
            .all(|(word, index)| is_word(&parser.token_at(index).token, word))
    })?;
    Some(SqlError::unsupported(clause))
}

/// Returns whether `parser` has stopped at the condition of `a JOIN b CROSS JOIN c ON ...`.
fn is_at_enclosing_join_condition(parser: &Parser) -> bool {
    let has_word = |index: usize, words: [&str; 2]| {
        words.iter().any(|word| is_word(&parser.token_at(index).token, word))
    };
    let earlier_indices = 0..parser.index();
    (parser.index().saturating_sub(1)..=parser.index())
        .any(|index| has_word(index, ["on", "using"]))
        && earlier_indices.clone().any(|index| has_word(index, ["cross", "natural"]))
        && earlier_indices.filter(|&index| is_word(&parser.token_at(index).token, "join")).count()
            > 1
}

/// Returns whether the next token of `parser` is the `WHERE` of `ON CONFLICT (columns) WHERE`.
fn is_at_conflict_predicate(parser: &Parser) -> bool {
    let get_token = |index| &parser.token_at(index).token;
    let list_start = (1..parser.index()).rfind(|&index| *get_token(index) == Token::LParen);
    is_word(get_token(parser.index()), "where")
        && parser.get_current_token().token == Token::RParen
        && list_start.is_some_and(|index| is_word(get_token(index - 1), "conflict"))
}

/// Returns whether `parser` has stopped at the `CYCLE` that follows a common table expression.
fn is_at_cycle_clause(parser: &Parser) -> bool {
    parser.get_current_token().token == Token::RParen
        && is_word(&parser.peek_token_ref().token, "cycle")
}

/// Removes the whitespace of `tokens`, and joins the string literals that a line break separates.
pub fn remove_whitespace(tokens: Vec<Token>) -> SqlResult<Vec<Token>> {
    use Token::{
        EscapedStringLiteral, NationalStringLiteral, SingleQuotedString, UnicodeStringLiteral,
    };
    if tokens.windows(3).any(is_unicode_identifier) {
        return Err(SqlError::unsupported("an identifier with Unicode escapes"));
    }
    let mut output = Vec::new();
    let (mut has_line_break, mut has_block_comment) = (false, false);
    for token in tokens {
        if let Token::Whitespace(whitespace) = &token {
            has_line_break |=
                matches!(whitespace, Whitespace::Newline | Whitespace::SingleLineComment { .. });
            has_block_comment |= matches!(whitespace, Whitespace::MultiLineComment(_));
            continue;
        }
        match (output.last_mut().filter(|_| has_line_break && !has_block_comment), token) {
            (
                Some(SingleQuotedString(text) | NationalStringLiteral(text)),
                SingleQuotedString(rest),
            ) => text.push_str(&rest),
            (
                Some(EscapedStringLiteral(text) | UnicodeStringLiteral(text)),
                SingleQuotedString(rest),
            ) => {
                if rest.contains('\\') {
                    return Err(SqlError::unsupported(
                        "an escape in the continuation of a string literal",
                    ));
                }
                text.push_str(&rest);
            }
            (_, token) => output.push(token),
        }
        (has_line_break, has_block_comment) = (false, false);
    }
    Ok(output)
}

/// Returns whether `tokens` are `U&"name"`, which the parser would read as a bitwise `AND`.
fn is_unicode_identifier(tokens: &[Token]) -> bool {
    matches!(tokens, [prefix, Token::Ampersand, Token::Word(name)] if is_word(prefix, "u") && name.quote_style.is_some())
}

/// Rewrites `tokens`, which have no whitespace, into a form with the same meaning that `sqlparser` accepts.
pub fn disambiguate_tokens(tokens: Vec<Token>) -> Vec<Token> {
    let mut rewriter = Rewriter {
        group_ends: match_parentheses(&tokens),
        tokens: &tokens,
        insertions: Vec::new(),
        deletions: HashSet::new(),
    };
    (0..tokens.len()).for_each(|index| rewriter.rewrite_at(index));
    let Rewriter { mut insertions, deletions, .. } = rewriter;
    if insertions.is_empty() && deletions.is_empty() {
        return tokens;
    }
    insertions.sort_by_key(|insertion| insertion.0);
    let kept = tokens.into_iter().enumerate().filter(|(index, _)| !deletions.contains(index));
    let merged =
        itertools::merge_join_by(insertions, kept, |inserted, original| inserted.0 <= original.0);
    merged.map(|entry| entry.into_inner().1).collect()
}

struct Rewriter<'a> {
    tokens: &'a [Token],
    /// For an opening parenthesis or bracket the index of the closing one, and else its own index.
    group_ends: Vec<usize>,
    /// Each new token, with the index of the token that it precedes.
    insertions: Vec<(usize, Token)>,
    deletions: HashSet<usize>,
}

impl Rewriter<'_> {
    /// Rewrites the construct whose word, or whose opening parenthesis, is at `index`.
    fn rewrite_at(&mut self, index: usize) {
        let previous = index.wrapping_sub(1);
        if self.tokens[index] == Token::LParen {
            return self.rewrite_parentheses(index);
        }
        if self.tokens[index] == Token::Assignment {
            return self.replace_range(index..index + 1, [Token::RArrow]);
        }
        // The parser reads a string at the start of a frame bound as a complete interval.
        if matches!(self.tokens[index], Token::SingleQuotedString(_)) {
            return self.wrap_frame_offset(index);
        }
        // In PostgreSQL, these operators cannot end in a sign.
        if let Token::CustomBinaryOperator(symbol) = &self.tokens[index]
            && let Some(operator) = [
                Token::GtEq,
                Token::LtEq,
                Token::Neq,
                Token::Gt,
                Token::Lt,
                Token::Arrow,
                Token::LongArrow,
            ]
            .into_iter()
            .find(|known| symbol.strip_suffix(['+', '-']) == Some(&known.to_string()))
        {
            return self.replace_range(
                index..index + 1,
                [operator, if symbol.ends_with('-') { Token::Minus } else { Token::Plus }],
            );
        }
        let (next, precedes_list) = (index + 1, self.tokens.get(index + 1) == Some(&Token::LParen));
        if !matches!(self.tokens[index], Token::Word(_))
            || self.tokens.get(previous) == Some(&Token::Period)
        {
            return;
        }
        let starts_statement = index == 0 || self.tokens[previous] == Token::RParen;
        let accepts_descendants = self.has_phrase(index, "table")
            && (self.has_word(previous, &["alter", "lock", "truncate"])
                || self.starts_table_query(index));
        if accepts_descendants
            || self.has_phrase(index, "join") && !self.has_phrase(previous, "as")
            || starts_statement && self.has_phrase(index, "update")
        {
            self.remove_descendant_marker(next);
        }
        // The `FROM` of `REVOKE SELECT` precedes roles.
        if self.has_phrase(index, "select") && !self.has_phrase(0, "revoke")
            || starts_statement && self.has_word(index, &["delete", "truncate", "update"])
        {
            self.remove_descendant_markers(index);
        }
        if self.has_phrase(index, "isnull") && index > 0 && !self.has_phrase(previous, "as") {
            self.replace_range(index..next, ["IS", "NULL"].map(Token::make_keyword));
        } else if let Some(string_index) = self.find_typed_string(index) {
            let string = self.tokens[string_index].clone();
            let prefix =
                [Token::make_keyword("CAST"), Token::LParen, string, Token::make_keyword("AS")];
            self.replace_range(index..index, prefix);
            self.replace_range(string_index..string_index + 1, [Token::RParen]);
        } else if self.is_misread_name(index) {
            self.replace_range(
                index..next,
                [Token::make_word(&self.tokens[index].to_string().to_ascii_lowercase(), Some('"'))],
            );
        } else if self.has_phrase(index, "only")
            && self.has_word(previous, &["from", "join", "update"])
        {
            // It has no effect without inheritance.
            self.deletions.insert(index);
        } else if self.has_phrase(index, "row")
            && precedes_list
            && self.list_elements(next).len() > 1
        {
            self.deletions.insert(index);
        } else if self.has_phrase(index, "operator") && precedes_list {
            self.unwrap_quantified_operator(index);
        } else if self.has_phrase(index, "into local") {
            // The parser takes an unquoted `LOCAL` for a keyword of Hive.
            self.replace_range(index + 1..index + 2, [Token::make_word("local", Some('"'))]);
        } else if self.has_phrase(index, "table") && self.starts_table_query(index) {
            self.replace_range(
                index..next,
                [Token::make_keyword("SELECT"), Token::Mul, Token::make_keyword("FROM")],
            );
        } else if self.has_phrase(index, DISTINCT_GROUPING) {
            self.replace_range(
                index + 2..index + 3,
                [Token::make_word(DISTINCT_GROUPING, Some('"')), Token::Comma],
            );
        } else if self.has_phrase(index, "group by all") {
            self.deletions.insert(index + 2);
        } else if self.has_phrase(previous, "between")
            && self.has_word(index, &["symmetric", "asymmetric"])
        {
            self.wrap_lower_bound(next);
        }
    }

    /// Replaces `OPERATOR(pg_catalog.=)` at `index` with its comparison operator, if `ANY` or `ALL` follows.
    fn unwrap_quantified_operator(&mut self, index: usize) {
        let end = self.group_ends[index + 1];
        let operator = match self.tokens.get(index + 2..end) {
            Some([operator]) => operator,
            Some([schema, Token::Period, operator]) if is_word(schema, "pg_catalog") => operator,
            _ => return,
        };
        let comparisons = [Token::Eq, Token::Neq, Token::Lt, Token::LtEq, Token::Gt, Token::GtEq];
        if comparisons.contains(operator) && self.has_word(end + 1, &["all", "any", "some"]) {
            self.replace_range(index..end + 1, [operator.clone()]);
        }
    }

    /// Removes the `*` after each table in the lists of the query or statement that begins at `start`.
    fn remove_descendant_markers(&mut self, start: usize) {
        let mut is_table_list = start == 0 && self.has_phrase(start, "truncate");
        let mut index = start;
        loop {
            let previous = index.wrapping_sub(1);
            let starts_list = self.has_phrase(index, "from")
                && !self.has_word(previous, &["as", "distinct"])
                && self.tokens[previous] != Token::Period;
            is_table_list = starts_list || is_table_list && !self.has_word(index, &TABLE_LIST_ENDS);
            if is_table_list
                && (starts_list
                    || index == 0
                    || self.tokens[index] == Token::Comma
                    || self.has_phrase(index, "using"))
            {
                self.remove_descendant_marker(index + 1);
            }
            index = self.group_ends[index] + 1;
            if matches!(self.tokens.get(index), None | Some(Token::RParen | Token::SemiColon))
                || self.has_word(index, &["delete", "select", "truncate", "update"])
            {
                return;
            }
        }
    }

    /// Removes the `*` after the table name at `start`. It has no effect without inheritance.
    fn remove_descendant_marker(&mut self, start: usize) {
        let mut end = start + 1;
        while self.tokens.get(end) == Some(&Token::Period) {
            end += 2;
        }
        if self.tokens.get(end) == Some(&Token::Mul)
            && matches!(self.tokens[start], Token::Word(_))
            && !matches!(self.tokens.get(end + 1), Some(Token::LParen | Token::Period))
            && !list_keywords()
                .any(|(word, category)| category == "R" && self.has_phrase(start, word))
        {
            self.deletions.insert(end);
        }
    }

    fn rewrite_parentheses(&mut self, start: usize) {
        let (previous, end) = (start.wrapping_sub(1), self.group_ends[start]);
        if self.has_phrase(previous, "in") {
            self.wrap_leading_subquery(start);
        } else if self.has_phrase(previous, "with") && self.has_phrase(0, "create")
            || self.has_phrase(previous, "set") && self.has_phrase(0, "alter view")
        {
            self.complete_view_options(start);
        } else if self.has_phrase(previous, "using") && self.has_phrase(end + 1, "as") {
            self.move_join_alias(start, end);
        } else if let Some(query_start) = self.find_misread_insert_query(start) {
            self.expose_insert_query(start, query_start);
        } else if self.is_misread_subquery(start) {
            self.replace_range(
                start + 1..start + 1,
                [Token::make_keyword("SELECT"), Token::Mul, Token::make_keyword("FROM")],
            );
            self.wrap_range(start + 1, end);
        } else if self.has_word(previous, &["rollup", "cube"])
            || self.has_phrase(start.wrapping_sub(2), "grouping sets")
        {
            self.wrap_elements(start);
        } else if self.has_phrase(previous, "trim") {
            self.rewrite_trim(start);
        } else if self.has_phrase(previous, "substring") {
            self.rewrite_substring(start);
        } else if self.has_phrase(start.wrapping_sub(2), "fetch")
            && self.has_phrase(end + 2, "only")
        {
            self.replace_range(start - 2..start, [Token::make_keyword("LIMIT")]);
            self.deletions.extend([end + 1, end + 2]);
        } else {
            self.move_exclusion(start, end);
        }
    }

    /// Appends `= true` to each Boolean view option without a value in the list at `list_start`.
    fn complete_view_options(&mut self, list_start: usize) {
        for Range { start, end } in self.list_elements(list_start) {
            if end == start + 1 && self.has_word(start, &["security_barrier", "security_invoker"]) {
                self.replace_range(end..end, [Token::Eq, Token::make_keyword("TRUE")]);
            }
        }
    }

    /// Rewrites the arguments of `trim`, whose parenthesis is at `start`.
    fn rewrite_trim(&mut self, start: usize) {
        let functions = [("both", "btrim"), ("leading", "ltrim"), ("trailing", "rtrim")];
        let function = functions.iter().find(|(side, _)| self.has_phrase(start + 1, side));
        let index = start + 1 + usize::from(function.is_some());
        self.deletions.extend(self.has_phrase(index, "from").then_some(index));
        // The parser drops the side if a comma separates the arguments.
        if let Some((_, name)) = function.filter(|_| self.list_elements(start).len() > 1) {
            self.replace_range(start - 1..start + 2, [Token::make_word(name, None), Token::LParen]);
        }
    }

    /// Rewrites `SIMILAR ... ESCAPE` and `FOR ... FROM` in the `substring` whose parenthesis is at `start`.
    fn rewrite_substring(&mut self, start: usize) {
        let indices = std::iter::successors(Some(start + 1), |&index| {
            self.group_ends.get(index).map(|end| end + 1)
        });
        let indices = indices.take_while(|&index| index < self.group_ends[start]).collect_vec();
        let is_operator = |index: usize| {
            self.has_phrase(index - 1, "distinct from") || self.has_phrase(index, "similar to")
        };
        let find_word = |word| {
            indices
                .iter()
                .copied()
                .find(|&index| self.has_phrase(index, word) && !is_operator(index))
        };
        let keywords = match (
            find_word("similar").zip(find_word("escape")),
            find_word("for").zip(find_word("from")),
        ) {
            (Some((similar, escape)), _) => [similar, escape],
            (_, Some((length, position))) if length < position => {
                self.replace_range(
                    start - 1..start,
                    [Token::make_word(REVERSED_SUBSTRING, Some('"'))],
                );
                [length, position]
            }
            _ => return,
        };
        keywords.into_iter().for_each(|index| self.replace_range(index..index + 1, [Token::Comma]));
    }

    /// Returns the index of the string of `type 'string'`, if the word at `index` starts a type name
    /// that the parser would read as an expression, with the string as its alias.
    fn find_typed_string(&self, index: usize) -> Option<usize> {
        let get_next = |index: usize| self.tokens.get(index + 1);
        let is_qualified =
            self.has_phrase(index, "pg_catalog") && get_next(index) == Some(&Token::Period);
        let name_end = if is_qualified { index + 2 } else { index };
        let has_modifier = get_next(name_end) == Some(&Token::LParen);
        let type_end = if has_modifier { self.group_ends[name_end + 1] } else { name_end };
        matches!(
            get_next(type_end)?,
            Token::SingleQuotedString(_)
                | Token::EscapedStringLiteral(_)
                | Token::DollarQuotedString(_)
                | Token::UnicodeStringLiteral(_)
        )
        .then_some(())?;
        let is_misread = is_qualified
            || matches!(&self.tokens[index], Token::Word(word) if word.quote_style.is_some() && PG_TYPES.iter().any(|known| known.name == word.value))
            || has_modifier && self.has_phrase(index, "interval")
            || PG_TYPES.iter().any(|known| {
                (known.is_catalog_type() || known.name == "bpchar" || known.column_type.is_json())
                    && !["char", "regclass"].contains(&known.name)
                    && self.has_phrase(index, known.name)
            });
        is_misread.then_some(type_end + 1)
    }

    /// Returns whether the parenthesis at `start` opens a query that the parser would read as an
    /// expression: `VALUES` outside `FROM`, or `ANY ((SELECT 1) UNION (SELECT 2))`.
    fn is_misread_subquery(&self, start: usize) -> bool {
        let previous = start.wrapping_sub(1);
        let is_quantified = self.has_word(previous, &["any", "all", "some"]);
        if self.starts_values_query(start) {
            // The rows of an `INSERT` stay as they are, because they take the types of its columns.
            let verb_index =
                (0..start).rfind(|&index| self.has_word(index, &["insert", "select", "values"]));
            let is_query_position = start == 0
                || self.has_word(previous, &["as", "from", "join", "lateral", "using"])
                || verb_index.is_some_and(|index| self.has_phrase(index, "insert"));
            return is_quantified || !is_query_position && !self.has_column_aliases(start);
        }
        is_quantified
            && !self.has_word(start.wrapping_sub(2), &QUERY_CONTINUATIONS)
            && self.tokens.get(start + 1) == Some(&Token::LParen)
            && self.has_word(self.group_ends[start + 1] + 1, &QUERY_CONTINUATIONS)
    }

    /// In `INSERT INTO table (VALUES (1))` or `(WITH ...)`, the parser expects column names. If the
    /// parenthesis at `start` opens such a query, returns the index of its innermost parenthesis.
    fn find_misread_insert_query(&self, start: usize) -> Option<usize> {
        let mut name = start.checked_sub(1)?;
        if self.has_phrase(name.wrapping_sub(1), "as") {
            name = name.checked_sub(2)?;
        }
        while self.tokens.get(name.wrapping_sub(1)) == Some(&Token::Period) {
            name = name.checked_sub(2)?;
        }
        self.has_phrase(name.wrapping_sub(2), "insert into").then_some(())?;
        let depth =
            self.tokens[start..].iter().take_while(|token| **token == Token::LParen).count();
        let query_start = start + depth.checked_sub(1)?;
        let is_query =
            self.starts_values_query(query_start) || self.has_phrase(query_start + 1, "with");
        (is_query && self.group_ends[start] > start).then_some(query_start)
    }

    /// Makes the query of an `INSERT` begin with a keyword. Its parentheses open at `start..=query_start`.
    fn expose_insert_query(&mut self, start: usize, query_start: usize) {
        let pairs =
            (start..=query_start).map(|index| [index, self.group_ends[index]]).collect_vec();
        if pairs.iter().any(|[_, end]| self.has_word(end + 1, &QUERY_CONTINUATIONS)) {
            let prefix = [Token::make_keyword("SELECT"), Token::Mul, Token::make_keyword("FROM")];
            self.replace_range(start..start, prefix);
        } else {
            self.deletions.extend(pairs.into_iter().flatten());
        }
    }

    /// Returns whether `VALUES (` follows the parenthesis at `start`.
    fn starts_values_query(&self, start: usize) -> bool {
        self.has_phrase(start + 1, "values") && self.tokens.get(start + 2) == Some(&Token::LParen)
    }

    /// Returns whether `[AS] name (column, ...)` follows the group at `start`, which is then a table.
    fn has_column_aliases(&self, start: usize) -> bool {
        let end = self.group_ends[start];
        let name = end + 1 + usize::from(self.has_phrase(end + 1, "as"));
        matches!(self.tokens.get(name), Some(Token::Word(word)) if word.keyword == Keyword::NoKeyword)
            && self.tokens.get(name + 1) == Some(&Token::LParen)
    }

    /// Moves the alias of `USING (column, ...) AS alias` into the parentheses at `start` and `end`.
    fn move_join_alias(&mut self, start: usize, end: usize) {
        // The `USING` of a `DELETE` can precede a subquery with an alias.
        if self.list_elements(start).iter().all(|element| element.len() == 1)
            && let Some(alias) = self.tokens.get(end + 2).cloned()
        {
            let marker = Token::make_word(JOIN_ALIAS, Some('"'));
            self.replace_range(
                end..end + 3,
                [Token::Comma, marker, Token::Comma, alias, Token::RParen],
            );
        }
    }

    /// Puts parentheses around `'1'` or `'1 day'::interval`, whose string is at `index`, in a window frame.
    fn wrap_frame_offset(&mut self, index: usize) {
        if self.has_word(index + 1, &["preceding", "following"])
            && self.has_word(index.wrapping_sub(1), &["and", "between", "groups", "range", "rows"])
        {
            self.wrap_range(index, index + 1);
        } else if self.tokens.get(index + 1) == Some(&Token::DoubleColon)
            && self.has_word(index + 3, &["preceding", "following"])
        {
            self.wrap_range(index, index + 3);
        }
    }

    /// Returns whether the word at `index` is a name that the parser would take as a keyword.
    fn is_misread_name(&self, index: usize) -> bool {
        let next = self.tokens.get(index + 1);
        self.has_word(index, &["settings", "top"])
            || self.has_word(
                index,
                &["ceil", "convert", "extract", "floor", "overlay", "substr", "substring", "trim"],
            ) && next != Some(&Token::LParen)
            || self.has_phrase(index, "interval")
                && matches!(next, Some(Token::Plus | Token::Minus))
                && self.tokens.get(index.wrapping_sub(1)) != Some(&Token::DoubleColon)
    }

    /// Returns whether the word `TABLE` at `index` starts a query.
    fn starts_table_query(&self, index: usize) -> bool {
        let has_name = matches!(self.tokens.get(index + 1), Some(Token::Word(_)))
            && !self.has_phrase(index + 1, "from");
        has_name
            && !self.has_phrase(0, "create publication")
            && (index == 0
                || matches!(self.tokens[index - 1], Token::LParen | Token::RParen)
                || self.has_word(
                    index - 1,
                    &["all", "as", "except", "explain", "for", "intersect", "union"],
                )
                || self.has_phrase(0, "insert"))
    }

    /// If the parentheses at `start` and `end` enclose a frame with an exclusion, makes that a sort key.
    fn move_exclusion(&mut self, start: usize, end: usize) -> Option<()> {
        let (clause_start, clause) = (end.saturating_sub(3)..end)
            .cartesian_product(FRAME_EXCLUSIONS)
            .find(|&(index, clause)| {
                index + clause.split(' ').count() == end && self.has_phrase(index, clause)
            })?;
        let indices = std::iter::successors(Some(start + 1), |&index| {
            Some(self.group_ends[index] + 1).filter(|&next| next < clause_start)
        })
        .collect_vec();
        let frame_start =
            *indices.iter().rfind(|&&index| self.has_word(index, &["rows", "range", "groups"]))?;
        let mut key = match indices.iter().any(|&index| self.has_phrase(index, "order by")) {
            true => vec![Token::Comma],
            false => ["ORDER", "BY"].map(Token::make_keyword).into(),
        };
        key.push(Token::make_word(clause, Some('"')));
        self.replace_range(frame_start..frame_start, key);
        self.deletions.extend(clause_start..end);
        Some(())
    }

    /// Returns whether the space-separated words of `phrase` start at `index`.
    fn has_phrase(&self, index: usize, phrase: &str) -> bool {
        phrase
            .split(' ')
            .enumerate()
            .all(|(offset, word)| self.has_word(index.saturating_add(offset), &[word]))
    }

    fn replace_range(&mut self, range: Range<usize>, tokens: impl IntoIterator<Item = Token>) {
        self.insertions.extend(tokens.into_iter().map(|token| (range.start, token)));
        self.deletions.extend(range);
    }

    fn has_word(&self, index: usize, words: &[&str]) -> bool {
        self.tokens.get(index).is_some_and(|token| words.iter().any(|word| is_word(token, word)))
    }

    /// Puts `coalesce` around a subquery that begins the list of `IN`.
    fn wrap_leading_subquery(&mut self, list_start: usize) {
        let depth = self.tokens[list_start + 1..]
            .iter()
            .take_while(|token| **token == Token::LParen)
            .count();
        let continues_query =
            |start: usize| self.has_word(self.group_ends[start] + 1, &QUERY_CONTINUATIONS);
        let start = list_start + depth;
        let is_list = depth > 0
            && self.has_word(start + 1, &["select", "with", "values"])
            && self.group_ends[start] + depth < self.group_ends[list_start]
            && !(list_start + 1..=start).any(continues_query);
        if is_list {
            self.insertions.push((start, Token::make_word("coalesce", None)));
            self.wrap_range(start, self.group_ends[start] + 1);
        }
    }

    /// Puts parentheses around each element of `ROLLUP`, `CUBE` or `GROUPING SETS` that has none or is
    /// a subquery, and replaces a nested `GROUPING SETS` by its elements.
    fn wrap_elements(&mut self, list_start: usize) {
        for Range { start, end } in self.list_elements(list_start) {
            if self.has_phrase(start, "grouping sets")
                && self.has_phrase(list_start - 1, "sets")
                && self.group_ends.get(start + 2) == Some(&(end - 1))
            {
                self.deletions.extend([start, start + 1, start + 2, end - 1]);
            } else if self.tokens[start] != Token::LParen
                || self.group_ends[start] + 1 != end
                || self.has_word(start + 1, &["select", "with"])
            {
                self.wrap_range(start, end);
            }
        }
    }

    /// Returns the comma-separated parts within the parenthesis at `list_start`.
    fn list_elements(&self, list_start: usize) -> Vec<Range<usize>> {
        let mut elements = Vec::new();
        let (mut start, list_end) = (list_start + 1, self.group_ends[list_start]);
        while start < list_end {
            let mut end = start;
            while end < list_end && self.tokens[end] != Token::Comma {
                end = self.group_ends[end] + 1;
            }
            elements.push(start..end);
            start = end + 1;
        }
        elements
    }

    /// Puts parentheses around the lower bound of `BETWEEN SYMMETRIC` or `BETWEEN ASYMMETRIC`.
    fn wrap_lower_bound(&mut self, start: usize) {
        let (mut end, mut case_depth) = (start, 0);
        while end < self.tokens.len()
            && !self.has_word(end, &["between"])
            && (case_depth > 0 || !self.has_word(end, &["and"]))
        {
            case_depth +=
                i32::from(self.has_word(end, &["case"])) - i32::from(self.has_word(end, &["end"]));
            end = self.group_ends[end] + 1;
        }
        if self.tokens.get(start) != Some(&Token::LParen) || self.group_ends[start] + 1 != end {
            self.wrap_range(start, end);
        }
    }

    fn wrap_range(&mut self, start: usize, end: usize) {
        self.insertions.extend([(start, Token::LParen), (end, Token::RParen)]);
    }
}

fn match_parentheses(tokens: &[Token]) -> Vec<usize> {
    let (mut ends, mut open_indices): (Vec<_>, Vec<usize>) =
        ((0..tokens.len()).collect(), Vec::new());
    for (index, token) in tokens.iter().enumerate() {
        match token {
            Token::LParen | Token::LBracket => open_indices.push(index),
            Token::RParen | Token::RBracket => {
                open_indices.pop().into_iter().for_each(|start| ends[start] = index)
            }
            _ => {}
        }
    }
    ends
}

fn is_word(token: &Token, expected: &str) -> bool {
    matches!(token, Token::Word(word) if word.quote_style.is_none() && word.value.eq_ignore_ascii_case(expected))
}
