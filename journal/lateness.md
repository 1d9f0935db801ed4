# Whom a missed deadline names

A site is called late only on its own word: it has answered the ballot that aborts the step, and says that it has not voted.
We chose this because what one site knows of another may be old, and no way of counting old news makes it new.

## The problem

A site whose deadline passed blamed whoever looked furthest behind. If it had missed a vote, it named a site that had
finished. Chaos found that twice, and each time we added a rule: the site that most sites name (`03cbb76`), and then a
tie-break for a leader that has not voted (`c0a26dd`). A third case remained, and the documents admitted it.

It was not rare. `TestRandomFaults` now notes which sites had voted when the first deadline passed, and fails if one of them is called late.
The old rules failed 126 of its 2,200 seeds, and the new rule fails none.

## The rule

A promise to a ballot is made after the deadline, so what comes with it is fresh. It now also lists the votes that its sender holds.
Of the sites whose vote nobody holds, the leader (`internal/host/commit/verdict.go`) names:

1. one that has not answered and that all who did have lost, as silent. The others may only lack its data;
2. else the one furthest behind by its own word, as late, once all have answered or 1.5 s has passed;
3. else, since nobody is behind, the end of the broken path that does not hear.

Both older rules are gone. The rule that a third site can refute a charge of silence stays.

## What failed

- **Own words alone**, with no list of votes. A leader that cannot hear a finished site must then wait for it, and
  cannot tell it from a late one. With the list taken out, three scripts fail.
- **Deciding as soon as a majority has answered.** The late site is often the far one, so a near site that only waits for its
  data is named (`TestAFarSiteIsHeardOutBeforeANearOneIsBlamed`).
- **Waiting 0.75 s**, which is how long a site takes to notice that it has lost another. The leader then noticed one wide-area delay
  before its witness's word arrived, and blamed itself for a site that had been cut off (`TestASiteCutOffJustBeforeItsVoteIsCalledSilent`).

## What it costs

An abort for a missed deadline waits for the farthest unfinished site, not only for a majority. If a site without a known vote has just
been cut off, it waits about 0.8 s, and at most 1.5 s, of the three seconds that `Commit` allows. Commits send nothing more: the list travels only with a promise.

A site's word is its first host's. If that host has not heard another host's vote, the site admits to being late, and the fault is then on its own network.
