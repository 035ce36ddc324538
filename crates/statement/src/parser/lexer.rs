//! One pass over the bytes of a query string, before the SQL parser sees it.
//!
//! The pass splits the string into statements, enforces the limits that bound the recursion depth
//! of all later stages, and derives each statement's template: its text with a placeholder for each
//! literal. Statements that differ only in their literals share a template, and so a cached plan.

use std::ops::Range;

use rumordb_types::{ColumnType, SqlError, SqlResult, SqlState, Value};

use super::complexity::ComplexityCheck;
use crate::limits::MAX_TOKEN_COUNT;
use crate::values::Argument;

/// The keywords that start the statements which have templates.
const TEMPLATE_KEYWORDS: [&str; 4] = ["insert", "select", "update", "delete"];

/// One statement of a query string.
#[derive(Debug, Default, PartialEq)]
pub struct LexedStatement {
    /// The byte range of the statement, without the semicolon.
    pub range: Range<usize>,
    /// The template, if the statement has literals and no parameters. Each placeholder is `$0`;
    /// the parser numbers them.
    pub template: Option<String>,
    /// The values of the template's placeholders, in order.
    pub literals: Vec<Argument>,
    pub token_count: usize,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum TokenKind {
    Word,
    Number,
    /// A string in single quotes without a prefix.
    String,
    Parameter,
    /// A quoted identifier, or a string with a prefix or in dollar quotes.
    OtherQuoted,
    Symbol(u8),
}

struct Token {
    kind: TokenKind,
    range: Range<usize>,
}

/// Splits `sql` into its non-empty statements.
pub fn split_statements(sql: &str) -> SqlResult<Vec<LexedStatement>> {
    let mut lexer = Lexer { sql, position: 0, token_count: 0 };
    let mut statements = Vec::new();
    while lexer.position < sql.len() {
        statements.extend(lexer.read_statement()?);
    }
    Ok(statements)
}

/// Returns whether the first statement of `sql`, which can be invalid, is a `COPY ... FROM STDIN`.
pub fn starts_with_copy_from_stdin(sql: &str) -> bool {
    let mut texts = iterate_token_ranges(sql).map(|range| &sql[range]);
    // The query of a `COPY ... TO` has a `FROM` of its own.
    texts.next().is_some_and(|text| is_one_of(text, &["copy"]))
        && texts.next().is_some_and(|text| text != "(")
        && texts
            .find(|text| is_one_of(text, &["from", "to", ";"]))
            .is_some_and(|text| is_one_of(text, &["from"]))
        && texts.next().is_some_and(|text| is_one_of(text, &["stdin"]))
}

/// Iterates over the byte ranges of the tokens of `sql`, up to the first invalid one.
pub(super) fn iterate_token_ranges(sql: &str) -> impl Iterator<Item = Range<usize>> {
    let mut lexer = Lexer { sql, position: 0, token_count: 0 };
    std::iter::from_fn(move || Some(lexer.read_token().ok()??.range))
}

struct Lexer<'a> {
    sql: &'a str,
    position: usize,
    token_count: usize,
}

