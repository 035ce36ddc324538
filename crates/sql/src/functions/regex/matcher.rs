//! The choice among the matches of a regular expression, by PostgreSQL's rules.
//!
//! The crate `regex` takes the first alternative that matches. PostgreSQL takes the longest match,
//! or the shortest if the first quantifier is not greedy. It then divides that match among the
//! parts of the expression from left to right, by the same rule. An automaton for each part lists
//! the offsets at which it can end.

use std::cell::RefCell;
use std::ops::Range;

use itertools::Either;
use regex::{Regex, RegexBuilder};
use regex_automata::hybrid::dfa::{Cache, DFA};
use regex_automata::nfa::thompson::NFA;
use regex_automata::nfa::thompson::pikevm::PikeVM;
use regex_automata::{Anchored, Input, MatchKind};
use regex_syntax::ast::parse::Parser;
use regex_syntax::ast::{Ast, Repetition, RepetitionKind, RepetitionRange};
use rumordb_types::{SqlError, SqlResult};
use smallvec::SmallVec;

use super::translation::build_syntax_error;
use crate::check_cancellation;
use crate::functions::result_size::ResultSize;

/// The search in a longer text checks for cancellation before each of its passes.
pub(super) const MAX_UNCANCELLABLE_LENGTH: usize = 256;

/// Bounds the recursion over a concatenation, and the memory of its automata.
const MAX_PART_COUNT: usize = 250;

/// Admits `\w{255}`, the largest class with the highest count that PostgreSQL allows.
const MAX_REGEX_BYTES: usize = 32 << 20;

/// A compiled pattern. It finds no further match in a long text once the task is cancelled, so a
/// caller must check for that before it uses a result.
pub(super) struct Matcher {
    /// Finds the start of a match.
    regex: Regex,
    root: Part,
}

struct Part {
    automaton: DFA,
    cache: RefCell<Cache>,
    is_greedy: bool,
    structure: Structure,
}

enum Structure {
    /// The part has no capturing group.
    Opaque,
    Group(usize, Box<Part>),
    Concatenation(Box<[Part; 2]>),
    Alternation(Vec<Part>),
    /// Zero or more times.
    Iteration(Box<Part>),
    Optional(Box<Part>),
}

impl Matcher {
    /// Compiles a result of [`super::translation::translate_pattern`].
    pub(super) fn new(pattern: &str) -> SqlResult<Self> {
        let regex = RegexBuilder::new(pattern)
            .size_limit(MAX_REGEX_BYTES)
            .build()
            .map_err(build_syntax_error)?;
        let tree = Parser::new().parse(pattern).map_err(build_syntax_error)?;
        let mut compiler = Compiler { pattern, part_count: 0, automaton_size: Default::default() };
        Ok(Self { regex, root: compiler.compile_node(&tree)? })
    }

    pub(super) fn get_pattern(&self) -> &str {
        self.regex.as_str()
    }

    /// Returns the size of the automata of all parts.
    pub(super) fn count_bytes(&self) -> usize {
        self.root.count_bytes()
    }

    /// Iterates over the matches in `text`. An empty one can directly follow another.
    pub(super) fn find_matches(&self, text: &str) -> impl Iterator<Item = Range<usize>> {
        let mut offset = Some(0);
        std::iter::from_fn(move || {
            let start = match self.root.automaton.get_nfa().is_always_start_anchored() {
                true => offset.filter(|&offset| offset == 0)?,
                false => self.regex.find_at(text, offset?)?.start(),
            };
            let end = self.root.choose_end(text, start..text.len(), |_| true)?;
            offset = if start < end {
                Some(end)
            } else {
                text[end..].chars().next().map(|next| end + next.len_utf8())
            };
            Some(start..end)
        })
    }

