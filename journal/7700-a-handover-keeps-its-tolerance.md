# 7700. A handover keeps its tolerance of liars

**The problem.** [An outside check](7801-what-had-never-been-tried.md#liars-while-the-voters-change) split a world with one liar among ten named voters, while the owner replaced another of them. The old voter was dismissed as soon as more than half of the new list could vote, which was at once. Its successor needs about 10 s to join again, and nine seats bear no liar.

**The wrong guess** was in [6400](6400-changing-the-named-voters.md): since each step is a join or a dismissal, the proof covers it. It does, but only under its assumption, that at most a tenth of the voters *of that moment* lie. The owner chooses two lists and never sees the one between them.

| Option | Verdict |
|---|---|
| Tell owners to name the old and the new together first | A warning is no fix for the default way |
| Dismiss only when every named peer can vote | One nominee that never comes would keep a removed voter seated, even where nothing is at stake |
| Have the smaller council bear the old number of liars | Three seats cannot bear one and go on, so it needs a second rule anyway |
| **Also wait until the named that can vote bear as many liars as the whole list, or as the present voters if those are fewer** | Chosen. It is one condition, and changes nothing below ten voters at the default share |

**Simulated results.** `swapped-voter` split on ten seeds of twelve, and now recovers on all of 24. Seeds 780,009, 780,019 and 780,145 of `fuzz --namings` recover too.

**What stays.** Nominees get their seats one by one. If both lists have a liar, the voters in between can hold both before they number twenty, as in any world that grows. The manual says which voters count during a change.
A nominee that never comes can delay the dismissal until the owner names a list without it.
