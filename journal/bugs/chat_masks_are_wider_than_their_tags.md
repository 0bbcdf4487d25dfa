# Chat masks were wider than their templates' tags, and valid chats were refused

**Found by** a model's [sweep of TRL's templates](../data-sweep.md). A second sweep, of 20 chats for each template of TRL 1.21.1, showed them again, and found the last row.

| How it showed | Cause | Fix |
|---|---|---|
| The line feed after an end token was a target, though the tags end before it | Tags were always extended through the end token's line feeds | Only tags that lack the token are extended |
| Reasoning was a target, though the tags leave it out | Tags counted only if they held every part of the answer | They need only hold its text |
| 23 templates refused two answers in a row | Each answer needed its own end token | One that the next answer follows may end with its text |
| 18 templates of Gemma 4 refused text beside a tool call | They write it after the tool's result, and an answer was one stretch | Such text is a second stretch |
| In a chat that opens with an answer, the header was a target in 13 templates, and the template's own system text in 6 | An answer begins where its text parts from the prompt's, and the prompt for no messages lacks those | That prompt counts only if it has a header, and the chat begins with it |

Afterwards no mask of a template with tags is wider than they are, but for one space before Mistral's joined answers, whose tags hold both.
Six templates of DeepSeek still refuse a single tool call, after which they write no end token at all.

**Test.** `tests/data/test_turn_limits.py`.

**Cost.** `prepare` gives these chats other masks than 0.3.0 did. Runs read prepared files, and keep theirs.
