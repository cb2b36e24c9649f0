//! Where the layers above a peer find each other, such as a game's session and the API that shows it.

use std::any::Any;
use std::sync::{Arc, Mutex};

use crate::{Node, lock};

#[derive(Default)]
pub(crate) struct Companions(Mutex<Vec<Arc<dyn Any + Send + Sync>>>);

impl Node {
    /// This run's one value of a type, which is made on first use. It must not hold the node.
    #[doc(hidden)]
    pub fn companion<T: Any + Default + Send + Sync>(&self) -> Arc<T> {
        let mut all = lock(&self.state.companions.0);
        all.iter().find_map(|it| it.clone().downcast().ok()).unwrap_or_else(|| {
            let new = Arc::new(T::default());
            all.push(new.clone());
            new
        })
    }
}
