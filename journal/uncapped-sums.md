# Computing a saturated step again

## The problem

A step's quanta come from the steps before it. If they are too fine, terms are capped, and the step is wrong. If they are too coarse, it is noise.
Release 0.6.0 guarded against the first by letting quanta fall slowly: by a quarter at most, never under what the moments remember, and by a 64th when the whole gradient was rounded away. That made the second last for hundreds of steps, and a burst was still capped.
Two expected failures showed both. Every earlier attempt had only moved the error from one side to the other.

## The decision

A step has at most two tries. The kernels already record each parameter's largest term, which doesn't depend on the quanta. If a term was capped, the second try raises that parameter's quanta until the largest term fits 32 times, so it can't saturate.
A burst then costs time and no accuracy, so quanta can fall at once. A row whose quantum is over its parameter's largest term has a sum of pure noise, and restarts from 2^-13 of that term.
If some quantum is over every term of the whole model, the step has a second try too, with all quanta set in that way.

A `Try` is one number for each parameter, which hosts and owners apply to the committed quanta by themselves. So nothing is written or sent between tries, and a `Decision` carries it to anyone who goes forward.

| Option | Why not |
|---|---|
| A log entry that changes the quanta | Both tries are functions of the committed state. A restart just computes the first again, and reaches the same second. An entry would also need rules for rewinds, voids and replays. |
| Ending the generation | Step 1 would need it, and every LoRA run again. Within a generation it took a barrier, a dispatcher that can give out a step twice, and a note that keeps overwritten sums from being sealed. |
| Redoing both open steps of the delay | The next step's quanta are from the step before this one, so its sums stay right. If the burst lasts, it has a second try of its own. |
| No second try after a drop | I built this first. A drop's first step then erred by 306% at a factor of 100, and by 1,340% at 1,000. Worse, a lone outlier now arrived whole, so the step after it was a drop, and was rounded away. The cap had been protecting that step. |
| A second try after one parameter's drop | A small parameter's terms are under its quanta by chance too often, by my estimate. It was not built. Such a drop is noisy for one step, or two with the delay. |
| Keeping the probe of three leaves before step 1 | It writes the state before any commit, and needs a median against outliers. Now step 1's first try has quanta of 2^100, so its sums are zeros, and it only measures. |
| Guessing a size for a parameter without a gradient | The guess was a 64th of the model's peak. Now its quantum is 2^-100, and its first gradient causes a second try. |

## Measurements

`experiments/uncapped_sums.py` trains a Llama of two layers and width 64 on the bytes of Tiny Shakespeare, in the reference, with one seed. Nothing larger was measured.

The error of the whole gradient against float32 at the same weights, after the loss is multiplied from some step on. Before that it was 8 to 9%, and is now 4%, since no quantum may be over a sixteenth of its largest term. Steps that saturate or drop have a second try.

| Factor | Job | Before: steps 1, 2, 3 and 10 | Now |
|---|---|---|---|
| 10^8 | AdamW | 79%, then under 0.1% | under 0.1% |
| 10^8 | Muon, delay | 76%, 83%, then under 0.1% | under 0.1% |
| 10^-2 | AdamW | 308%, 138%, 29%, 7% | 0.1%, 0.1%, 0.1%, 3% |
| 10^-3 | AdamW | 1,340%, 326%, 136%, 11%; 214% in step 12 | 0.1%, 0.1%, 0.1%, 4% |
| 10^-3 | Muon, delay | 1,100%, 117%, 199%, 77% | 0.1%, 0.1%, 0.1%, 2% |
| 10^-5 | AdamW | 100%, 100%, 100%, 3,040% | 0.1%, 0.1%, 0.1%, 3% |
| 10^-8 | Muon, delay | 100% throughout | 0.1%, 0.1%, 0.1%, 2% |

Ordinary training. The second tries leave out step 1, and step 2 with the delay. Bits are those of each value of the coded sums, after step 20.

| Job | Steps | Capped before | Second tries now | Last tenth's loss: before, now | Bits: before, now |
|---|--:|--:|--:|--:|--:|
| AdamW, 16 leaves | 1,000 | 0 | 0 | 1.934, 1.927 | 4.59, 4.42 |
| Muon and the delay | 1,000 | 0 | 0 | 1.746, 1.746 | 4.61, 4.41 |
| AdamW at a rate of 0.1, which is unstable | 1,000 | 1 | 0 | 2.494, 2.572 | 4.15, 4.15 |
| 2 leaves | 3,000 | 0 | 0 | 2.130, 2.118 | 3.78, 3.66 |
| 256 leaves, Muon and the delay | 100 | 0 | 0 | 2.492, 2.493 | 6.15, 6.18 |
| LoRA on a random base | 500 | 0 | 1, as its first factors woke | 6.452, 6.459 | 7.07, 7.13 |

I expected quanta that fall at once but only double to follow each row's minimum, and so to cost bytes. They cost none here.

## What it costs

- Step 1's passes run twice, and with the delay step 2's. A LoRA run has one more such step, or two with the delay.
- A job whose gradient often drops 16 times or more, as rare rewards beside a tiny penalty can make it, may compute each such step twice.
- A host that is lost during a second try leaves no kept leaves of the open steps.
- With the delay, a second try waits for the next step's passes. If those fail on a bad row, the job ends a step earlier than it would have.
- The earlier rule stays in `compat/capped_quanta.py`, with its probe, since stored runs keep their bits.
