use super::*;
use crate::wire::Line;

#[test]
fn an_orphan_in_a_deep_tree_waits_for_no_push_and_asks_for_two_places() {
    for (members, asked, waits) in [(400, 1, true), (600, 2, false)] {
        let ledger =
            Ledger::of(members).with_lines(std::iter::repeat_n(Line::Strong, members as usize));
        let has_no_role =
            |&id: &PeerId| !ledger.is_feeder(id) && !ledger.shifts().any(|it| it.is_hub(id));
        let ids =
            Vec::from_iter(ledger.roster.members().map(|it| it.1.contact.id).filter(has_no_role));
        let (mut net, mut tree) =
            (Net::new(Time(0), Duration::from_millis(100), 0), Tree::default());
        let links = Vec::from_iter(ids[1..5].iter().map(|&id| net.open(id)));
        net.links_mut().for_each(|it| it.heartbeat.lag = pack_lag(Some(LAG_UNIT * 20)));
        let mut review = |net: &mut Net| {
            tree.review(net, (&ledger, &Hubs::new(ids[0])), (ids[0], Round(3)), &links);
            (net.links().filter(|it| it.1.parent).count(), tree.patience(net).is_some())
        };
        assert_eq!(review(&mut net), (asked, false));
        net.links_mut().for_each(|it| it.heartbeat.flags.feeding = it.parent);
        assert_eq!(review(&mut net), (1, true));
        for link in net.links_mut() {
            link.heartbeat.flags.feeding = false;
            link.heartbeat.least_claim = u8::MAX * u8::from(link.parent);
        }
        assert_eq!(review(&mut net), (asked, waits));
    }
}
