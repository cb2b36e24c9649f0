murmuration_rules::export!(test_games::land::Land<1_000_000>);
