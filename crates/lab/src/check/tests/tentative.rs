//! Bugs planted in a tentative stream.

use murmuration_core::Tentative::{self as Guess, Confirmed, Likely, Withdrawn};

use super::*;

type Guesses = Vec<(Micros, Guess)>;

/// A perfect run in which one peer guesses each event 300 ms early, with this change to its guesses.
fn guessing(change: impl FnOnce(&mut Guesses, Event)) -> Trial {
    let (mut trial, mut guesses) = (Trial::new(""), Vec::new());
    let events = Vec::from_iter(trial.streams[PEER].iter().filter_map(|item| match item {
        Item::Event(at, event) => Some((*at, event.clone())),
        _ => None,
    }));
    for (at, Event { id, position, payload }) in events.clone() {
        guesses.extend([(at - 300 * MS, Likely { id, payload }), (at, Confirmed { id, position })]);
    }
    change(&mut guesses, events[AT].1.clone());
    for (at, item) in guesses {
        trial.more.push((PEER as u32, at, Box::new(move || What::Tentative(Some(item.clone())))));
    }
    trial
}

#[test]
fn right_guesses_and_a_withdrawn_one_are_measured() {
    let trial = guessing(|guesses, Event { id, payload, .. }| {
        let (id, at) = (EventId { sequence: 999, ..id }, guesses[2 * AT].0);
        guesses.extend([(at, Likely { id, payload }), (at + SECOND, Withdrawn { id })]);
    });
    let figures = trial.report().figures.tentative;
    assert_eq!(trial.breaches(), []);
    assert_eq!((figures.peers, figures.p99, figures.final_p99), (1, 201, 501));
    assert_eq!((figures.p99_lead_ms, figures.foreseen_share), (300, 1.0));
    assert_eq!((figures.withdrawn, figures.wrong_rounds), (1, 1));
    assert_eq!(figures.wrong_share, 1.0 / figures.rounds as f64);
}

#[test]
fn a_guess_that_is_not_settled_once_and_truly_is_caught() {
    const OUTCOME: usize = 2 * AT + 1;
    let bugs: [fn(&mut Guesses, Event); 6] = [
        |guesses, _| _ = guesses.remove(OUTCOME),
        |guesses, _| _ = guesses.remove(OUTCOME - 1),
        |guesses, _| guesses.push(guesses[OUTCOME].clone()),
        |guesses, it| guesses[OUTCOME].1 = Withdrawn { id: it.id },
        |guesses, it| guesses[OUTCOME].1 = Confirmed { id: it.id, position: it.position + 1 },
        |guesses, it| guesses[OUTCOME - 1].1 = Likely { id: it.id, payload: "other".into() },
    ];
    for (number, bug) in bugs.into_iter().enumerate() {
        assert_eq!(guessing(bug).breaches(), [Tentative], "bug {number}");
    }
}
