//! A game's session starts its peer again after a repair. A stop or a leave then reaches that run too.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;

use tokio::sync::mpsc::WeakUnboundedSender;

use crate::node::{Farewell, NextRun, State};
use crate::order::Order;
use crate::{Node, Pending, StartError, Stopped, lock};

fn end(
    state: &State,
    orders: &WeakUnboundedSender<Order>,
    order: Order,
    farewell: Box<dyn Farewell>,
) {
    let mut next_run = lock(&state.next_run);
    match &mut *next_run {
        NextRun::Beginning(farewells) => return farewells.push(farewell),
        NextRun::Begun(next, orders) => {
            if let Some(next) = next.upgrade() {
                return end(&next, orders, order, farewell);
            }
        }
        NextRun::Allowed | NextRun::Forbidden => *next_run = NextRun::Forbidden,
    }
    drop(next_run);
    if let Some(orders) = orders.upgrade() {
        _ = orders.send(order);
    }
    state.say_when_stopped(farewell);
}

impl Node {
    /// Gives the newest run an order that ends it, and allows no other.
    pub(crate) fn end<T: Send + 'static>(
        &self,
        order: Order,
        answer: fn(Stopped) -> T,
    ) -> Pending<T> {
        let (reply, pending) = Pending::new(answer(Stopped::Shutdown));
        end(&self.state, &self.orders.downgrade(), order, Box::new((reply, answer)));
        pending
    }

    /// Stops this run, and allows a next one.
    #[doc(hidden)]
    pub fn stop_for_repair(&self) -> Pending<Stopped> {
        _ = self.orders.send(Order::Stop);
        self.stopped()
    }

    /// Begins the next run of a peer that has stopped. It gives none if the program has called `stop` or `leave`.
    #[doc(hidden)]
    pub fn run_again(
        &self,
        start: impl FnOnce() -> Result<Self, StartError>,
    ) -> Option<Result<Self, StartError>> {
        match &mut *lock(&self.state.next_run) {
            next_run @ NextRun::Allowed => *next_run = NextRun::Beginning(Vec::new()),
            _ => return None,
        }
        let started = catch_unwind(AssertUnwindSafe(start));
        let next = started.as_ref().ok().and_then(|it| it.as_ref().ok());
        let begun = next.map_or(NextRun::Forbidden, |it| {
            NextRun::Begun(Arc::downgrade(&it.state), it.orders.downgrade())
        });
        let before = std::mem::replace(&mut *lock(&self.state.next_run), begun);
        let NextRun::Beginning(farewells) = before else {
            unreachable!("only this ends a beginning")
        };
        let is_wanted = farewells.is_empty();
        next.filter(|_| is_wanted).into_iter().for_each(|it| self.pass_companions_to(it));
        next.filter(|_| !is_wanted).into_iter().for_each(|it| it.stop().wait());
        farewells.into_iter().for_each(|it| it.say(Stopped::Shutdown));
        Some(started.unwrap_or_else(|panic| resume_unwind(panic))).filter(|_| is_wanted)
    }
}
