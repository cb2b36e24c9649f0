murmuration_rules::export!(test_games::land::Swarm);
