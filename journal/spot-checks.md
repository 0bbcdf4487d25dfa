# Spot checks: what to redo, and how often

A core that computed wrongly changed the run, and nobody knew until an audit. The goal: hosts redo pieces of each other's real
work for under 2% of the time, and a core that errs in every step is caught within 100 steps on 16 hosts.
[Voiding](voiding-steps.md) is what follows a finding.

## A piece is one kernel call, and not a layer

We began with "a layer of one row, given its input", and dropped it on paper, without building it.

| | A layer of one row | One kernel call |
|---|---|---|
| The checker needs | that step's weights, a lowered stage, a lane of activations, a TP group | the arrays in the frame |
| Redoing it a step later, or on a third host | needs weights that are gone | is the same as redoing it at once |
| Weight gradients | are added to earlier micro-batches inside the product, so the layer's own is never in memory | the addends are inputs |
| The reduction, the update, Muon | three more kinds of piece, each with hooks in `zero/` | are kernel calls too |
| Bytes for each FLOP checked | few | many |
| NumPy between the kernels | covered | not covered |

The layer would check several times more arithmetic for the same time, which matters for rare faults. But at 2% neither design is
likely to see one wrong value a step soon: redoing 2% of the work finds it within 100 steps with a chance of 87% at the very best.
So "errs in every step" has to mean a kernel that keeps going wrong, and for that the cheapest piece of each kind is the best one.

Every C kernel is bound in one place, so one wrapper there sees all real calls, in all threads. It costs 0.1 µs a call, and 0.4 µs in a
step that is watched. A product is redone without its panels, since those differ between instruction sets. That also checks `pack`.

## Everyone at once

If each rank chose for itself, a TP group of 16 would stop 16 times, and each step would wait for the host that drew the dearest piece.
So all ranks keep one schedule, from the step's totals. They take the same kinds in the same step, and a group takes the same call.
This also settles work stealing and CPU rotation: whichever cores the ranks are on, all are checked. But a finding names a host for
sure, and a CPU only as a hint.

The outcome rides on the next step's totals, so checks add no round trip. Only a difference costs one more all-reduce.

## The budget: our first guess was wrong by half

A round is charged the processor time of its dearest rank, plus a price for each byte, since other threads move those. We guessed 1 ns a
byte and allowed 1.5%. These are S with a batch of 16, on 32 idle Zen 3 vCPUs, as means of six runs of `benchmarks.spot_checks`:

| Hosts x ranks | 1 ns, 1.5%: slower by | Steps a sweep | 2 ns, 1%, smaller pieces: slower by | Steps a sweep |
|---|--:|--:|--:|--:|
| 4 x 2 | 3.6% ± 0.6 | 11 to 17 | 0.5% ± 0.6 | 20 to 38 |
| 16 x 1 | 2.3% ± 0.4 | 12 to 22 | 0.9% ± 0.6 | 18 to 23 |
| 1 x 8 | 2.2% ± 0.5 | 17 to 23 | 1.2% ± 0.6 | 25 to 31 |

The other threads took 1.5 to 1.6 ns a byte. Part of the first column may be the benchmark's own: the block with checks always came first
then, and now they alternate.

Three of S's 20 kinds had 10.8 of a sweep's 17.5 MB: the two of the cross-entropy, and the activation's backward. They do almost no
arithmetic for a byte. So all but products are now cut to the bytes that two steps can pay for. With 32 ranks crowded on a busy machine's
16 cores, the four planted faults took 66, 53, 48 and 42 steps to catch before that, and 18, 17, 23 and 38 after it, on the smaller budget.

For the larger models, the benchmark's noise is still greater than the cost. They were charged 0.7 to 1.2%. Short runs of one or two layers of the
2B model in bf16, with a row a host on 8 cores of a busy machine, came out at -2.0% ± 0.3 (with the first budget), 10% ± 6.5 and 3.1% ± 2.5.
Nothing was measured on a real link.

A slow link raises the price of a byte. We first took its rate while frames waited, and one stall on a busy machine made a piece cost 40 ms.
It is now the time that frames waited, over all bytes sent.

A round's fixed costs are charged too, since they show [on 1,024 ranks](beyond-the-slowest-host.md#on-an-idle-machine). The table above is from before that.

## What a sweep proves

At first one agreed piece of each kind cleared a step. But a piece may be the half of a call that was right, or a rank may make fewer calls
than the one that was drawn, as with Muon's tiles. A void goes back only to the cleared step, so that must err on the safe side. Now each
rank counts its own pieces, and a step is cleared by three of each kind. Skipped steps don't count for the update.

That showed how often a draw missed. An embedding's calls depend on the data, and with the last step's count a small job was first cleared
in step 29. A call is now drawn from the fewest that its kind had in eight steps.

A rank without rows has no piece of a pass to give. Its turn used to count anyway once it had sat out eight rounds, so that it couldn't hold back the others.
With rows claimed live, a very slow host gets a row now and then, and those rows were cleared unchecked: with rows in every 25th step and errors
from step 50, step 66 was cleared. Waiting until a turn happens to meet a row would be safe, but would take many sweeps. Drawing every kind from each
rare pass would need memory for all of them. So such a turn is **owed**: the rank draws it from its next pass, and gives it in the next round. After 1,000 steps
without rows the sweeps go on, and [its steps stay uncleared](bugs/owed_checks_lapse_into_cleared.md), as those of a host that has left do.

## Integer sums

Adding, coding and scaling integer sums are no C kernels, but [are pieces too](bugs/adding_of_integer_sums_is_not_checked.md). A coded stream can't be cut, so its piece is a whole
call, of at most 2^20 values.

## No false alarms

Instruction sets differ in a NaN's bits, and in how far one spreads in attention. So a difference counts only if all inputs are below 2^32
in size, and the checker got no NaN. That is tested only after hashes differ, so it costs nothing.

We ran 80 seeded jobs of `tests/combinations`, with every kind checked in every step and each piece redone on a random instruction set.
All 8,329 pieces agreed, over all 18 kernels that can be pieces. Four minutes of the soak had 60 faults, 18,006 pieces and no alarm.

## Leads that were no bugs

- **A stalled link may make checks rare.** A byte's price is the time that the window held frames back, divided by all bytes sent so far. So a stall raises it, and
  it falls again as the job sends more. The price sets how often checks come and how large their pieces are. A step still needs three turns of every kind, so it is cleared later and never wrongly. This is from reading, and was not measured.
- **Lapsed checks.** In 60 runs of three hosts, one had rows at random, a core that went wrong at a random step, and debts that lapsed after 12 steps. None of its wrong steps was cleared.
- **Altered frames.** Two jobs of three hosts, with float and with integer sums, had 90 random bits flipped in what they sent. Both finished, with all 400 steps equal to the reference and no void.
- **A fork doesn't list its parent's last steps as not cleared.** Its `status` and report cover only its own steps, as the audit guide says, and call none of the parent's cleared. The parent's still list them.
