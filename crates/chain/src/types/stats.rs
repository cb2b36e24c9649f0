//! Order statistics over small samples.

/// Most samples have a value for each link, and cannot tell their number in advance.
const USUAL_VALUES: usize = 48;

/// The value that this share of the values does not pass.
pub fn quantile<T: PartialOrd + Copy>(values: impl Iterator<Item = T>, share: f64) -> Option<T> {
    let mut values = values.fold(Vec::with_capacity(USUAL_VALUES), |mut all, value| {
        all.push(value);
        all
    });
    let index = (values.len().checked_sub(1)? as f64 * share).round() as usize;
    let order = |a: &T, b: &T| a.partial_cmp(b).unwrap_or(std::cmp::Ordering::Equal);
    Some(*values.select_nth_unstable_by(index, order).1)
}
