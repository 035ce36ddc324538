//! The open stage that the planner extends, and what is known of where its rows are.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::physical_plan::{ExecutionPlan, ExecutionPlanProperties};
use itertools::Itertools;
use rumordb_types::PartitionId;

use crate::estimate::Estimate;

/// The physical plan of a stage that has no consumer yet.
#[derive(Clone)]
pub(super) struct Fragment {
    pub plan: Arc<dyn ExecutionPlan>,
    pub location: Location,
    /// The key by which the rows are divided among the tasks, if there is one.
    pub split: Option<HashSplit>,
    /// The output of all tasks together.
    pub estimate: Estimate,
    /// The estimated rows that the stage's leaves read, or that its cross joins produce.
    pub input_row_count: f64,
    /// The hash-split tables that the stage scans.
    pub table_names: Vec<String>,
    /// Whether every run of a task is known to produce the same rows, or partial aggregates of them.
    pub is_repeatable: bool,
    /// Whether the only leaf reads so few rows that a task of its own for each partition would cost more.
    pub is_selective: bool,
    /// The decisions that `EXPLAIN` shows for the stage.
    pub notes: Vec<String>,
}

/// The tasks that run a fragment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Location {
    /// Not decided: any task can compute all rows, and each gets the same ones.
    Replicated,
    /// One task on the coordinator.
    Coordinator,
    /// One task per storage partition. With a list, the other partitions would produce no row.
    Partitions(Option<Vec<PartitionId>>),
    /// This many tasks on any nodes.
    Tasks(usize),
}

/// States that each row is in the task whose hash range holds the hash of its key.
#[derive(Clone, Debug)]
pub(super) struct HashSplit {
    /// For each part of the key, the indices of the columns that hold it. None is empty.
    pub key_columns: Vec<Vec<usize>>,
    /// Whether equal keys are also in the same output partition of the task's plan.
    pub is_split_among_threads: bool,
}

impl Fragment {
    /// Returns a fragment that consists of the leaf `plan`.
    pub fn new(plan: Arc<dyn ExecutionPlan>, location: Location, estimate: Estimate) -> Self {
        Self {
            plan,
            location,
            split: None,
            input_row_count: estimate.row_count,
            estimate,
            table_names: Vec::new(),
            is_repeatable: false,
            is_selective: false,
            notes: Vec::new(),
        }
    }

    /// Returns the fragment of `plan`, whose inputs are the plans of `inputs`. It has the estimate
    /// of the first input until the caller sets its own.
    pub fn combine(plan: Arc<dyn ExecutionPlan>, location: Location, inputs: Vec<Self>) -> Self {
        let mut combined = Self::new(plan, location, inputs[0].estimate.clone());
        combined.input_row_count = inputs.iter().map(|input| input.input_row_count).sum();
        for input in inputs {
            combined.table_names.extend(input.table_names);
            combined.notes.extend(input.notes);
        }
        combined
    }

    /// Puts the operators that `build` returns on top of the plan.
    pub fn map_plan(
        mut self,
        build: impl FnOnce(Arc<dyn ExecutionPlan>) -> Result<Arc<dyn ExecutionPlan>>,
    ) -> Result<Self> {
        self.plan = build(self.plan)?;
        Ok(self)
    }

    /// Adds a line to the stage's description.
    pub fn add_note(mut self, note: impl Into<String>) -> Self {
        self.notes.push(note.into());
        self
    }

    /// Makes one task compute a replicated fragment, so that each of its rows exists once.
    pub fn evaluate_once(&mut self) {
        if self.location == Location::Replicated {
            self.location = Location::Coordinator;
        }
    }

    /// Returns the number of threads that each task uses.
    pub fn get_thread_count(&self) -> usize {
        self.plan.output_partitioning().partition_count()
    }

    /// Returns the split, if it puts rows that agree in `columns` in the same task.
    pub fn find_split_within(&self, columns: &[Option<usize>]) -> Option<&HashSplit> {
        self.split.as_ref().filter(|split| split.find_positions(columns).is_some())
    }
}

impl Location {
    /// Returns the location where fragments of both locations run in one stage, if there is one.
    pub fn merge(&self, other: &Self) -> Option<Self> {
        match (self, other) {
            (Self::Partitions(first), Self::Partitions(second)) => {
                let lists = first.as_ref().zip(second.as_ref());
                let merge = |(first, second): (&Vec<_>, &Vec<_>)| {
                    first.iter().chain(second).copied().sorted().dedup().collect()
                };
                Some(Self::Partitions(lists.map(merge)))
            }
            _ => (self == other).then(|| self.clone()),
        }
    }
}

impl HashSplit {
    /// Returns the split by `columns`, unless one of them is a computed value.
    pub fn from_columns(columns: &[Option<usize>], is_split_among_threads: bool) -> Option<Self> {
        let key_columns =
            columns.iter().map(|column| Some(vec![(*column)?])).collect::<Option<_>>()?;
        Some(Self { key_columns, is_split_among_threads })
    }

    /// Returns the split of an output whose column `i` repeats the input column `sources[i]`.
    pub fn map_columns(&self, sources: &[Option<usize>]) -> Option<Self> {
        let map_part = |columns: &Vec<usize>| {
            let is_copy =
                |source: &Option<usize>| source.is_some_and(|index| columns.contains(&index));
            Some(sources.iter().positions(is_copy).collect_vec())
                .filter(|copies| !copies.is_empty())
        };
        let key_columns = self.key_columns.iter().map(map_part).collect::<Option<_>>()?;
        Some(Self { key_columns, is_split_among_threads: self.is_split_among_threads })
    }

    /// Returns, for each part of the key, its first position in `columns`, if all parts occur.
    pub fn find_positions(&self, columns: &[Option<usize>]) -> Option<Vec<usize>> {
        Some(self.map_columns(columns)?.key_columns.iter().map(|copies| copies[0]).collect())
    }
}
