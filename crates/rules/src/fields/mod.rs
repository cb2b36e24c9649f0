//! A state as the entries of a store.
//!
//! Each field of a struct is one entry, whose value is its JSON. A table's is empty, and each of its rows has the
//! key `field\0row`. A tuple struct's fields are named `0`, `1` and so on, and any other state is the one field `0`.

mod load;
mod save;

pub(crate) use load::load;
pub(crate) use save::{names, save, tables};

/// The names of a tuple struct's fields.
const NUMBERS: [&str; 16] =
    ["0", "1", "2", "3", "4", "5", "6", "7", "8", "9", "10", "11", "12", "13", "14", "15"];

/// A key, and its new value unless it is to be deleted.
pub type Write = (String, Option<Vec<u8>>);

/// A store that does not change while a state reads it.
pub trait Source: Send + Sync {
    /// The value of a field, or with `row` of a table's row.
    fn get(&self, field: &str, row: Option<&str>) -> Option<Vec<u8>>;
    /// The table's next row after this one, which need not exist, or else its first.
    fn next(&self, field: &str, row: Option<&str>, backwards: bool) -> Option<String>;
    /// How many rows a table has.
    fn count(&self, field: &str) -> usize;
    /// The names of all fields.
    fn fields(&self) -> Vec<String>;
}