    /// Returns the text of the match at `span`, and then that of each group.
    pub(super) fn find_groups<'a>(
        &self,
        text: &'a str,
        span: Range<usize>,
    ) -> Vec<Option<&'a str>> {
        let mut groups = vec![None; self.regex.captures_len()];
        groups[0] = Some(&text[span.clone()]);
        self.root.assign_groups(text, span, &mut groups);
        groups
    }
}

impl Part {
    fn count_bytes(&self) -> usize {
        let parts = match &self.structure {
            Structure::Opaque => &[],
            Structure::Group(_, part) | Structure::Iteration(part) | Structure::Optional(part) => {
                std::slice::from_ref(&**part)
            }
            Structure::Concatenation(parts) => &parts[..],
            Structure::Alternation(parts) => parts,
        };
        let own_size = self.automaton.get_nfa().memory_usage() + self.cache.borrow().memory_usage();
        own_size + parts.iter().map(Self::count_bytes).sum::<usize>()
    }

    /// Iterates in ascending order over the ends in `span` of the matches at its start.
    fn list_ends(&self, text: &str, span: Range<usize>) -> impl Iterator<Item = usize> {
        let input = Input::new(text).span(span).anchored(Anchored::Yes);
        if self.automaton.get_nfa().look_set_any().contains_word_unicode() && !text.is_ascii() {
            return Either::Left(self.list_ends_by_nfa(text, input).into_iter().rev());
        }
        const FAILURE_CAUSE: &str = "the text has no quit bytes, and cache resets have no limit";
        let (automaton, mut cache) = (&self.automaton, self.cache.borrow_mut());
        let mut state = automaton.start_state_forward(&mut cache, &input).expect(FAILURE_CAUSE);
        let mut offsets = input.start()..input.end() + 1;
        // The automaton reports a match when it has read the byte after it.
        Either::Right(std::iter::from_fn(move || {
            let (cache, mut current) = (&mut *cache, state);
            for offset in offsets.by_ref() {
                let next = match text.as_bytes().get(offset) {
                    Some(&byte) => automaton.next_state(cache, current, byte),
                    None => automaton.next_eoi_state(cache, current),
                };
                current = next.expect(FAILURE_CAUSE);
                if current.is_match() {
                    state = current;
                    return Some(offset);
                } else if current.is_dead() {
                    break;
                }
            }
            offsets = 0..0;
            None
        }))
    }

    /// Returns the ends in descending order. A DFA cannot find word boundaries outside ASCII.
    fn list_ends_by_nfa(&self, text: &str, mut input: Input) -> Vec<usize> {
        let builder =
            PikeVM::builder().configure(PikeVM::config().match_kind(MatchKind::All)).clone();
        let automaton = builder.build_from_nfa(self.automaton.get_nfa().clone());
        let automaton = automaton.expect("the tables of word characters are compiled in");
        let (mut cache, mut ends) = (automaton.create_cache(), Vec::new());
        while let Some(longest) = automaton.find(&mut cache, input.clone()) {
            ends.push(longest.end());
            if longest.is_empty() || is_search_cancelled(text) {
                break;
            }
            input.set_end(longest.end() - 1);
        }
        ends
    }

    fn matches_span(&self, text: &str, span: Range<usize>) -> bool {
        !is_search_cancelled(text) && self.list_ends(text, span.clone()).last() == Some(span.end)
    }

    /// Returns the preferred one of the ends in `span` that satisfy `is_valid`.
    fn choose_end(
        &self,
        text: &str,
        span: Range<usize>,
        is_valid: impl Fn(&usize) -> bool,
    ) -> Option<usize> {
        if is_search_cancelled(text) {
            return None;
        }
        let mut ends = self.list_ends(text, span);
        if self.is_greedy {
            SmallVec::<[_; 64]>::from_iter(ends).into_iter().rfind(is_valid)
        } else {
            ends.find(is_valid)
        }
    }

