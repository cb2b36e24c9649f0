use super::*;
use crate::council::Size;
use crate::history::Answer;

/// A world of 100 with no churn, whose load runs from 0 to 60 s and whose run ends at 80 s.
fn quiet(rest: &str) -> Schedule {
    let head = "peers = 100\nsettle_s = 0\ncalm_s = 20\nchurn.per_minute = 0\nload.rate = 200\n";
    Schedule::new(&Scenario::parse(&format!("{head}{rest}")).unwrap())
}

fn fault(at_s: u32, rest: &str) -> String {
    format!("[[fault]]\nname = 'at {at_s}'\nat_s = {at_s}\n{}\n", rest.replace("; ", "\n"))
}

/// How many peers have each list of healthy spans, in seconds.
fn health(schedule: &Schedule) -> Vec<(Vec<(u64, u64)>, usize)> {
    let mut counts = BTreeMap::new();
    // Stale contacts may name peers that never run.
    for life in schedule.lives().into_iter().filter(|it| !it.running.is_empty()) {
        let spans = life.healthy.iter().map(|span| (span.start / SECOND, span.end / SECOND));
        *counts.entry(spans.collect()).or_default() += 1;
    }
    counts.into_iter().collect()
}

#[test]
fn one_seed_gives_one_schedule_and_another_gives_another() {
    let scenario = |seed| Scenario { peers: 300, seconds: 10.0, seed, ..Scenario::default() };
    let [first, again, other] = [1, 1, 2].map(|seed| Schedule::new(&scenario(seed)));
    assert!(first == again && first.calls().eq(again.calls()));
    assert!(first.steps != other.steps && first.calls().ne(other.calls()));
}

#[test]
fn the_reference_workload_has_its_stated_mix() {
    let schedule = Schedule::new(&Scenario::default());
    let initial = &schedule.peers[..10_000];
    assert_eq!(initial.iter().filter(|plan| plan.region == 2).count(), 3500);
    assert_eq!(initial.iter().filter(|plan| plan.link == 3).count(), 200);
    assert!(schedule.peers.iter().all(|plan| plan.rank > 20 || plan.link == 0));

    let stops = schedule.steps.iter().filter(|step| matches!(step.action, Action::Stop { .. }));
    assert!((430..570).contains(&stops.count()));
    assert!((200..300).contains(&schedule.groups["newcomers"].len()));

    let calls: Vec<_> = schedule.calls().collect();
    assert!((119_000..121_000).contains(&calls.len()));
    assert!(calls.is_sorted_by_key(|call| call.at));
    // With this seed the busiest peer departs in the second second, and the next takes its share.
    let second = calls.iter().filter(|call| schedule.peers[call.peer as usize].rank == 2);
    assert!((11_500..13_000).contains(&second.count()), "Zipf gives the busiest a tenth");
    let lives = schedule.lives();
    let runs = |call: &Call| lives[call.peer as usize].running.iter().any(|r| r.contains(&call.at));
    assert!(calls.iter().all(runs));
}

#[test]
fn bursts_and_silence_change_the_rate_and_clumps_do_not() {
    let faults = fault(10, "for_s = 10; do.rate_times = 5") + &fault(30, "do.rate_times = 0");
    let schedule = quiet(&format!("load.clumped = 0.5\nload.clump_size = 4\n{faults}"));
    let mut counts = [0; 6];
    schedule.calls().for_each(|call| counts[(call.at / SECOND / 10) as usize] += 1);
    assert!((1800..2200).contains(&counts[0]) && (9500..10_500).contains(&counts[1]), "{counts:?}");
    assert_eq!(counts[3..], [0; 3]);
}

#[test]
fn a_payload_names_its_call_until_any_byte_changes() {
    let schedule = quiet("");
    let call = schedule.calls().nth(7).unwrap();
    let payload = schedule.payload(&call);
    assert_eq!((call_of(1, &payload), payload.len()), (Some(7), 100));
    assert_eq!((call_of(2, &payload), call_of(1, &payload[..99])), (None, None));
    for index in 0..payload.len() {
        let mut altered = payload.to_vec();
        altered[index] ^= 1;
        assert_eq!(call_of(1, &altered), None);
    }
}

#[test]
fn dead_links_take_their_share_of_every_view_both_ways() {
    let schedule = quiet(&fault(0, "do.dead_links = 0.1"));
    let Action::Begin(dead) = &schedule.steps[0].action else { panic!("it begins first") };
    let pairs = || (0..100).flat_map(|a| (0..100).map(move |b| (a, b)));
    assert!((850..1150).contains(&pairs().filter(|&(a, b)| dead.blocks(a, b)).count()));
    assert!(pairs().all(|(a, b)| dead.blocks(a, b) == dead.blocks(b, a)));
    assert_eq!(health(&schedule), [(vec![(0, 80)], 100)]);
}

#[test]
fn only_the_small_side_of_an_uneven_cut_is_excused() {
    let schedule = quiet(&fault(10, "for_s = 5; on.random = 0.25; do.partition = 'both'"));
    assert_eq!(health(&schedule), [(vec![(0, 10), (25, 80)], 25), (vec![(0, 80)], 75)]);
}

