//! Tests of the public interface against Arrow arrays as the model.

mod corruption;
mod encoding_choice;
mod generator;
mod read_ahead;
mod round_trip;
mod row_search;
