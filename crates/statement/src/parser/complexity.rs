//! Bounds the depth of a statement's syntax tree and plan from its tokens alone.
//!
//! The parser builds a left-deep tree for `a + b + ...` or `a UNION b UNION ...` without recursion,
//! but cloning, planning and dropping that tree recurse. So the check precedes parsing. Tokens do not
//! tell a keyword from a name, so [`super::dialect`] also measures the trees that the parser builds.

use rumordb_types::SqlResult;

use super::lexer::{TokenKind, is_one_of};
use crate::limits::{
    MAX_EXPRESSION_DEPTH, MAX_NESTING_DEPTH, MAX_RELATION_COUNT, check_complexity,
};

const OPERATOR_KEYWORDS: [&str; 20] = [
    "and", "or", "xor", "not", "is", "isnull", "notnull", "in", "like", "ilike", "similar",
    "regexp", "rlike", "between", "at", "collate", "overlaps", "operator", "member", "interval",
];
const RELATION_KEYWORDS: [&str; 8] =
    ["select", "values", "join", "union", "intersect", "except", "minus", "explain"];
const CLAUSE_KEYWORDS: [&str; 8] =
    ["select", "where", "group", "having", "window", "order", "limit", "returning"];

/// The state of the check for one statement.
#[derive(Default)]
pub(super) struct ComplexityCheck {
    /// The innermost open group.
    group: Group,
    enclosing_groups: Vec<Group>,
    relation_count: usize,
    is_after_distinct: bool,
    is_in_operator: bool,
    is_after_period: bool,
    is_after_pivot: bool,
    /// Whether the first word is `REVOKE`, whose `FROM` lists roles.
    is_revocation: Option<bool>,
}

/// A statement, a CASE expression, or the tokens between a pair of parentheses or brackets.
#[derive(Default)]
struct Group {
    /// The operators of the current list item.
    operator_count: usize,
    /// The depth of the deepest group in the current list item.
    child_depth: usize,
    /// The depth of the deepest finished list item.
    depth: usize,
    is_in_from_clause: bool,
    is_case: bool,
}

impl Group {
    fn finish_item(&mut self) -> usize {
        self.depth = self.depth.max(self.operator_count + self.child_depth);
        (self.operator_count, self.child_depth) = (0, 0);
        self.depth
    }
}

impl ComplexityCheck {
    pub(super) fn add_token(&mut self, kind: TokenKind, text: &str) -> SqlResult<()> {
        let was_in_operator = std::mem::take(&mut self.is_in_operator);
        let is_after_period = std::mem::take(&mut self.is_after_period);
        // Each `PIVOT` or `UNPIVOT` clause wraps the table before it.
        if std::mem::replace(&mut self.is_after_pivot, is_one_of(text, &["pivot", "unpivot"])) {
            self.relation_count += usize::from(is_one_of(text, &["(", "include", "exclude"]));
        }
        match kind {
            TokenKind::Symbol(b'(') => self.open_group(false)?,
            TokenKind::Symbol(b'[') => {
                self.group.operator_count += 1;
                self.open_group(false)?;
            }
            TokenKind::Symbol(b')' | b']') => self.close_group(),
            TokenKind::Symbol(b',') => {
                self.relation_count += usize::from(self.group.is_in_from_clause);
                self.group.finish_item();
            }
            TokenKind::Symbol(b'.') => self.is_after_period = true,
            TokenKind::Symbol(symbol) => {
                // These characters only continue an operator, as in `<=` and `::`.
                let is_continuation = was_in_operator && matches!(symbol, b'=' | b'>' | b':');
                self.group.operator_count += usize::from(!is_continuation);
                self.is_in_operator = !is_continuation;
            }
            TokenKind::Word if !is_after_period => self.add_word(text)?,
            _ => {}
        }
        Ok(())
    }

    pub(super) fn finish_statement(mut self) -> SqlResult<()> {
        while !self.enclosing_groups.is_empty() {
            self.close_group();
        }
        check_complexity(
            self.group.finish_item(),
            MAX_EXPRESSION_DEPTH,
            "operators in one expression",
        )?;
        check_complexity(
            self.relation_count,
            MAX_RELATION_COUNT,
            "subqueries, joins and set operations",
        )
    }

    fn add_word(&mut self, word: &str) -> SqlResult<()> {
        let is_after_distinct =
            std::mem::replace(&mut self.is_after_distinct, is_one_of(word, &["distinct"]));
        self.group.operator_count += usize::from(is_one_of(word, &OPERATOR_KEYWORDS));
        self.relation_count += usize::from(is_one_of(word, &RELATION_KEYWORDS));
        let is_revocation = *self.is_revocation.get_or_insert_with(|| is_one_of(word, &["revoke"]));
        if is_one_of(word, &["from", "using"]) && !is_after_distinct {
            self.group.is_in_from_clause = !is_revocation;
        } else if is_one_of(word, &CLAUSE_KEYWORDS) {
            self.group.is_in_from_clause = false;
        } else if is_one_of(word, &["case"]) {
            self.open_group(true)?;
        } else if self.group.is_case && is_one_of(word, &["when"]) {
            self.group.finish_item();
        } else if self.group.is_case && is_one_of(word, &["end"]) {
            self.close_group();
        }
        Ok(())
    }

    fn open_group(&mut self, is_case: bool) -> SqlResult<()> {
        let group = Group { is_case, ..Group::default() };
        self.enclosing_groups.push(std::mem::replace(&mut self.group, group));
        check_complexity(self.enclosing_groups.len(), MAX_NESTING_DEPTH, "levels of nesting")
    }

    fn close_group(&mut self) {
        if let Some(parent) = self.enclosing_groups.pop() {
            let depth = std::mem::replace(&mut self.group, parent).finish_item();
            self.group.child_depth = self.group.child_depth.max(depth + 1);
        }
    }
}
