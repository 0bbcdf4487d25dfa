# Leaks are measured by the tokens that matches cover

**The problem.** Held-out rows were cut into fixed passages, each of which had to occur whole. If the held-out texts were short and shuffled, most passages spanned two texts, and matched nothing.
Shorter passages had been dropped, since a false refusal had no way round.

**The rule.** Each matching window is extended both ways. A match counts if it has two windows of telling tokens, or holds a whole row or document.
Documents under two windows are looked up by their hash. The earlier thresholds then apply to the share of telling tokens that is covered. `allow_overlap` is the way round.

| Considered | Why not |
|---|---|
| Count every extended match | In sums that share a prompt and padding, two of each row's three telling tokens match some other row. |
| Take a file's last token for its end token | Bytes that were cut after a space would be compared word by word. It counts only if the training data ends with it too. |
| Do that for masked files too | A chat's end token ends each turn, and short answers recur with other questions. |
| A bit for each held-out token in a host's result | 512 KiB for each of up to 256 parts. 4,096 probes a file give the share as well. |

A vocabulary now counts as bytes under 300 tokens, and not under 1,024, which halves the window for small ones of word pieces.

Seconds for the whole check, in one run each on four shared cores:

| Training data | 0.6.0 | Now |
|---|--:|--:|
| 50 million random tokens, in documents of about 700 | 0.51 | 0.54 |
| the same, in documents of about 15 | 0.48 | 0.98 |
| 29 MB of Python source as bytes, against 100 other files, which pass | 0.98 | 1.27 |
| the same, against every 30th of its own files, which are refused | 0.60 | 0.84 |

Forks and amendments still know earlier data by samples of its files. One search by content for those too was not attempted.