impl Lexer<'_> {
    fn read_statement(&mut self) -> SqlResult<Option<LexedStatement>> {
        let (sql, earlier_token_count) = (self.sql, self.token_count);
        let mut complexity = ComplexityCheck::default();
        let mut builder: Option<TemplateBuilder> = None;
        let mut range: Option<Range<usize>> = None;
        while let Some(token) = self.read_token()? {
            let text = &sql[token.range.clone()];
            if token.kind == TokenKind::Symbol(b';') {
                break;
            }
            if range.is_none() && is_one_of(text, &TEMPLATE_KEYWORDS) {
                builder = Some(TemplateBuilder::new(token.range.start));
            }
            range.get_or_insert(token.range.clone()).end = token.range.end;
            complexity.add_token(token.kind, text)?;
            if token.kind == TokenKind::Parameter {
                builder = None;
            } else if let Some(builder) = &mut builder {
                builder.add_token(sql, token);
            }
        }
        complexity.finish_statement()?;
        let token_count = self.token_count - earlier_token_count;
        Ok(range.map(|range| match builder {
            Some(mut builder) if !builder.literals.is_empty() => {
                builder.template.push_str(&sql[builder.copied_end..range.end]);
                let TemplateBuilder { template, literals, .. } = builder;
                LexedStatement { range, template: Some(template), literals, token_count }
            }
            _ => LexedStatement { range, token_count, ..Default::default() },
        }))
    }

    fn read_token(&mut self) -> SqlResult<Option<Token>> {
        self.skip_whitespace_and_comments()?;
        let start = self.position;
        let Some(first) = self.peek_byte(0) else { return Ok(None) };
        self.token_count += 1;
        if self.token_count > MAX_TOKEN_COUNT {
            let message = format!("query string exceeds the limit of {MAX_TOKEN_COUNT} tokens");
            let error = SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message);
            return Err(error.with_hint("Use COPY for large amounts of data."));
        }
        let is_digit_next = self.peek_byte(1).is_some_and(|byte| byte.is_ascii_digit());
        let kind = match first {
            b'\'' => self.skip_quoted('\'').map(|()| TokenKind::String)?,
            b'"' => self.read_quoted_identifier()?,
            b'0'..=b'9' => self.read_number(),
            b'.' if is_digit_next => self.read_number(),
            b'$' if is_digit_next => {
                self.position += 1;
                self.skip_while(|byte| byte.is_ascii_digit());
                TokenKind::Parameter
            }
            b'$' => self.read_dollar_quoted()?,
            _ if is_word_byte(first) => self.read_word()?,
            _ => {
                self.position += 1;
                TokenKind::Symbol(first)
            }
        };
        Ok(Some(Token { kind, range: start..self.position }))
    }

    fn skip_whitespace_and_comments(&mut self) -> SqlResult<()> {
        let mut comment_depth = 0usize;
        loop {
            match (self.peek_byte(0), self.peek_byte(1)) {
                (Some(b'/'), Some(b'*')) => {
                    comment_depth += 1;
                    self.position += 2;
                }
                (Some(b'*'), Some(b'/')) if comment_depth > 0 => {
                    comment_depth -= 1;
                    self.position += 2;
                }
                (Some(byte), _) if comment_depth > 0 || byte.is_ascii_whitespace() => {
                    self.position += 1;
                }
                (Some(b'-'), Some(b'-')) => self.skip_while(|byte| !matches!(byte, b'\n' | b'\r')),
                (None, _) if comment_depth > 0 => return Err(build_unterminated_error("comment")),
                _ => return Ok(()),
            }
        }
    }

    fn read_word(&mut self) -> SqlResult<TokenKind> {
        let start = self.position;
        self.skip_while(|byte| is_word_byte(byte) || byte == b'$');
        if self.peek_byte(0) != Some(b'\'') || self.position - start > 1 {
            return Ok(TokenKind::Word);
        }
        if !self.sql[start..self.position].eq_ignore_ascii_case("e") {
            return self.skip_quoted('\'').map(|()| TokenKind::OtherQuoted);
        }
        self.position += 1;
        loop {
            match (self.peek_byte(0), self.peek_byte(1)) {
                (None, _) => return Err(build_unterminated_error("quoted string")),
                (Some(b'\\'), _) | (Some(b'\''), Some(b'\'')) => self.position += 2,
                (Some(b'\''), _) => break self.position += 1,
                _ => self.position += 1,
            }
        }
        Ok(TokenKind::OtherQuoted)
    }

    fn read_quoted_identifier(&mut self) -> SqlResult<TokenKind> {
        let start = self.position;
        self.skip_quoted('"')?;
        if &self.sql[start..self.position] == r#""""# {
            return Err(SqlError::new(SqlState::SYNTAX_ERROR, "zero-length delimited identifier"));
        }
        Ok(TokenKind::OtherQuoted)
    }

    fn read_number(&mut self) -> TokenKind {
        self.skip_while(|byte| byte.is_ascii_digit());
        if self.peek_byte(0) == Some(b'.') {
            self.position += 1;
            self.skip_while(|byte| byte.is_ascii_digit());
        }
        let sign_length = usize::from(matches!(self.peek_byte(1), Some(b'+' | b'-')));
        if matches!(self.peek_byte(0), Some(b'e' | b'E'))
            && self.peek_byte(1 + sign_length).is_some_and(|byte| byte.is_ascii_digit())
        {
            self.position += 1 + sign_length;
            self.skip_while(|byte| byte.is_ascii_digit());
        }
        if self.peek_byte(0).is_some_and(is_word_byte) {
            // The parser decides what `0x1f` or `1_000` means.
            self.skip_while(is_word_byte);
            return TokenKind::Word;
        }
        TokenKind::Number
    }

    fn read_dollar_quoted(&mut self) -> SqlResult<TokenKind> {
        let start = self.position;
        self.position += 1;
        self.skip_while(is_word_byte);
        if self.peek_byte(0) != Some(b'$') {
            return Ok(TokenKind::Parameter);
        }
        let (delimiter, rest) = (&self.sql[start..=self.position], &self.sql[self.position + 1..]);
        let length =
            rest.find(delimiter).ok_or_else(|| build_unterminated_error("dollar-quoted string"))?;
        self.position += 1 + length + delimiter.len();
        Ok(TokenKind::OtherQuoted)
    }

    /// Skips a token that starts and ends with `quote`, in which a doubled `quote` is an escape.
    fn skip_quoted(&mut self, quote: char) -> SqlResult<()> {
        while self.peek_byte(0) == Some(quote as u8) {
            let length = self.sql[self.position + 1..].find(quote);
            self.position += length.ok_or_else(|| build_unterminated_error("quoted string"))? + 2;
        }
        Ok(())
    }

    fn skip_while(&mut self, predicate: impl Fn(u8) -> bool) {
        while self.peek_byte(0).is_some_and(&predicate) {
            self.position += 1;
        }
    }

    fn peek_byte(&self, offset: usize) -> Option<u8> {
        self.sql.as_bytes().get(self.position + offset).copied()
    }
}

