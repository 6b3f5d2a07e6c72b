# Halving the manual

## The problem

The manual had grown to 36 pages and 66,000 words. Each feature had added a page, and each fix a row. Much of it was paragraphs in table cells, and runs with their commits.
Figures stood on nine pages, some of them twice with different values. A planner had every key of a scenario, but no way from a levee's length to a bill.

## Options

| Option | Why not |
|---|---|
| Shorten each sentence, and keep every fact | That had been done already, and it produced prose that only its author could read |
| Delete the constants, since the code has them | Many came with a reason that the code's comments do not give |
| Move the constants into package comments | It would repeat each number beside its definition, and the two would drift apart |
| Keep in the manual what a reader acts on or must trust, and move the rest here | Chosen |

## The choice

There are 18 pages, arranged by reader. The promises, and the argument for `complete`, kept their wording. Fields are left to the OpenAPI file and flags to `--help`, which the code keeps true.
The constants, rare cases and runs moved to [pages of the journal](README.md#runs-and-rules-that-are-too-detailed-for-the-manual) as they stood, so they will age as the rest of the journal does.

Merging pages broke links in the README, the changelog and the journal. `internal/links_test.go` now follows every relative link and anchor in the repository's Markdown.

## A second time

The manual had grown back to 42,500 words. The pages that had moved to the journal had aged, as foreseen, so this time rare cases and constants went into each package's `doc.go`, where whoever changes the rule will see them.
That took out 7,100 words, and the new features put about 1,500 back. The goal of 30,000 is missed. What is left is mostly tables of keys, faults and figures, which readers look things up in.