#[test]
fn an_even_cut_excuses_everyone_until_it_has_healed() {
    let schedule = quiet(&fault(10, "for_s = 30; on.random = 0.5; do.partition = 'outbound'"));
    assert_eq!(health(&schedule), [(vec![(0, 10), (50, 80)], 100)]);
}

#[test]
fn a_second_crash_is_survived_only_once_the_first_is_written_off() {
    let crash = |at_s| fault(at_s, "on.random = 0.35; do.stop.how = 'crash'");
    let survivors = |second_s| {
        let lives = quiet(&(crash(5) + &crash(second_s))).lives();
        lives.iter().filter(|life| life.healthy_through(0..80 * SECOND)).count()
    };
    assert_eq!([survivors(10), survivors(30)], [0, 43]);
}

#[test]
fn a_side_carries_on_with_62_percent_in_honest_hands_or_if_the_scenario_says_that_it_must() {
    let survivors = |head: &str, lost: u32| {
        let crash = fault(10, &format!("on.random = {lost}; do.stop.how = 'crash'"));
        let lives = quiet(&format!("{head}\n{crash}")).lives();
        lives.iter().filter(|life| life.healthy_through(0..80 * SECOND)).count()
    };
    assert_eq!([survivors("", 38), survivors("", 39)], [62, 0]);
    assert_eq!(survivors("cheaters.share = 0.1", 38), 0);
    assert_eq!(survivors("must_carry_on = true", 60), 40);
}

#[test]
fn where_councils_are_samples_a_side_needs_enough_of_the_sitting_one_and_of_the_next() {
    let schedule = quiet(&fault(10, "on.first_contacts = 30; do.stop.how = 'crash'"));
    let survivors = |size, dead_seats: [u32; 2]| {
        let council =
            |dead| Council { size, ..Council::of_everyone((30 - dead..50 - dead).map(Some)) };
        let lives = schedule.lives_under(&[(SECOND, dead_seats.map(council).into())]);
        lives.iter().filter(|life| life.healthy_through(0..80 * SECOND)).count()
    };
    // Of 20 seats, 62% is 13, and a quorum is 12.
    assert_eq!([[7, 7], [8, 7], [7, 8]].map(|dead| survivors(Size::Planned, dead)), [70, 0, 0]);
    assert_eq!([[8, 8], [8, 9]].map(|dead| survivors(Size::Set, dead)), [70, 0]);
}

#[test]
fn a_game_backs_off_from_refusals_and_repeats_an_unknown_call_only_with_its_key() {
    let call = quiet("").calls().next().unwrap();
    let again = |call: &Call| call.again(Answer::Refused, call.at, 100);
    let tries: Vec<_> = std::iter::successors(Some(call), again).collect();
    let pauses: Vec<_> = tries.windows(2).map(|two| (two[1].at - two[0].at) / 1000).collect();
    assert!(pauses.iter().map(|ms| (ms / 100).ilog2()).eq(0..4), "{pauses:?}");
    assert_eq!(call.again(Answer::Unknown, 0, 100), None);
    assert!(Call { keyed: true, ..call }.again(Answer::Unknown, 0, 100).is_some());
}

#[test]
fn a_keyed_call_is_retried_after_any_kind_of_restart() {
    for disk in ["same", "rolled_back", "empty"] {
        let stop =
            format!("for_s = 40; on.busiest = 1; do.stop = {{ how = 'crash', disk = '{disk}' }}");
        let schedule = quiet(&format!("load.retried = 1\n{}", fault(5, &stop)));
        let calls = schedule.calls().filter(|call| call.peer == schedule.groups["at 5"][0]);
        let (retries, firsts): (Vec<_>, Vec<_>) = calls.partition(|call| call.retry);
        let retried = |first: &Call| retries.iter().any(|retry| retry.number == first.number);
        assert!(firsts[0].at < SECOND, "{disk}");
        assert!(firsts.iter().filter(|call| call.at < 5 * SECOND).all(retried), "{disk}");
    }
}

#[test]
fn graceful_leaves_and_slow_uplinks_excuse_nobody_else() {
    let leave = fault(10, "on.random = 99; do.stop.how = 'leave'");
    let schedule = quiet(&(fault(0, "do.link.up_mbit_s = 0.5") + &leave));
    assert_eq!(health(&schedule), [(vec![(0, 10)], 99), (vec![(0, 80)], 1)]);
}

#[test]
fn newcomers_and_skewed_clocks_get_their_grace() {
    let skew = fault(30, "on.first_contacts = 1; do.jump_clock = 'zero'");
    let schedule = quiet(&(fault(10, "do.join = 2") + &skew));
    let expected = [(vec![(0, 30), (35, 80)], 1), (vec![(0, 80)], 99), (vec![(20, 80)], 2)];
    assert_eq!(health(&schedule), expected);
}

