//! Where the layers above a peer find each other, such as a game's session and the API that shows it.

use std::any::Any;
use std::sync::Arc;

use tokio::sync::oneshot;

use crate::node::Companions;
use crate::{Node, Pending, lock};

impl Node {
    /// This peer's one value of a type, which is made on first use and outlasts a repair. It must not hold the node.
    #[doc(hidden)]
    pub fn companion<T: Any + Default + Send + Sync>(&self) -> Arc<T> {
        let mut all = lock(&self.state.companions.values);
        all.iter().find_map(|it| it.clone().downcast().ok()).unwrap_or_else(|| {
            let new = Arc::new(T::default());
            all.push(new.clone());
            new
        })
    }

    /// Answers if a session repairs this peer and starts it again. Ask before the peer stops.
    #[doc(hidden)]
    pub fn next_run(&self) -> Pending<Option<Self>> {
        let (reply, answer) = Pending::new(None);
        let mut awaiting = lock(&self.state.companions.awaiting_next_run);
        crate::pending::enlist(&mut awaiting, reply, oneshot::Sender::is_closed);
        answer
    }

    pub(crate) fn pass_companions_to(&self, next: &Self) {
        let Companions { values, awaiting_next_run } = &self.state.companions;
        lock(&next.state.companions.values).clone_from(&lock(values));
        lock(awaiting_next_run).drain(..).for_each(|it| drop(it.send(Some(next.clone()))));
    }
}
