//! Order statistics over small samples.

/// The quantile of some values: the one that this `share` of them does not exceed. Returns `None` if there
/// are none.
pub(crate) fn quantile<T: PartialOrd + Copy>(
    values: impl Iterator<Item = T>,
    share: f64,
) -> Option<T> {
    let mut values: Vec<T> = values.collect();
    let index = (values.len().checked_sub(1)? as f64 * share).round() as usize;
    let order = |a: &T, b: &T| a.partial_cmp(b).unwrap_or(std::cmp::Ordering::Equal);
    Some(*values.select_nth_unstable_by(index, order).1)
}