    /// Fills the `groups` within this part, which matches all of `span`.
    fn assign_groups<'a>(
        &self,
        text: &'a str,
        mut span: Range<usize>,
        groups: &mut [Option<&'a str>],
    ) -> Option<()> {
        let last_part = match &self.structure {
            Structure::Opaque => return None,
            Structure::Group(index, inner) => {
                groups[*index] = Some(&text[span.clone()]);
                inner
            }
            Structure::Concatenation(parts) => {
                let middle = parts[0].choose_end(text, span.clone(), |&middle| {
                    parts[1].matches_span(text, middle..span.end)
                })?;
                parts[0].assign_groups(text, span.start..middle, groups);
                span.start = middle;
                &parts[1]
            }
            Structure::Alternation(parts) => {
                parts.iter().find(|part| part.matches_span(text, span.clone()))?
            }
            Structure::Iteration(inner) | Structure::Optional(inner) if span.is_empty() => {
                Some(&**inner)
                    .filter(|inner| inner.is_greedy && inner.matches_span(text, span.clone()))?
            }
            Structure::Optional(inner) => inner,
            Structure::Iteration(inner) => loop {
                let is_valid = |&middle: &usize| {
                    middle > span.start && self.matches_span(text, middle..span.end)
                };
                match inner.choose_end(text, span.clone(), is_valid)? {
                    end if end == span.end => break inner,
                    end => span.start = end,
                }
            },
        };
        last_part.assign_groups(text, span, groups)
    }
}

fn is_search_cancelled(text: &str) -> bool {
    text.len() > MAX_UNCANCELLABLE_LENGTH && check_cancellation().is_err()
}

/// The quantifiers and groups of a sequence of nodes.
#[derive(Clone, Copy, Default)]
struct Summary {
    /// Whether the first quantifier or alternation prefers the longest match.
    is_greedy: Option<bool>,
    /// Whether there are both greedy and non-greedy quantifiers.
    is_mixed: bool,
    has_group: bool,
}

impl Summary {
    fn from_node(node: &Ast) -> Self {
        let build_initial = |is_greedy| Self { is_greedy, ..Self::default() };
        match node {
            Ast::Group(group) => {
                Self { has_group: group.is_capturing(), ..Self::default() }.append_node(&group.ast)
            }
            Ast::Concat(sequence) => sequence.asts.iter().fold(Self::default(), Self::append_node),
            Ast::Alternation(choice) => {
                choice.asts.iter().fold(build_initial(Some(true)), Self::append_node)
            }
            Ast::Repetition(repetition) => {
                let is_fixed = matches!(
                    repetition.op.kind,
                    RepetitionKind::Range(RepetitionRange::Exactly(_))
                );
                build_initial((!is_fixed).then_some(repetition.greedy)).append_node(&repetition.ast)
            }
            _ => Self::default(),
        }
    }

    fn append_node(self, node: &Ast) -> Self {
        let next = Self::from_node(node);
        Self {
            is_greedy: self.is_greedy.or(next.is_greedy),
            is_mixed: self.is_mixed
                || next.is_mixed
                || self
                    .is_greedy
                    .zip(next.is_greedy)
                    .is_some_and(|(first, second)| first != second),
            has_group: self.has_group || next.has_group,
        }
    }
}

struct Compiler<'a> {
    pattern: &'a str,
    part_count: usize,
    automaton_size: ResultSize,
}

