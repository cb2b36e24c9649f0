# Another player's certificate in the folder was ignored

**Found by** an independent model that tested the operator's tools, on real daemons.

**How it showed.** A peer of an open world started with it.

**Cause.** The check came before the file was loaded.

**Fix.** The file is loaded first.

**Test.** `another_players_certificate_in_the_folder_is_refused_even_where_none_is_needed`.