/// Copies a statement and replaces its literals.
struct TemplateBuilder {
    template: String,
    literals: Vec<Argument>,
    /// The end of the text that `template` represents so far.
    copied_end: usize,
    /// Whether the next token starts a list item or follows `=`. Only there are a sign, NULL, TRUE and FALSE
    /// certain to be part of a literal.
    is_item_start: bool,
    /// The range of the previous token, if it is a minus sign that starts a list item.
    sign_range: Option<Range<usize>>,
}

impl TemplateBuilder {
    fn new(copied_end: usize) -> Self {
        let (template, literals) = Default::default();
        Self { template, literals, copied_end, is_item_start: false, sign_range: None }
    }

    fn add_token(&mut self, sql: &str, Token { kind, mut range }: Token) {
        let text = &sql[range.clone()];
        let is_word = |word: &str| self.is_item_start && text.eq_ignore_ascii_case(word);
        let literal = match kind {
            TokenKind::Number => {
                // A cast binds tighter than a sign.
                let is_cast = || sql[range.end..].trim_start().starts_with(':');
                match &self.sign_range {
                    Some(sign) if sign.end == range.start && !is_cast() => range.start = sign.start,
                    _ => {}
                }
                Some(Argument::parse_number_literal(&sql[range.clone()]))
            }
            TokenKind::String => {
                let content = &text[1..text.len() - 1];
                let has_quote = content.contains('\'');
                let content = if has_quote { content.replace("''", "'") } else { content.into() };
                Some(Argument::Untyped(content))
            }
            TokenKind::Word if is_word("null") => Some(Argument::Null),
            TokenKind::Word if is_word("true") || is_word("false") => {
                Some(Argument::Typed(ColumnType::Boolean, Value::Boolean(is_word("true"))))
            }
            _ => None,
        };
        let is_sign = self.is_item_start && kind == TokenKind::Symbol(b'-');
        self.sign_range = is_sign.then(|| range.clone());
        self.is_item_start = matches!(kind, TokenKind::Symbol(b'(' | b',' | b'='));
        if let Some(literal) = literal {
            self.template.push_str(&sql[self.copied_end..range.start]);
            self.template.push_str(" $0 ");
            self.copied_end = range.end;
            self.literals.push(literal);
        }
    }
}

/// Returns whether `word` equals one of `keywords`, ignoring case.
pub(super) fn is_one_of(word: &str, keywords: &[&str]) -> bool {
    keywords.iter().any(|keyword| word.eq_ignore_ascii_case(keyword))
}

fn is_word_byte(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || byte == b'_' || !byte.is_ascii()
}

fn build_unterminated_error(token_name: &str) -> SqlError {
    SqlError::new(SqlState::SYNTAX_ERROR, format!("unterminated {token_name}"))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn semicolons_in_quotes_and_comments_do_not_split() {
        let sql = r#"a ';''' "b;" ;; /* ; /* ; */ */ c $t$;$$;$t$ E'\';' -- ;
            ; d"#;
        let statements = split_statements(sql).unwrap();
        let texts: Vec<_> = statements.into_iter().map(|lexed| &sql[lexed.range]).collect();
        assert_eq!(texts, [r#"a ';''' "b;""#, r"c $t$;$$;$t$ E'\';'", "d"]);
    }

    #[test]
    fn statements_that_differ_in_literals_share_a_template() {
        let sql = "INSERT INTO t1 VALUES (1,'it''s',NULL); INSERT INTO t1 VALUES (-2.5e3,'',7)";
        let statements = split_statements(sql).unwrap();
        assert_eq!(
            statements[0].template.as_deref(),
            Some("INSERT INTO t1 VALUES ( $0 , $0 , $0 )")
        );
        assert_eq!(statements[0].template, statements[1].template);
        assert_eq!(statements[0].literals[1..], [Argument::Untyped("it's".into()), Argument::Null]);
        assert_eq!(statements[1].literals[0], Argument::Numeric("-2.5e3".into()));
    }

    #[test]
    fn statement_with_a_parameter_has_no_template() {
        assert_eq!(split_statements("SELECT 1, $1").unwrap()[0].template, None);
    }

    proptest! {
        #[test]
        fn statements_lie_within_the_input(tail in r#"[ '"$;e\\(),./*1é-]{0,24}"#) {
            let sql = format!("select {tail}");
            for statement in split_statements(&sql).unwrap_or_default() {
                prop_assert!(sql.get(statement.range).is_some_and(|text| !text.is_empty()));
            }
        }
    }
}
