//! One key's place in a table.

/// A row that may or may not exist, from [`Table::entry`](super::Table::entry).
pub struct Entry<'a, K, V> {
    pub(super) key: K,
    pub(super) slot: &'a mut Option<(K, V)>,
    pub(super) gained: &'a mut isize,
}

impl<'a, K, V> Entry<'a, K, V> {
    /// The row's value, which `make` supplies if there is none.
    pub fn or_insert_with(self, make: impl FnOnce() -> V) -> &'a mut V {
        *self.gained += isize::from(self.slot.is_none());
        &mut self.slot.get_or_insert_with(|| (self.key, make())).1
    }

    /// The row's value, which becomes `value` if there is none.
    pub fn or_insert(self, value: V) -> &'a mut V {
        self.or_insert_with(|| value)
    }

    /// The row's value, which becomes the default if there is none.
    pub fn or_default(self) -> &'a mut V
    where
        V: Default,
    {
        self.or_insert_with(V::default)
    }

    /// Changes the value, if there is one.
    pub fn and_modify(self, change: impl FnOnce(&mut V)) -> Self {
        if let Some((_, value)) = self.slot {
            change(value);
        }
        self
    }
}
