use super::*;
use crate::types::Identity;

const PLAYER: PeerId = PeerId([1; 32]);
const MINUTE: Duration = Duration::from_secs(60);

fn world() -> (World, Identity) {
    let owner = Identity::from_secret([9; 32]);
    (World { certified: true, ..World::new(owner.id()) }, owner)
}

#[test]
fn only_the_owners_certificate_for_this_key_and_world_is_honoured() {
    let (world, owner) = world();
    let sign = |world, signer| Certificate::sign(world, signer, PLAYER, Date(5), MINUTE);
    let (gate, good) = (Gate::new(&world), sign(&world, &owner));
    assert_eq!(gate.admits(PLAYER, Some(&good.to_string().parse().unwrap())), Ok(()));
    assert_eq!(gate.admits(PLAYER, None), Err(Barred::Uncertified));
    assert_eq!(gate.admits(PeerId([2; 32]), Some(&good)), Err(Barred::OtherPlayer));

    let mut extended = good;
    extended.validity.expires.0 += 1;
    let (other_world, stranger) = (World::new(owner.id()), Identity::from_secret([8; 32]));
    for forged in [extended, sign(&other_world, &owner), sign(&world, &stranger)] {
        assert_eq!(gate.admits(PLAYER, Some(&forged)), Err(Barred::Forged));
    }
    assert_eq!(Gate::new(&other_world).admits(PLAYER, None), Ok(()));
}

#[test]
fn the_date_follows_the_rounds_and_the_owner_and_links_follow_later() {
    let (world, owner) = world();
    let sign = |now| Certificate::sign(&world, &owner, PLAYER, Date(now), MINUTE);
    let (mut gate, first) = (Gate::new(&world), sign(1_000_000));
    gate.let_in(PLAYER, Some(&first)).unwrap();
    (0..599).for_each(|_| gate.pass_round());
    assert_eq!(gate.admits(PLAYER, Some(&first)), Ok(()));
    gate.pass_round();
    assert_eq!(gate.admits(PLAYER, Some(&first)), Err(Barred::Expired));

    let second = sign(1_060_000);
    gate.let_in(PLAYER, Some(&sign(9_000_000))).unwrap();
    assert_eq!(gate.admits(PLAYER, Some(&second)), Err(Barred::Expired));
    for allowed in [true, true, false] {
        assert_eq!(gate.allows_link(PLAYER, Some(second.validity)).is_ok(), allowed);
        gate.pass_milestone();
    }
}

#[test]
fn only_a_plausible_clock_can_show_a_date_to_be_ahead_and_a_world_may_stand_still() {
    let ((world, owner), day) = (world(), |days: u64| Date(days * 24 * 3_600_000));
    let mut gate = Gate::new(&world);
    let first = Certificate::sign(&world, &owner, PLAYER, day(100), MINUTE);
    gate.let_in(PLAYER, Some(&first)).unwrap();
    assert!(gate.is_dated_ahead(day(102), Some(day(100))));
    for (issued, clock) in [(101, 100), (101, 99), (465, 465), (465, 0)] {
        assert!(!gate.is_dated_ahead(day(issued), Some(day(clock))), "{issued} on {clock}");
    }
}

#[test]
fn a_grace_lasts_for_a_day_of_rounds_however_the_date_jumps() {
    let owner = Identity::from_secret([9; 32]);
    let mut gate = Gate::new(&World { round_ms: 3_600_000, ..World::new(owner.id()) });
    gate.follow(LedgerVersion::V2);
    gate.close(Date(0), [PLAYER].into_iter());
    for hour in 0..30 {
        assert_eq!(gate.admits(PLAYER, None).is_ok(), hour < 24, "after {hour} hours");
        gate.pass_round();
        gate.leap_to(Date(0) + CERTIFICATE_GRACE * (hour % 3 * 100));
    }
}

#[test]
fn a_banned_seat_keeps_its_links_for_two_milestones_although_the_date_stands_or_goes_back() {
    let (world, owner) = world();
    for goes_back in [false, true] {
        let mut gate = Gate::new(&world);
        gate.follow(LedgerVersion::V2);
        gate.leap_to(Date(1000));
        (0..2).for_each(|_| gate.pass_milestone());
        gate.revoke(&Revocation::sign(&world, &owner, PLAYER, Date(20)), true);
        if goes_back {
            gate.leap_to(Date(1));
        }
        for allowed in [true, true, false] {
            assert_eq!(gate.allows_link(PLAYER, None).is_ok(), allowed);
            gate.pass_round();
            gate.pass_milestone();
        }
    }
}

#[test]
fn a_revocation_voids_what_was_issued_before_it_and_only_the_owner_can_sign_one() {
    let (world, owner) = world();
    let sign = |now| Certificate::sign(&world, &owner, PLAYER, Date(now), MINUTE);
    let revocation = |signer| Revocation::sign(&world, signer, PLAYER, Date(20));
    let (mut gate, stranger) = (Gate::new(&world), Identity::from_secret([8; 32]));
    assert!(!gate.revoke(&revocation(&stranger), true));
    assert!(gate.revoke(&revocation(&owner), true) && !gate.revoke(&revocation(&owner), true));
    assert_eq!(gate.admits(PLAYER, Some(&sign(10))), Err(Barred::Revoked));
    assert_eq!(gate.admits(PLAYER, Some(&sign(21))), Ok(()));
}

/// A gate in which so many other players have used certificates of the dates from 1 up.
fn after_logins(version: LedgerVersion, count: u64) -> Gate {
    let mut gate = Gate::new(&world().0);
    gate.follow(version);
    for date in 1..=count {
        gate.note_certificate(PeerId(blake3::hash(&date.to_le_bytes()).into()), Date(date));
    }
    gate
}

#[test]
fn no_version_forgets_how_late_a_forgotten_certificate_may_be() {
    let mut gate = after_logins(LedgerVersion::V3, 100);
    gate.note_forgotten();
    gate.follow(LedgerVersion::V4);
    assert_eq!(gate.certified_by(PLAYER), Date(37));
    let dates = [4096, 4100].map(|it| after_logins(LedgerVersion::V4, it).certified_by(PLAYER));
    assert_eq!(dates, [Date(0), Date(4)]);
}

#[test]
#[should_panic(expected = "an earlier ban would be refused")]
fn known_issue_a_ban_must_be_signed_again_after_4097_later_certificates() {
    let date = after_logins(LedgerVersion::V4, 4097).certified_by(PLAYER);
    assert_eq!(date, Date(0), "an earlier ban would be refused");
}
