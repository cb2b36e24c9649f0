//! Order statistics over small samples.

/// The value that this share of the values does not pass.
pub(crate) fn quantile<T: PartialOrd + Copy>(
    values: impl Iterator<Item = T>,
    share: f64,
) -> Option<T> {
    let mut values: Vec<T> = values.collect();
    let index = (values.len().checked_sub(1)? as f64 * share).round() as usize;
    let order = |a: &T, b: &T| a.partial_cmp(b).unwrap_or(std::cmp::Ordering::Equal);
    Some(*values.select_nth_unstable_by(index, order).1)
}

/// The commonest value, and how often it occurs.
pub(crate) fn plurality<T: Copy + Ord>(values: &[T]) -> Option<(usize, T)> {
    let mut best: Option<(usize, T)> = None;
    for (index, &value) in values.iter().enumerate() {
        if best.is_none_or(|(_, leader)| leader != value) {
            best = best.max(Some((values[index..].iter().filter(|&&v| v == value).count(), value)));
        }
        if best.is_some_and(|(count, _)| 2 * count > values.len()) {
            break;
        }
    }
    best
}
