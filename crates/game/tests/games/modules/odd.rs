murmuration_rules::export!(test_games::odd::Odd);
