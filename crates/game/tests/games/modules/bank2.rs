murmuration_rules::export!(murmuration_rules::Patched<test_games::bank::Bank, test_games::bank::Bank2>);
