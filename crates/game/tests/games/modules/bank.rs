murmuration_rules::export!(test_games::bank::Bank);
