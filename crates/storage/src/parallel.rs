//! The division of one call's work among threads, which end before the call returns.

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
