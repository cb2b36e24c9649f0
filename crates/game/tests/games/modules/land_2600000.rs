murmuration_rules::export!(test_games::land::Land<2_600_000>);
