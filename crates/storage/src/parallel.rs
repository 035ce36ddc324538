//! The division of one call's work among threads, which end before the call returns.

use itertools::Itertools;
use parking_lot::Mutex;

/// Applies `function` to each of `items` on a thread of its own, to the first on the caller's.
pub(crate) fn map_in_parallel<T: Send, R: Send>(
    items: impl IntoIterator<Item = T>,
    function: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    let (mut items, function) = (items.into_iter(), &function);
    let first_item = items.next();
    std::thread::scope(|scope| {
        let threads: Vec<_> = items.map(|item| scope.spawn(move || function(item))).collect();
        let first_result = first_item.map(function);
        let other_results = threads.into_iter().map(|thread| {
            thread.join().unwrap_or_else(|payload| std::panic::resume_unwind(payload))
        });
        first_result.into_iter().chain(other_results).collect()
    })
}

/// Applies `function` to each of `items` on at most `thread_count` threads, and keeps their order.
pub fn map_on_threads<T: Send, R: Send>(
    items: Vec<T>,
    thread_count: usize,
    function: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    let thread_count = thread_count.min(items.len());
    if thread_count <= 1 {
        return items.into_iter().map(function).collect();
    }
    let queue = Mutex::new(items.into_iter().enumerate());
    let results = map_in_parallel(0..thread_count, |_| {
        let items = std::iter::from_fn(|| queue.lock().next());
        items.map(|(index, item)| (index, function(item))).collect_vec()
    });
    results
        .into_iter()
        .kmerge_by(|left, right| left.0 < right.0)
        .map(|(_, result)| result)
        .collect()
}
