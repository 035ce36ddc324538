//! Queries with the shapes that the planner's rewrites match, which other random queries rarely have.
//!
//! They are expansions of the rule `query` in `rewrite_shapes.txt`. Each line there is `name: text`,
//! and several lines with one name are alternatives. In a text, `{a|b}` is a choice and `$name`
//! expands a rule. `$name1` does so once, and repeats that expansion in the rest of the query.

use std::collections::HashMap;

use super::Generator;

const GRAMMAR: &str = include_str!("rewrite_shapes.txt");

/// The expansion of each rule that was used as `$name1`.
type Bindings = HashMap<&'static str, String>;

impl Generator<'_> {
    pub(super) fn generate_rewrite_shape(&mut self) -> String {
        self.expand_rule("query", &mut Bindings::new())
    }

    fn expand_rule(&mut self, name: &str, bindings: &mut Bindings) -> String {
        let alternatives: Vec<_> = GRAMMAR
            .lines()
            .filter_map(|line| line.strip_prefix(name)?.strip_prefix(": "))
            .collect();
        self.expand_choice(&alternatives, bindings)
    }

    fn expand_choice(&mut self, alternatives: &[&'static str], bindings: &mut Bindings) -> String {
        self.generate_part(|this| {
            let (mut text, mut sql) = (this.pick_option(alternatives), String::new());
            while let Some(start) = text.find(['{', '$']) {
                sql += &text[..start];
                let (expansion, rest) = this.expand_prefix(&text[start..], bindings);
                sql += &expansion;
                text = rest;
            }
            sql + text
        })
    }

    /// Returns the expansion of the choice or rule at the start of `text`, and the text after it.
    fn expand_prefix(
        &mut self,
        text: &'static str,
        bindings: &mut Bindings,
    ) -> (String, &'static str) {
        let Some(text) = text.strip_prefix('$') else {
            let (alternatives, rest) = split_choice(text);
            return (self.expand_choice(&alternatives, bindings), rest);
        };
        let rest = text.trim_start_matches(|letter| matches!(letter, 'a'..='z' | '_'));
        let name = &text[..text.len() - rest.len()];
        let Some(rest) = rest.strip_prefix('1') else {
            return (self.expand_rule(name, bindings), rest);
        };
        if !bindings.contains_key(name) {
            let expansion = self.expand_rule(name, bindings);
            bindings.insert(name, expansion);
        }
        (bindings[name].clone(), rest)
    }
}

/// Returns the alternatives of the choice at the start of `text`, and the text after it.
fn split_choice(text: &str) -> (Vec<&str>, &str) {
    let (mut alternatives, mut start, mut depth) = (Vec::new(), 1, 0);
    for (index, character) in text.char_indices() {
        if depth == 1 && matches!(character, '|' | '}') {
            alternatives.push(&text[start..index]);
            start = index + 1;
        }
        depth += i32::from(character == '{') - i32::from(character == '}');
        if depth == 0 {
            break;
        }
    }
    (alternatives, &text[start..])
}
