murmuration_rules::export!(test_games::land::Land<100_000>);