/// The stream is 20 kB/s, so a downlink of 40 has as much to spare.
#[test]
fn the_grace_grows_only_where_the_downlink_cannot_fetch_what_was_missed_in_it() {
    for (down_mbit_s, away_s, healthy_s) in [(0.32, 12, 46), (0.32, 4, 24), (8.0, 12, 32)] {
        let line = format!(
            "{{ name = 'a', share = 1, up_mbit_s = 9, down_mbit_s = {down_mbit_s}, queue_ms = 9 }}"
        );
        let nap = fault(10, &format!("for_s = {away_s}; on.random = 1; do = 'pause'"));
        let schedule = quiet(&format!("network.links = [{line}]\n{nap}"));
        assert_eq!(health(&schedule)[0], (vec![(0, 10), (healthy_s, 80)], 1));
    }
}

#[test]
fn dead_links_take_up_to_two_of_a_newcomers_three_contacts() {
    let schedule = quiet(
        &("churn.stale_contacts = 0\n".to_owned()
            + &fault(0, "do.dead_links = 0.25")
            + &fault(1, "do.join = 500")),
    );
    let (mut in_force, mut counts) = (InForce::default(), [0; 4]);
    for step in &schedule.steps {
        in_force.apply(&step.action);
        if let Action::Start { peer, contacts, .. } = &step.action {
            counts[contacts.iter().filter(|&&other| in_force.blocks(*peer, other)).count()] += 1;
        }
    }
    assert!(counts[2] > 50 && counts[3] == 0, "{counts:?}");
    assert!(schedule.lives().iter().all(|life| !life.healthy.is_empty()));
}

#[test]
fn clumps_come_in_many_sizes_and_keep_the_rate() {
    let text =
        "peers = 9\nseconds = 400\nload = { rate = 500, clumped = 1, clump_size = [2, 127] }";
    let schedule = Schedule::new(&Scenario::parse(text).unwrap());
    let calls: Vec<_> = schedule.calls().collect();
    assert!((calls.len() as f64 / 200_000.0 - 1.0).abs() < 0.05, "{}", calls.len());
    let sizes: Vec<_> = calls.chunk_by(|a, b| a.at == b.at).map(<[_]>::len).collect();
    for doubling in 1..=6 {
        let count = sizes.iter().filter(|size| size.ilog2() == doubling).count();
        assert!((count as f64 * 6.0 / sizes.len() as f64 - 1.0).abs() < 0.1, "{doubling} {count}");
    }
}

#[test]
fn a_class_of_link_adds_its_own_loss_and_delay_in_both_directions() {
    let text = "peers = 2\n[network]\nloss = 0\njitter_ms = 0\naccess_ms = [1, 1]\n\
        regions = [{ name = 'here', share = 1 }]\nround_trips_ms = [[20]]\n\
        busiest_on_best_link = 0\nlinks = [\n\
        { name = 'wire', share = 0.5, up_mbit_s = 8000, queue_ms = 10 },\n\
        { name = 'radio', share = 0.5, up_mbit_s = 8000, queue_ms = 10, loss = 0.2, delay_ms = 30 }]";
    let schedule = Schedule::new(&Scenario::parse(text).unwrap());
    let ends = ["wire", "radio"].map(|class| schedule.groups[class][0]);
    let link =
        |peer| link::Link::new(schedule.site(peer), schedule.line(peer, &InForce::default()), 1);
    for [from, to] in [ends, [ends[1], ends[0]]] {
        let (mut sender, mut receiver, network) = (link(from), link(to), schedule.network());
        let delay = |now: Micros| {
            let at = sender.send(now, 1000, &network, schedule.site(to)).arrivals().next()?;
            Some(receiver.receive(at, 1000)? - now)
        };
        let delays: Vec<_> = (0..10_000).map(|ms| ms * 1000).filter_map(delay).collect();
        assert!((7800..8200).contains(&delays.len()), "{}", delays.len());
        assert!(delays.iter().all(|&delay| delay == 42_001));
    }
}

#[test]
fn routers_have_their_shares_and_newcomers_one_live_contact_and_nothing_else_changes() {
    let text = include_str!("../../../../scenarios/home-routers.toml");
    let mut scenario = Scenario { peers: 1000, ..Scenario::parse(text).unwrap() };
    let schedule = Schedule::new(&scenario);
    let count = |reach| schedule.peers[..1000].iter().filter(|plan| plan.reach == reach).count();
    assert_eq!(Reach::ALL.map(count), [50, 100, 700, 150]);
    assert!(schedule.groups["relays"][1..].iter().all(|it| schedule.groups["fibre"].contains(it)));
    let (lives, mut newcomers) = (schedule.lives(), 0);
    for step in &schedule.steps {
        if let Action::Start { disk: Disk::Empty, contacts, .. } = &step.action {
            let runs = |&&it: &&PeerIx| {
                lives[it as usize].running.iter().any(|run| run.contains(&step.at))
            };
            assert_eq!((contacts.len(), contacts.iter().filter(runs).count()), (5, 1));
            newcomers += 1;
        }
    }
    assert!(newcomers > 30);
    (scenario.network.nat, scenario.churn.stale_contacts) = (None, 0);
    assert!(schedule.calls().eq(Schedule::new(&scenario).calls()));
}
