//! Tries every small tree of recoveries against a model that spells each history out, round by round.

use super::*;
use crate::change::{Application, Recovery};
use crate::types::{Contact, Identity, Roll, Scheme, World};

const RECOVERIES: u64 = 5;
const ROUNDS: u64 = 5;

/// For each round from the first, the history that added it.
type Spelling = Vec<HistoryId>;

/// Every other round has an event, so that some rounds are given up with none.
fn position(round: u64) -> Position {
    Position(round / 2)
}

fn recovery(history: u64, previous: u64, after: u64) -> Countersigned {
    let key = Identity::from_secret([1; 32]);
    let (world, previous) = (World::new(key.id()), HistoryId(previous));
    let roll = Roll {
        caller: key.id(),
        is_member: true,
        history: previous,
        latest_history: previous,
        head: Round(after),
        position: position(after),
        chain: [0; 16],
        survivors: Vec::new(),
        missing: Vec::new(),
        shortfall: Default::default(),
    };
    let contact = Contact { id: key.id(), addr: ([127, 0, 0, 1], 1).into(), relay: None };
    let own = Application::new((&world.id(), Scheme::Insecure), &key, contact, Round(after), 0);
    let terms = Recovery::named(&world, &key, &roll, HistoryId(history));
    Countersigned::new(&world.id(), &key, (terms, None), own)
}

/// The first round that is a history's own. A peer is in that history only from then on.
fn first_round(spelling: &Spelling, history: u64) -> u64 {
    let own = spelling.iter().position(|it| it.0 == history).filter(|_| history > 0);
    own.map_or(0, |index| index as u64 + 1)
}

/// Checks every peer that can be in this tree: in any history, at any round, having heard of its own
/// recoveries and of any others. Returns how many heads that makes.
fn check(recoveries: &[&Countersigned], spellings: &[Spelling]) -> u64 {
    let mut heads = 0;
    for heard in 0..1u64 << recoveries.len() {
        let knows = |history: &HistoryId| history.0 == 0 || heard >> (history.0 - 1) & 1 == 1;
        let mut histories = Histories::default();
        recoveries.iter().filter(|it| knows(&it.terms.history)).for_each(|it| histories.insert(it));
        let standing = &spellings[histories.latest().0 as usize];
        for (own, spelling) in (0..).zip(spellings).filter(|(_, it)| it.iter().all(knows)) {
            let shared = spelling.iter().zip(standing).take_while(|(a, b)| a == b).count() as u64;
            let lineage = histories.lineage(HistoryId(own));
            if !standing.iter().all(knows) {
                let asks = |it| !knows(&it) && standing.contains(&it);
                assert!(matches!(lineage, Lineage::Unknown(it) if asks(it)), "{spellings:?}");
                continue;
            }
            let branch = Branch { round: Round(shared), position: position(shared) };
            let expected = if shared == ROUNDS { Lineage::Latest } else { Lineage::Until(branch) };
            assert_eq!(lineage, expected, "history {own} of {spellings:?}, having heard {heard:b}");
            for head in first_round(spelling, own)..ROUNDS {
                let next = standing[head as usize];
                let due = histories.due(HistoryId(own), Round(head)).map(|it| it.terms.history);
                assert_eq!(due, (head <= shared && next.0 != own).then_some(next), "{spellings:?}");
                heads += 1;
            }
        }
    }
    heads
}

/// Checks this tree, and every one that later recoveries can make of it.
fn search<'a>(
    all: &'a BTreeMap<[u64; 3], Countersigned>,
    recoveries: &mut Vec<&'a Countersigned>,
    spellings: &mut Vec<Spelling>,
) -> u64 {
    let (mut heads, history) = (check(recoveries, spellings), spellings.len() as u64);
    for previous in (0..history).filter(|_| history <= RECOVERIES) {
        for after in first_round(&spellings[previous as usize], previous)..ROUNDS {
            let mut spelling = spellings[previous as usize][..after as usize].to_vec();
            spelling.resize(ROUNDS as usize, HistoryId(history));
            spellings.push(spelling);
            recoveries.push(&all[&[history, previous, after]]);
            heads += search(all, recoveries, spellings);
            spellings.pop();
            recoveries.pop();
        }
    }
    heads
}

#[test]
fn in_every_small_tree_of_recoveries_a_peer_knows_just_how_much_of_its_history_stands() {
    let mut all = BTreeMap::new();
    for history in 1..=RECOVERIES {
        for (previous, after) in (0..history).flat_map(|it| (0..ROUNDS).map(move |at| (it, at))) {
            all.insert([history, previous, after], recovery(history, previous, after));
        }
    }
    let heads = search(&all, &mut Vec::new(), &mut vec![vec![HistoryId(0); ROUNDS as usize]]);
    println!("{heads} heads");
    assert!(heads > 1_000_000);
}