impl Compiler<'_> {
    #[recursive::recursive]
    fn compile_node(&mut self, node: &Ast) -> SqlResult<Part> {
        let structure = match node {
            _ if !Summary::from_node(node).has_group => Structure::Opaque,
            Ast::Group(group) => match group.capture_index() {
                Some(index) => {
                    Structure::Group(index as usize, self.compile_node(&group.ast)?.into())
                }
                None => return self.compile_node(&group.ast),
            },
            Ast::Concat(sequence) => return self.compile_sequence(&sequence.asts),
            Ast::Alternation(choice) => Structure::Alternation(
                choice.asts.iter().map(|node| self.compile_node(node)).collect::<SqlResult<_>>()?,
            ),
            Ast::Repetition(repetition) => {
                self.compile_repetition(repetition, Summary::from_node(node))?
            }
            _ => Structure::Opaque,
        };
        self.build_part(
            &self.format_nodes(std::slice::from_ref(node)),
            Summary::from_node(node),
            structure,
        )
    }

    /// Adjacent nodes without groups and with equal greediness form one part.
    #[recursive::recursive]
    fn compile_sequence(&mut self, nodes: &[Ast]) -> SqlResult<Part> {
        if let [node] = nodes {
            return self.compile_node(node);
        }
        let (mut summary, mut prefix_length) = (Summary::default(), 0);
        for node in nodes {
            summary = summary.append_node(node);
            prefix_length += usize::from(!summary.has_group && !summary.is_mixed);
        }
        let (prefix, rest) = nodes.split_at(prefix_length.max(1));
        let structure = match summary.has_group {
            true => Structure::Concatenation(
                [self.compile_sequence(prefix)?, self.compile_sequence(rest)?].into(),
            ),
            false => Structure::Opaque,
        };
        self.build_part(&self.format_nodes(nodes), summary, structure)
    }

    fn compile_repetition(
        &mut self,
        repetition: &Repetition,
        summary: Summary,
    ) -> SqlResult<Structure> {
        let (min_count, max_count) = match repetition.op.kind {
            RepetitionKind::ZeroOrOne => (0, Some(1)),
            RepetitionKind::ZeroOrMore => (0, None),
            RepetitionKind::OneOrMore => (1, None),
            RepetitionKind::Range(RepetitionRange::Exactly(count)) => (count, Some(count)),
            RepetitionKind::Range(RepetitionRange::AtLeast(count)) => (count, None),
            RepetitionKind::Range(RepetitionRange::Bounded(low, high)) => (low, Some(high)),
        };
        let last = self.compile_node(&repetition.ast)?;
        Ok(match (min_count, max_count) {
            (_, Some(0)) => Structure::Opaque,
            (0, None) => Structure::Iteration(last.into()),
            (0, Some(1)) => Structure::Optional(last.into()),
            (0, Some(count)) => {
                return Err(SqlError::unsupported(format_args!(
                    "a capturing group with the quantifier {{0,{count}}}"
                )));
            }
            // The groups are those of the last repetition, after the others have taken their share.
            _ => {
                let operand = self.format_nodes(std::slice::from_ref(&repetition.ast));
                let limit = max_count.map_or(String::new(), |count| (count - 1).to_string());
                let others = self.build_part(
                    &format!("{operand}{{{},{limit}}}", min_count - 1),
                    summary,
                    Structure::Opaque,
                )?;
                Structure::Concatenation([others, last].into())
            }
        })
    }

    fn format_nodes(&self, nodes: &[Ast]) -> String {
        nodes
            .iter()
            .map(|node| &self.pattern[node.span().start.offset..node.span().end.offset])
            .collect()
    }

    fn build_part(
        &mut self,
        pattern: &str,
        summary: Summary,
        structure: Structure,
    ) -> SqlResult<Part> {
        self.part_count += 1;
        if self.part_count > MAX_PART_COUNT {
            return Err(SqlError::unsupported(format_args!(
                "a regular expression whose groups divide it into more than {MAX_PART_COUNT} parts"
            )));
        }
        let config = DFA::config().match_kind(MatchKind::All).skip_cache_capacity_check(true);
        let nfa = NFA::new(pattern).map_err(build_syntax_error)?;
        self.automaton_size.add_bytes(nfa.memory_usage())?;
        let automaton = DFA::builder()
            .configure(config.unicode_word_boundary(true))
            .build_from_nfa(nfa)
            .map_err(build_syntax_error)?;
        Ok(Part {
            cache: automaton.create_cache().into(),
            automaton,
            is_greedy: summary.is_greedy.unwrap_or(true),
            structure,
        })
    }
}
