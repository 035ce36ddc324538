//! Vectors that serve as maps of a few elements.

/// Returns the first of `elements` that satisfies `predicate`, or else appends the result of `build_element`.
/// The capacity of `elements` grows by only that element.
pub fn find_or_append<T>(
    elements: &mut Vec<T>,
    predicate: impl Fn(&T) -> bool,
    build_element: impl FnOnce() -> T,
) -> &mut T {
    let index = elements.iter().position(predicate).unwrap_or(elements.len());
    if index == elements.len() {
        elements.reserve_exact(1);
        elements.push(build_element());
    }
    &mut elements[index]
}
